# Compaction

## Problem

Kafka Streams state stores, Connect and MirrorMaker 2 create compacted topics, and did not start. A partition's segments are its Raft log: catch-up sends entries by index, a repair overwrites a range with another replica's identical bytes, and a damaged segment head is recomputed by replay.

## Options

Only the last was built, so the others have no figures.

| Option | Assessment |
|---|---|
| Accept `compact` and retain everything | Unbounded disk use |
| Rewrite segments on each replica, as Kafka does | No network cost, but entries would differ between replicas, which breaks catch-up, repair and replay |
| Compacted files beside the log | Needs a second format, transfer protocol, repair and crash ordering |
| Latest records in the snapshot, as for `__consumer_offsets` | Limited by the heap, and written at every checkpoint |
| The leader appends the survivors as control entries | No change to `wal` or `raft`. The survivors are replicated again in each pass |

A partition gets the new entries and snapshot format only after its first compaction or DeleteRecords.

## Details

- **Ages.** A chunk's segment is new after each pass, so the segment's age would never let a record of a busy partition expire. Neither would one time per chunk, because chunks merge. Each batch carries its times, on a log clock that leaders advance monotonically.
- **Retention by size** cannot use segment sizes, which include replaced chunks. For a compacted partition the leader computes it and logs the new start offset.
- **Duplicates.** A retried batch is compared with its original. Without the original, a refusal makes the Java client write a stale value again under a new epoch, and trusting the sequence acknowledges kafkajs batches that were never written. So chunks keep a digest of each idempotent producer's last five batches. Transactional batches need none: they are compacted only after their marker.
- **DeleteRecords with offset -1**, if delayed, would delete later records. The high watermark is read first, and used only once the client has shown that it still waits.
- A refused append first waited for the next maintenance check, 5 s, and held up the loop's other passes. It now has its own timer.
- `log dump --json` first printed the chunks' records, 148 MB for one partition. It now prints their descriptions.
- A retried batch of a transaction that had timed out and been compacted got `OUT_OF_ORDER_SEQUENCE_NUMBER`. It now learns that the transaction has ended. The [simulation](../bugs/tests/bugs-found-by-simulation.md#compaction) found that.

## Observations

One run on a heavily loaded machine, with the C1 compiler only, 3 brokers, one partition, 16 MiB segments and kcat: 1,000,000 keys with 100-byte values were written four times in about 40 s, and then half were deleted and the dirty ratio was set to 0.

| Measure | Result |
|---|---|
| All replaced records gone | within 35 s of the last write |
| Tombstones gone, with `delete.retention.ms=10000` | within 50 s |
| Segment files per replica, highest sample | 748 MiB, for about 430 MiB written. This includes deleted segments that await a checkpoint |
| Segment files per replica, a minute after the last write | 103, 107 and 235 MiB, for about 55 MiB of survivors. The last segment can hold replaced chunks until a write makes it roll |
| Reading the 500,000 survivors | 1.8 s |
| Each broker killed and its disk erased, in turn | the same offsets, keys and values; 106 MiB each |

Not measured: checkout latency during a pass.

## Beside Kafka

`benchmarks/compare-libraries --brokers 3 --experiments compaction`, alternating on idle 8-vCPU machines: a million keys are written
four times, and compaction counts as complete when at most 1.25 million records remain.

| Build | Writing, s | Until compacted, s |
|---|---|---|
| First version (one run) | 4.6 | 26.9 |
| The next pass starts at once instead of after 5 s, on a slower machine | 7.8, 6.5, 6.1 | 46.4, 28.3, 21.9 |
| Kafka 4.4 beside it | 15.2, 14.2, 14.7 | 3.1, 1.0, 3.4 |
| **Also 1.2 million keys per pass instead of 700,000, and reads of 1 MiB** | 4.9, 5.2, 7.0 | 8.0, 8.7, 8.8 |
| Kafka 4.4 beside it | 8.7, 9.4, 10.3 | 6.8, 5.0, 4.3 |

**Wrong guess:** the pauses between passes. The keys did not fit one table, so each of about six passes rewrote all survivors. The
table is now allocated at its final size, which needs the memory that its growth took. The last two changes were not timed apart.
A partition with more than 1.2 million changing keys still needs several passes.
