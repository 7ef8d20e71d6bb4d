# The disk's queue

## Problem

A bulk producer, a returning zone and a key store's copy each ended in seconds of latency and in refusals when they shared a disk with the checkouts. An overloaded disk also cost brokers their leaderships.

- [Background work](commit-priority.md) followed only the loop's CPU. Its least rate was three times that of the commits, so a bulk producer could quadruple the disk's load.
- A voter's catch-up and a store's copy ran at a fixed rate.
- A checkpoint synced half of all written bytes in one burst.
- The failure detector took the age of the oldest write, and the duration of a backlog, for a stall.

## Decision

| Part | Rule | Code |
|---|---|---|
| The signal | Each WAL frame gives the wait of its oldest batch, less the shortest recent interval between frames, which is the unloaded latency. Credits use the minimum over 100 ms, which a stall cannot raise. Background work uses the mean, which a burst raises too. | `DiskQueueMeter` |
| Bulk writes | A second rate halves above a wait of 5 ms, down to 512 KiB/s per producer and loop, or [per 6 MiB that wait](../bugs/resources/least-background-rates-ignore-waiting-work.md). For 5 s after that it grows by 2% per step instead of 10%. | `BackgroundQueue` |
| Catch-up and store copies | The rate halves above 10 ms, down to 1.5 times the loop's appends for each lagging replica of one group, or 2 MiB/s. Reads that a quorum waits for have no rate. | `CatchUpThrottle` |
| Writeback | A segment is synced after every 2 MiB. A checkpoint spreads the rest over 65% of its interval, at 4 MiB/s or more, unless the disk is full or the WAL exceeds twice the threshold. | `SegmentStore`, `SyncSchedule` |
| Stalls | A sync's stall counts from the last completed one. A backlog counts only for the time that a quarter of the usual byte rate does not explain. | `BacklogMeter` |

The writer measures the wait, because a loop would add its own delay. The notes proposed unsynced bytes divided by the rate while busy. That was not built: on a slow, idle disk it equals the fsync's latency, which less load does not shorten.

## Measurements

One controller and three brokers had three cores, heaps of 384 MiB and no warm-up, on JDK 25. A blkio cgroup capped their writes at 100 MB/s in all. 3,000 checkouts/s with orders of 2 KB wrote about 68 MB/s.
**That cap works in slices of 100 ms, so every excess costs about 100 ms.** It resembles a cloud volume's token bucket, and not a physical queue. Every history check passed. Nothing here was measured at full size.

Each run had a bulk producer for 12 s, and later cut off one broker for 14 s. Cells are the checkout p99 in ms. The first and the last row have three runs each, in the order old, new, old, new, old, new.

| Version | Calm | Beside the bulk producer | Its MB/s | Refusals | After the broker's return |
|---|---|---|---|---|---|
| Before | 118, 161, 99 | 4,719, 11,076, 13,697 | 8.8–9.6 | 7,495, 188,443, 51,917 | 444, 362, 465 |
| The two rates follow the disk | 164 | 492 | 6.4 | 0 | 182 |
| Also their cautious growth, and the sync after 2 MiB | 99 | 175 | 4.5 | 0 | 188 |
| Also spread checkpoints, by the WAL's growth | 57 | 199 | 5.7 | 0 | 221 |
| **Final** | 19, 35, 115 | 155, 147, 134 | 6.5–6.8 | 0 | 330, 295, 418 |

So the bulk producer's harm is mostly gone, but the p99 is within twice the calm one only in the run whose calm p99 was high. The worst second is its first, at 213 to 424 ms.
The return gains little, and the final version is worse there than the single runs before it; the cause is unknown. The cautious growth and the early sync were not measured apart.

| Other case | Before | After |
|---|---|---|
| Three controllers, one of which copies 678 MB of keys under a cap of 80 MB/s: the worst second's p99, ms | 1,942, 4,686 | 319, 342 |
| The duration of that copy, s | 17, 19 | 26, 29 |
| A majority needs a broker that lags by about 700 MB, without a cap: the longest checkout, ms; refusals | 8,651; 7,220 | 3,539; 0 |
| Two bulk producers without commits or a cap, MB/s | 113, 121 | 111, 119 |
| Three times the load under the cap: commit p99, ms | 1,084 | 1,276; with [the new credits](credits.md) 822 |
| Demotions for the disk in those runs | 1 | 0; with the new credits 1 |

**Checkpoints do not set the p99 on the uncapped disk.** At 400 MB/s, with heaps of 2 GiB, an fsync's p99 was 3 ms without spreading and 5 ms with it. The checkout p99 was 43 and 73 ms.
Those were single runs on busy cores, and the second was slower in every stage, so a cost of spreading is neither shown nor excluded.

## Costs

- The WAL since the last checkpoint typically reaches 1.7 times the threshold instead of about 1.1. A restart replays that much, and deleted segments free their space later.
- While the disk is busy, a replica that no quorum needs catches up more slowly, so the group tolerates no further failure for longer.
- A storm's stalls also halve both rates.

## Failures and wrong guesses

- **The first version made the store's copy worse:** 7,700 ms, with 6,129 refusals. The limit applied only above 100 appends per second, and a shard appends fewer while its fsyncs are slow. A busy disk now keeps the limit in force.
- Starting bulk writes at 2 MiB/s instead of 8, starting catch-up at 4 MiB/s, and charging the cached entries that follow a disk read gained nothing together: 199 and 352 ms.
- **A broker on a saturated disk is still demoted in some runs.** During a backlog, any background task counts as a stall for its whole duration, which probably explains the demotion at 2,446 ms.
  Without that rule, one of two runs still had a demotion, at 1,170 ms, so the rule stays. `BacklogMeter` counts neither the checkpoint's file nor pre-written WAL files as progress, which may be the remaining cause.

## What the disk can do

Plain writers in C called `fdatasync` after every write, on one virtio disk with ext4 without a journal. These are single runs beside other work.

| Writers | MB/s |
|---|---|
| Six overwrite 256 MiB each, in writes of 64 KiB; the same with `O_DIRECT` | 580–950; 510–810 |
| Six overwrite in writes of 1 MiB, for 30 s; 24 do | 2,200–3,400; mostly above 3,000 |
| Six append 256 KiB, and delete all but the last 12 GB, for 100 s | 760–1,460 alone; 630–1,100 beside overwriters at about 1,200 |
| Six append 1 MiB and keep 25 GB | about 600 |
| Six append and keep, beside six that overwrite, after the first 15 GB | 250–430 and 330–670 |

So this disk is slow for data that accumulates, and several times faster for recycled files such as the WAL's. The probable reason is its host's cache. A checkout adds about 4.5 kB of segments, of which 2.7 are its values.
Once the disk was slow, the mixed writers reached about 750 MB/s in all, and nine nodes wrote 887 MB/s during a sale on the same machine. So no gap to the plain writers was found.
Direct I/O gains nothing, and LZ4 frames would shrink only the cheaper copy, so neither was built. Only a segment format with packed headers would write fewer new bytes.

## Tests

`DiskQueueMeterTest`, `BacklogMeterTest`, `WritebackTest`, `CatchUpThrottleTest` and `BackgroundQueueTest`.
