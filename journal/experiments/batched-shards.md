# Batched shards

The controllers took 48 of a checkout's 187 µs at the peak, and the goal was under 10. **It was missed:** alone, they now take 17 to 29 µs at 150,000/s.

## Each step

`scripts/measure-controllers 3 12 150000 16 12` on JDK 25, with empty stores. Four clusters ran at once on 8 cores each of one 32-core machine, whose host withheld CPU in the first two rounds.
The figures are the CPU time of all three controllers per offered checkout, and include compilation.

| Version | Event loops | µs, three rounds |
|---|---|---|
| Before | 4 | 32.9, 30.1, 32.7 |
| With [the key filter](../decisions/key-filter.md) and a reused digest | 4 | 31.0, 28.6, 31.0 |
| With batches of votes, commits and outcomes | 4 | 30.8, 27.4, 30.0 |
| With the write buffer, the packet rate per controller, and the replication's own batches | 4 | 28.3, 26.4, 28.8 |
| The same | 2 | 23.4, 24.9, 25.4 |
| The same | 1 | 21.8, 22.9, 23.2 |
| The same at 40,000/s | 8 | 57, 70, 87 |
| The same at 40,000/s | 1 | 37, 42, 52 |

No run with 4 loops committed every checkout: 0.06% to 9% were missing, because the benchmark did not yet resend. In a later run, such resends followed `NOT_LEADER`.
Those rows are therefore indications only. The stores held at most 600,000 keys per shard, which understates the filter's gain and omits compaction.

Wrong guess: that the work per decision dominated. Each loop of each replica iterates up to 2,000 times a second, with wake-ups, sends and fsyncs, so the number of loops matters more than all code changes together.
The default number is unchanged, since no run has shown one loop at the peak of a whole cluster.

## A million decisions per second

`scripts/measure-controllers 5 200 1000000 25 25`, with empty stores and heaps of 4 GiB, failed three times of three: 42% to 44% of the checkouts committed, at a p50 of 1.6 to 2.1 s,
with 2.6 to 2.9 cores on the busiest controller. That version resent nothing and counted no refusals, so the cause is unknown. A billion stored keys were not tried.

## The leader's event loop

One shard at its share of that rate, 200,000/s from 40 brokers, saturated its leader's loop at 4.2 µs per commit, on a busy machine. Saturation then adds work:
beyond 40,000 started commits, each further one passes through `CommitQueue`, whose state is no longer in the cache. With the default of two loops, a leader also followed one or two other shards.

The profile is flat: the hash maps take 15%, the codec 13%, two digests 6%, capturing lambdas 4%, clock reads 3% and the memory budgets 3%. The lambdas and most clock reads are gone, and arrays are decoded faster.
**That gain is within the noise.** `SHARD_COUNT=1 scripts/measure-controllers 1 40 150000 14 10` took 7.96, 6.72 and 6.63 µs before, and 7.83, 6.25 and 6.76 µs after.
In the first round both versions fell behind, and the later one committed only 92%. The benchmark has no credits, so it does not recover from a backlog. A commit still allocates about 20 objects on its leader.

The full benchmark **still fails**. These are three alternating runs on an idle 32-core machine, with heaps of 2 GiB and empty stores.

| | 59604ff9, with 2 loops | 2802fcc1, with 8 loops and paced replication |
|---|---|---|
| Committed, of 37.5 million | 32%, 42%, 46% | 33%, 41%, 47% |
| The busiest loop | 96%, 95%, 96% | 91%, 92%, 94% |
| The busiest controller's cores | 2.9, 3.7, 2.4 | 2.7, 3.3, 4.2 |
| `OVERLOADED`, in millions | 20, 19, 20 | 23, 23, 22 |
| `NOT_LEADER`, in millions | 0.5, 0.02, 0 | 2.8, 3.2, 5.6 |

The key stores' threads took at most a third of a core per controller, and a third of the machine was idle. So the limit is the leader's loop.
**Wrong guess:** that a loop of its own would suffice. Eight loops gained nothing, and leaders moved more often, so the default is two again. Whether the loops or the pacing moved them was not separated.

A saturated leader commits far less than it does just below saturation. The likely cause, not confirmed, is that the synthetic brokers lack `ShardSender`'s window and resend 17 million checkouts:
an iteration then reads up to 1 MiB from each of 200 connections, and only 40,000 commits start per round of replication. The next steps are that window in the benchmark, and a leader's path on arrays or more shards.

## Where the time is now

With one loop at 150,000/s on four shared cores, the controllers took 17 µs:

| Part | µs |
|---|---|
| The leader counts votes and decides | 3.0 |
| The leader answers | 1.6 |
| Three replicas apply | 2.0 |
| The loops' remainder: codec, sockets, replication | 3.2 |
| Three replicas buffer, flush and scan keys | 3.9 |
| Compilation, collection, the WAL and the rest | 3.5 |

The leader still takes every commit through `TransactionManager` and three hash maps, so the decision logic exists once. A second path on arrays could save at most the first two rows.
Its largest items are cache misses on the epoch, its page and the filter, and the maps' removals.

## Formats

A batch is one row-major `long[]`, not a column per field. With 12 broker loops a packet has only a few votes, and ten arrays would be more objects than the votes that they replace.

## The key store

One shard took 25 million keys in flushes of 250,000. The figures are CPU ns per key, from one run each on a busy machine. The last column is a lookup of an absent key at the end.

| Sorted runs, merge width, size ratio | Compression of merges | Buffer | Flush | Compaction | Bytes | Lookup, µs |
|---|---|---|---|---|---|---|
| 8, 4, 25 (before) | Zstandard | 156 | 478 | 2,850 | 36.7 | 18.5 |
| **16, 6, 25** | Zstandard | 152 | 460 | 1,615 | 38.0 | 20.5 |
| 24, 8, 25 | Zstandard | 147 | 437 | 1,739 | 37.3 | 14.5 |
| 16, 4, 1 | LZ4, and Zstandard for the oldest run | 149 | 427 | 1,267 | 39.2 | 26.5 |
| 16, 4, 1 | only the oldest run | 146 | 417 | 1,545 | 38.2 | 14.0 |

Both compaction and lookups depend on how recent the last large merge is. Permanent keys outgrow the filter, after which every commit pays for each run again, so the choice is moderate.
All rows have the new write buffer. The former hash table took 299 ns to buffer a key and 630 ns to flush it, in a run of 12 million.

## The packet rate

Votes, inquiries and outcomes now share 20,000 packets per second and controller, instead of that rate per shard without the inquiries. Its effect was not measured alone.
[The controller's budget](../decisions/controller-packet-budget.md) later added the other traffic.
