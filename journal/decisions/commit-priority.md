# Commits have priority over bulk work

## Problem

A fetch started a disk read of up to 1 MiB for each of its partitions at once, and a produce request appended all its batches at once. Beside four replaying consumers, the checkout's p99 rose from about 25 ms to over a second.

## Decision

Each event loop has one `BackgroundQueue`, with one byte rate for four kinds of work that take turns: consumers' disk reads, batches of 4 KiB or more outside transactions,
reads for a replica that is being added, and compaction's reads.

- The rate halves every 50 ms while `LoopLoad` shows a busy loop, and otherwise grows by a tenth.
- It is at least 8 MiB/s, and three times the rate of the transactions' writes. So a reader or a new replica always gains on the log's end.
- A loop with under 100 transactional writes per second has no limit, so a cluster that only ingests loses nothing.
- Disk reads shrink to 128 KiB, and the one with the least lag starts first. A live consumer that has just left the cache therefore passes the replays.
- A voter's catch-up is not paced, nor is the refill of a replaced disk. The next failure would otherwise cost the quorum. [Pacing it](../experiments/failover-timelines.md#a-returning-zone) gained little.
- At most 16 MiB of writes wait on a loop. More would fill the memory that all Kafka requests share, so further requests [wait in their connections](stock-back-pressure.md).

| Option | Why not |
|---|---|
| Pace only while the queue delay is high | The first burst has then already delayed the commits. The rate therefore decays while it is unused |
| Delay the response to a bulk write, as a quota does | Its five requests in flight would still be appended and synced in bursts |
| Exempt a watch's first disk read | Four replays of 2,000 partitions would start with 8,000 of them |
| Control by the commits' replication time | It would be a second measure of load, which disk stalls and network delay would move |

Since release 0.5.0, bulk writes and a voter's catch-up also follow [the disk's queue](disk-queue.md).

## Measurements

One controller, three brokers and the load shared four cores, at 5,000 checkouts per second. Each cell is the range of the per-second p99, from one run.

| Phase | Before | After | Bulk rate before, after |
|---|---|---|---|
| Calm | 21–38 ms | 17–48 ms | |
| Four replays | 500–2,294 ms | 47–130 ms | 141, 11 MB/s |
| One bulk producer | 307–680 ms | 39–52 ms | 99, 30 MB/s |

That run preceded one fix. A read was charged 128 KiB at its start, and its refund came too late to start the next one. So a consumer that lagged slightly on many partitions got only 64 reads per second.

One run on the compact setup at 55,000 checkouts per second says nothing about the priority, because that machine's peak was 50,555. It fell behind when the replays began, at 102 MB/s, and did not recover. The target at half of the peak is unmeasured there.

## The pacing rules in release 0.4

While an event loop has at least 100 transactional writes per second, it paces consumers' disk reads, batches of 4 KiB or more outside transactions, compaction, and the copying for a moved replica.
These share a rate that grows while the loop has spare capacity. On a busy loop it is 8 MiB/s, or three times the rate of the transactions' writes. The consumer with the least lag reads first. A replica that catches up after a failure is not paced.

A loaded broker also holds back Kafka's Produce requests, and stops reading their connections, so that they leave its credit to native producers. It refuses none for that reason, and never delays `acks=0`.
Each connection keeps about 512 KiB/s, so a Java producer with default settings sends its buffer before a record expires. Hundreds of bulk producers therefore still need a quota.
