# One WAL per node, segments per group

## Problem

A broker holds 100 to 2,000 replicas, and every acknowledgement needs an fsync. The test machine's disk does about 28,000 fsyncs/s in all, and a run at 40,000 txn/s makes 360,000 replica appends/s. An fsync per partition log cannot work. Consumers and retention still need each partition's entries in files of their own.

## Options

| Option | Result |
|---|---|
| One log per group, synced separately | Over 10 times the disk's fsync rate, and appending fsyncs (0.40 ms against 0.18 ms pre-written). Not built. |
| Only a shared log, with an index per group | One write per byte, but reading an old partition is random I/O, and retention per topic needs compaction. Not built. |
| Shared WAL, and segments of applied entries written from memory | Two writes per byte. One fsync per group commit, and one per changed segment per checkpoint. **Chosen.** |

Segments hold only applied entries, so they are never truncated, and a crash needs no segment recovery: the checkpoint gives each file's valid size.

## Decisions

**Torn tail or corruption.** Frames are written and synced strictly in turn, so a valid frame proves that everything before its position was synced. Recovery scans the whole of each live file, also past invalid bytes; a frame beyond the position reached means corruption. That leaves the last frame without a proof, so the writer follows it with an empty frame (a seal) when it has nothing else to write, and syncs the seal after 250 to 500 ms without traffic. Syncing every seal would close the remaining window, at two fsyncs per commit; the peers' record of the WAL position covers it instead.

**The position counts record bytes, not file offsets.** The first design started a new file at every recovery. Its position would have jumped at each start, so a node restored from an old copy could have overtaken its witnesses by restarting. Because the scan accepts every valid frame, nothing valid lies after the tail, and writing can simply continue there.

**Frames begin with a per-file tag.** With a constant magic number, a client could store a payload that looks like a frame with a high position, and turn the next torn tail into reported corruption.

**Recovery rewrites the last frame before it syncs.** After a failed fsync, Linux marks the pages clean. The restarted process reads them, and its own fsync would write nothing.

**Checkpoints are fuzzy.** A loop captures 32 changed groups per iteration, each with the WAL position that it includes, and replay skips that group's earlier records. The checkpoint is written only after the WAL is synced past every capture, which keeps changes durable in order across groups. An unchanged group reuses its captured state.

**The loop passes references, and the WAL worker encodes.** The loop copies no payload.

**The index is inside the segment file**, in slots reserved before the entries. A separate index file would double a checkpoint's fsyncs. An index in the checkpoint would cost up to 64 KiB per active segment each time. What still grows with retained data is 68 bytes of checkpoint per segment.

**A checksum per entry, not per chunk.** Chunk boundaries depend on this replica's timing, so another replica could not reproduce a damaged chunk. An entry's bytes depend only on the entry, so a repair overwrites in place.

**No open-file cache.** The plan had one. A file is opened for each 256 KiB write, read or sync instead, which needs at most three descriptors and no locking between workers. The cost of the extra opens was not measured separately. An fsync through a new descriptor reports earlier writeback errors unless the kernel has evicted the inode; entry checksums are the second defence.

## Measurements

Storage alone, one loop, 450-byte entries to uniformly random groups, a sync request every 1.5 ms, JDK 25, ext4. The 32-vCPU machine had a load average of 17 to 32 from other work, so tails are pessimistic. Single runs unless stated.

| Groups | Appends/s | Heap | Append, on the loop | Apply, on the loop | Sync p50 | Sync p99 |
|---|---|---|---|---|---|---|
| 100 | 120,000 | 4 GiB | 0.27–0.37 µs | 0.40–0.50 µs | 0.8–1.5 ms | 7–17 ms |
| 2,000 | 120,000 | 4 GiB | 0.70 µs | 1.0–1.1 µs | 0.9–1.3 ms | 6–11 ms |
| 100 | 6,000 | 384 MiB | 1.3 µs | 1.4 µs | 0.5 ms | 33 ms (the run had an 87 ms young collection) |

- Opening takes 0.1 s when empty, and 0.9 s with 320 MiB of WAL. 65 nodes in one process opened together in 0.5 s (new) and 0.9 s (existing).
- A checkpoint of 2,000 changed groups takes 1.8 to 2.5 s, nearly all off the loop.
- The code is the same in all three rows, so the differences are most likely cache misses. Copying the last term run into `TermIndex`, together with huge pages, took an append from 0.90 to 0.68 µs. Keeping sizes in the ring so that eviction does not touch entries gained nothing measurable.
- **Wrong guess:** that checkpoints cause the sync spikes. They came every 0.55 s from the start of a run: each was the fsync of a 32 MiB pre-written file. Syncing every 2 MiB while pre-writing took p99 from 15.1, 16.8 and 15.8 ms to 8.9, 7.6 and 7.3 ms (alternating runs).
- Cached entries survive young collections and are copied by each one until they are promoted.

## Tests

`StorageSimulationTest` compares storage with a model under kills, power loss, fsync errors, stalls, full disks, corrupt segments and changing loop counts. 6,000 seeds of 12 restarts each found no bug. To check that this means something, 21 bugs were planted one at a time, such as each missing fsync, a missing seal and a constant frame tag. Four survived at first:

| Planted bug | Test added |
|---|---|
| No directory sync at open | a kill at every disk operation, followed by power loss |
| Applying does not mark the group as changed | `checkpointCoversChangesThatWriteNoWalRecord` |
| Retention does not mark the group as changed | the same |
| The checkpoint does not wait for the WAL | `captureCompletesOnlyOnceTheWalCoversIt`; 60 random seeds still miss it |

All 21 are now caught.

## An overdue checkpoint syncs in parallel

A checkpoint synced its segments in turn, so that a WAL fsync queued behind at most one. But the WAL must hold two checkpoints'
growth, so a broker with 1,000 segments and 6 ms per fsync cannot take more than 77 MB/s at a 3 GiB heap, and then refuses writes.
`SegmentSyncer` now uses eight threads once half of the WAL's limit is used, and still one before that. Since release 0.5.0 it also [spreads its syncs](disk-queue.md).

Three brokers with 1,222 partitions and 400 MiB heaps, which reach that limit on 8 cores, in a closed loop. One pair on each of two machines:

| | Checkouts/s | p99 |
|---|---|---|
| In turn | 14,323 and 20,218 | 1,333 and 707 ms |
| **In parallel when overdue** | 20,599 and 16,637 | 334 and 444 ms |

The first run of each pair had the lower rate, whichever version it was. So these runs show a gain only in the p99.

## Many nodes on one slow disk

One stand-in run collapsed with 36 demotions for disk stalls. To see whether storage sustains such a collapse, a quarter of the
stand-in ran at 8,000/s while its shared disk was capped for 30 s. It already had the bound on those demotions (3547064). Uncapped, it
makes 5,000 to 13,000 writes and 80 to 110 MiB a second, so the whole stand-in needs about a third of this disk's 1.5 GB/s.

| Cap, one run each | Commits/s under it | Demotions for the disk | Failed checkouts |
|---|---|---|---|
| 2,000 operations/s | all, at a p99 of up to 745 ms | 0 | 0 |
| 300 operations/s | 1,000–7,500 | 6 | 542 |
| 60 MiB/s | 2,500–5,800 | 2 | 4 |
| 15 MiB/s | 200–7,200 | 9 | 6,251 |

The rate follows the disk, the excess is refused, and the backlog was gone within about 15 s of the cap's end. Every history check passed. The
last two machines were slow, and had a backlog from the warm-up. What slowed the disk in the stand-in's run is unknown.
