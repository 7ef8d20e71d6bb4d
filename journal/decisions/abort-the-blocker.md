# Aborting a commit that waits for a straggler

## Problem

A commit that waits for one slow partition stays open on its healthy ones, and holds back their readers. There are two remedies.

- **Abort** (commit f8910c4). The shard tells the producer which votes are still missing some time after the first. The producer
  aborts the attempt. Its retry writes to the stragglers first, and to the other partitions once those have acknowledged.
- **Deferral** ([decisions/slow-transactions.md](slow-transactions.md)). The blocker gives up its offsets, and gets new ones when it commits.

## Measurement

`StragglerMeasurement` of that commit, in the simulator: 5 controllers, 15 brokers, 120 partitions, 30 producers, and 2,000
three-record checkouts per second on uniformly chosen partitions. A hop takes 1 to 2 ms, and the calm p90 is 18 ms. The abort
came 20 ms after the first vote (`EXPERIMENT_STRAGGLER_MILLIS=20`). One seed; the simulator charges no CPU time.

The p99 in ms until a bystander's records are readable, over the 2 s after the onset, with the number of retried attempts:

| Fault | Neither | Deferral | Abort | Both |
|---|---|---|---|---|
| A broker sends 200 ms late | 140 | 73 | 33 (53) | 32 (55) |
| A broker pauses | 141 | 73 | 33 (54) | 31 (55) |
| A shard's leader sends 200 ms late | 176 | 89 | 175 | 319 (113) |
| Every message is delayed by 1 to 50 ms | 354 | 354 | 490 | 482 (1) |

The p50 was 16 or 17 ms in every cell of the first three rows, because the leaderships move after about 200 ms.

## Decision

**Deferral alone.** The abort wins when a broker is the straggler, by 40 ms at p99 for the 200 ms until that broker is demoted.
It cannot help with a slow shard, and together with deferral it made that case worse than neither; that cause was not traced.
Under jitter nearly every abort request lost against the last vote. Its answer then came without the offsets of the
commit's own, which probably explains the extra round trip in the last row. A delay that is safe under jitter is 100 ms or more,
which leaves little before the demotion. It was not measured.
