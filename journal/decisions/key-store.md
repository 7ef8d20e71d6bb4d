# The idempotency key store

## Problem

Every keyed commit must check and insert a random key. At 40,000 per second, 30 hours are 4.3 billion
keys, so they cannot be on the heap, and the event loop must not wait for a disk.

## Layout

| Choice | Alternative | Reason |
|---|---|---|
| RocksDB without its own WAL | with it | the state log is the WAL; a checkpoint flushes the store |
| A column family per generation of log time, dropped whole | a TTL database; scan and delete | a TTL follows the wall clock, which may step; deletes double the writes |
| Universal compaction | leveled | nothing is overwritten. Write amplification was 2.8 to 2.9 at 200 million keys; leveled was not measured |
| 128 bits of the key's SHA-256 | the key | 39 bytes per key on disk, whatever its length |
| The leader reads and logs the result | every replica reads when applying | one lookup instead of five, and applying needs no I/O |

A read runs on a worker, so it may miss keys appended meanwhile. The leader overlays those from a map,
and removes one only when every read submitted before its write has returned. Removing it at commit
time looks sufficient and is not; the randomized test catches that variant.

## Key handles

The first answer of a handle must be permanent. A record per resolved handle was the first plan. It
leaves a hole: a key closed 29.9 hours ago yields ABORTED, then expires, and a delayed attempt commits.
So permanence belongs to the key. A closed key never expires, and neither does a committed key once a
handle has been resolved to it. Both grow with resolutions, not with traffic.

A second hole: a commit expires, somebody closes the bare key, and the commit's handle is resolved
later. It finds CLOSED, but ABORTED would be false. A closure therefore stores the handle horizon of
its time, and an older handle gets `EXPIRED`.

A handle's log time only has to be a lower bound, so a client that gets no response uses the last time
that the shard reported, from the open response at the latest. It never extrapolates, because log time
stops while a shard has no leader.

## Lookup cost

CPU per lookup of an absent key, with 40 million keys in five tables and a 512 MiB cache, over four
passes on a busy machine:

| Filters | µs |
|---|---|
| Partitions of 4 KiB (RocksDB's default) | 19.7 to 20.8 |
| Partitions of 64 KiB | 9.0 to 12.6 |
| Partitions of 64 KiB, HyperClockCache | 10.4 to 13.0 |
| One filter per file | 7.6 to 9.4 |

With 4 KiB, about 45% of the store threads' samples were in the block cache and the partition index.
Whole filters are faster still, but an evicted one costs a read of 9 MB. An insert costs 2.8 to 3.5 µs.

Wrong guess: that `MultiGet` would be much cheaper. In batches of 8 it saved 12% (1.9 against 2.1 µs
per table). It is not used, since `multiGetAsList` returns no status per key, and a failed read that
looked like a missing key would permit a second commit.

The 64 KiB gain has not been confirmed end to end. The store threads of three nodes used 62 µs per
commit with 4 KiB at 40,000/s, and 68 µs with 64 KiB at 20,000/s, where batches are smaller. The
first run overloaded its four shared cores (p99 6.7 s), so the two are not comparable. The store
remains the coordinator's largest cost. The next things to try are fewer worker wake-ups and one
filter in memory in front of all generations.

## Permanent keys

With the earlier default of 24 h, a delivered order's key later resolved as `CLOSED`. Permanent keys need a layout in
which lookups stay cheap, and from which a later retention can free a full disk. These options were compared by
arithmetic, at 2 µs per table and lookup:

| Tables | After a year at 40,000/s | Why not |
|---|---|---|
| One | 1 | Deleting needs a compaction, which needs space. |
| One per day | 365 | 730 µs per commit. |
| Doubling spans of time | 10 | After an idle year, a busy week is in one table, and none of it can be freed. |
| **Doubling sizes** | 15 per shard | Chosen. The newest table has at most half of the keys. |

355,819 keys took 45.5 bytes each, up from 39.4, because each names its transaction and producer ids are now random. A
controller whose 1 GB tmpfs had no free byte was restarted with a retention, and its store shrank from 17 MB to 1 MB.

The creation time is sent as an age. A replicated horizon date was the first plan: it has to be monotonic, so one leader
whose clock is a year ahead would block every such commit for a year. The reported date is the caller's clock minus the
stored age. Log time stops while a shard has no leader, so downtime moves that date later, which is the safe direction.

## Filters that do not fit in memory

Permanent keys outgrow any cache, and a new leader's cache is cold. One shard with 80 million keys in
four tables (100 MB of filters) was offered 8,000 lookups/s of absent keys for 8 s, from a cold start.
"Disk" drops the files from the page cache every 20 ms. Each cell is one run, and gives the p99 of
the last 4 s, or the rate if it fell behind. The load average fell from 90 to 45 between the first
row and the last, which exaggerates the differences in latency.

| Partition | Threads | 50 MiB cache, page cache | 50 MiB cache, disk | CPU with a 400 MiB cache |
|---|---|---|---|---|
| 64 KiB | 1 | 7,306/s | 1,347/s | 39 µs |
| 64 KiB | up to 16 | 506 ms | 392 ms | 44 µs |
| 16 KiB | 1 | 208 ms | 2,231/s | 42 µs |
| 16 KiB | up to 16 | 19 ms | 34 ms | 63 µs |
| 4 KiB | 1 | 6 ms | 4,477/s | 58 µs |
| **4 KiB** | **up to 16** | 13 ms | 17 ms | 80 µs |

So the partitions are 4 KiB again, and a batch that waits for the disk is read by several threads.
With warm filters, 4 KiB cost 1 µs more per lookup than 64 KiB at 2 million keys per shard, and 4 µs
more at 16 million. A billion keys (39 GB per controller) did not fit on the shared disk.

Three controllers on one disk, with 100 million keys, 100 MiB each, the page cache dropped every
200 ms and a load average near 90, held 40,000 commits/s at a p99 of 316 ms. The two that remained
after a failure did not (p99 1.5 to 4 s), and the rebuild did not finish within the run's last 2 minutes.

## Copying records

This was the only way to rebuild until [files were copied](#copying-files). It remains for lagging replicas and nodes of 0.1.

| Choice | Alternative | Reason |
|---|---|---|
| Copy sorted records, and write them straight into table files | copy the source's files | files can resume only from the same source, and pin its disk space |
| Copy 16 ranges of keys in turn, each across all tables | table by table | replicas keep a key in different tables, so a table's cursor means nothing on another source |
| All replicas retain their logs during a copy | only the source | the next source's snapshot must not be later than the start of the copy |

Both changes together, in three alternating runs on an idle machine, with 40 million keys, 40 MiB per
controller and 40,000 commits/s. Other changes of that hour are in the second column too.

| | Before | After |
|---|---|---|
| Steady p99 | 28, 281, 32 ms | 34, 36, 11 ms |
| p99 while a node stops | 1,869, 1,649, 666 ms | 25, 41, 21 ms |
| Worst 5 s p99 during the rebuild | 2,218, 1,707, 1,033 ms | 123, 193, 42 ms |
| Rebuild of 1.6 GB | twice unfinished after 30 to 35 s; 44 s | 20, 20, 15 s |

That is 80 to 110 MB/s, far below the disk's speed. Importing alone ran at 100 MB/s per shard, so the likely
limit is the source's scan, with one thread per shard and four native calls per record. It was not profiled.

A failed source costs a sixteenth of the copy at most. A restart of the rebuilding node still starts it again.

## A measurement that was wrong

The first rebuild "finished" in 10 s with 15 MB. The preloaded keys were not in the log, and the log
was still short enough to be replayed from its start. The measurement now forces a copy and checks
its size.

## Smaller entries

Four million realistic entries of 600 producers, written to one file on a busy machine:

| Compression of 4 KiB blocks | Bytes per key | ns to write one |
|---|---|---|
| None | 46.3 | 320 to 610 |
| LZ4 | 38.6 | 700 |
| **Zstandard, level 1** | 35.4 | 430 to 710 |
| Zstandard with a 32 KiB dictionary | 31.1 | 1,180 |

No format changes, since 0.1's RocksDB reads all of these. A dictionary learns the producer ids, so its gain would vanish with many
producers, and a small cache would reload it for each block. Flushed files and a table's newest tenth stay uncompressed.

## Write buffers

At 50,000 commits/s on one shard, a follower spent 4.6 µs per commit in its store thread, 80% of that in RocksDB's skip list. Every
controller pays that for every shard: two cores at 400,000/s. Digests are uniform, so a hash table on their leading bits is
already sorted, and a flush can write it straight into a file.

| CPU per key, in a loop without a cluster | Before | After |
|---|---|---|
| Insert, with the digest | 4.4 to 4.7 µs | 0.7 µs |
| Flush and compaction, in a table of up to 9 million keys | 2.1 to 2.9 µs | 2.9 to 5.0 µs |
| Lookup, by giving flushed files unpartitioned filters | 9.1 to 9.9 µs | 6.3 to 7.3 µs |

The second row rose because RocksDB places ingested files in empty levels, and then merged and compressed all of that small table
(312 MB against 408 MB). So the thread that commits wait for gains 3.8 µs, and the machine about half of that. The buffer also
replaced the one for a full disk. Three stores were written while their disk was filled 95 times; compactions failed and
resumed, and every eleventh of 18.8 million keys was then read back. No reopening of RocksDB occurred, so that path was not run.

**Wrong guesses about lookups.** A cached, partitioned filter costs about 3 µs per sorted run, mostly in cache misses, and an uncached
one 6 to 10 µs. `MultiGet` with a status per key, and memory-mapped reads, changed neither beyond the noise. Starting one more
lookup thread per 200 µs of work took 1.35 cores for about 0.5 cores of reads, so it now takes 1.5 ms.

## Copying files

With 550 million keys on separate 8-core machines, copying records ran at 131 MB/s without load and 48 MB/s with it, even
with the next chunk scanned ahead. The sources' scans took 1.1 µs per key and the import 0.7 µs. A source that had inherited a third shard
used 6.3 cores, and the checkout's median rose from 50 to 478 ms. No tuning brings that near a disk's 1.5 GB/s.

| Option | Assessment |
|---|---|
| More scanning threads | About 30 cores of the sources per GB/s |
| Ingest the source's files, range by range | It could resume from any replica, but RocksJava ingests only files that were written for that |
| **Copy a checkpoint, and replace the store** | Chosen for a replica that has applied nothing. A file is known by a hash of its end, so a new checkpoint's unchanged files are skipped |

The cost is that another source has other files. So a silent source is awaited for as long as the copy has run, up to two
minutes. The copy starts again if the source stays down, or if the rebuilding node restarts after the shard's leader has changed.

**Bug:** a controller that was down for longer than the log's retention, about ten minutes at 40,000/s, merged the whole store into its
own. Its request now names its last applied entry; the source skips the tables that had ended by then, and filters the rest.

**Wrong guess:** `DiskRecoveryIT` stopped noticing a damaged store, and the startup verification of the newest files was added for
that. The cause was the fault injector, which inverted each byte of a hard-linked file twice.

## A billion keys

`scripts/measure-key-store` at 9d11c21: 3 controllers, 6 brokers and the load on one idle 32-core machine, JDK 17, 40,000 checkouts/s,
256 MiB of key memory against 1.25 GB of filters, and the files dropped from the page cache before the start. Three alternating pairs
passed their checks. Times are the checkout's p99 in ms.

| | Empty store | A billion keys |
|---|---|---|
| Steady, median second | 47, 51, 45 | 58, 89, 69 |
| Worst second after a controller is killed | 365, 162, 274 | 303, 672, 1,720 |
| The next 60 s, with its rebuild | 71, 71, 60 | 261, 323, 1,624 |
| Rebuild | 4 to 5 s | 35.3 GB in 120, 111 and 118 s |

The steady p99 is 1.2 to 1.7 times the empty store's, around the target of 1.5. **During the rebuild it is missed.** The machine then
had 29 to 61 runnable threads, and its one disk read 280 to 390 MB/s and wrote 600 to 890 MB/s for all nine nodes. These runs kept no timeline,
so the third one's stall is unexplained.

The controllers shared their table files and a page cache of 100 GB. So a filter that misses the key memory costs a copy and no
disk read, and a new leader finds the filters that the old one loaded. With neither, a commit reads about five filter partitions: 40,000 reads/s per
shard, where these disks do 45,000 to 52,000. The gain of prefetching the filters was not measured by itself.

### On separate machines

Three controllers and three brokers of 8 cores, 500 million keys and 128 MiB, which is the same ratio, 40,000/s with 32-byte values, at fc3ab6c.
One run each passed its check. The page caches were separate but not limited.

| p50 and p99 | Empty store | 500 million keys |
|---|---|---|
| All of the time after the failover | 51 and 104 ms | 155 and 11,010 ms |
| A typical second of the last 30 | 50 and 85 ms | 118 and 210 ms |

The rebuild ran at 174 to 194 MB/s, where a plain socket did 215, and each source's reads took 0.3 cores. The latencies prove little: in the second run only,
the hypervisor took 0.8 to 1.7 cores from two brokers and for a while a controller, the p99 was seconds even before the kill, and a broker was then
demoted. In its median checkout the key lookup took 14 ms and the partitions 47. A rebuild that yields to commits by itself was not built.
