# A slow transaction delays only itself

An open transaction holds the last stable offset of all its partitions. On 80 machines, one broker, controller or
load machine that sent 200 ms late raised the median of *all* checkouts from 68 ms to 232-453 ms, while the commit
median hardly moved. [The architecture](../../docs/architecture.md#slow-transactions) describes the result. Figures marked
*estimate* are arithmetic; those options were not built. [Aborting the blocker](abort-the-blocker.md) is the alternative.

[A later study](waiting-for-earlier-transactions.md) removed the delayed votes, and bounded the transactions that readers cannot pass.

"Simulated" figures are single runs of the deterministic simulator, in which computation is free: 5 controllers,
15 brokers, 501 partitions, 150 producers, 10,000 checkouts/s with a Zipf stock key, and 0.3-2.5 ms per message. They cover
the checkouts of the second after a fault, or of 10 s under the storm. The calm p50/p99 is 19-21/29-32 ms, with or without deferral.

## Which transactions get their offsets at commit

| Option | Cost |
|---|---|
| All | one more quorum round before every delivery, and either twice the writes or an indirection in every read (*estimate*) |
| Blockers, by an entry that points at the old bytes | reads, retention, timestamp queries and rebuilds must all follow pointers |
| **Blockers, by a copy** | the old offsets are an aborted range and the copy is an ordinary write, so the read path is unchanged |

## Order

A write may pass a deferred transaction only on a read that was sent after the write arrived.

- *Overlapping that read with the write's replication* saves a round trip. But when the deferred transaction turns out to be
  committed, every uncovered write must be deferred in turn, which sustains itself on a busy partition. Stock producers cannot
  be moved at all. **Chosen:** every write waits before it takes offsets, so each entry in a log is valid by itself.
- *A read confirmed by the shard's leader* fails exactly when that leader is the slow node. **Chosen:** a majority read.
  It also reports a commit that a majority has synced in one term, since the commits in flight when a leader pauses would
  otherwise block the hottest partition until the election. A broker does not record those replicas' disk positions as a
  witness; the heartbeats do, up to 0.5 s later.

| Evidence reads (simulated) | Messages per checkout, paused shard / broker | Bystanders' p99 |
|---|---|---|
| To all 5 controllers, limited only per controller loop | 2.8 / 2.4 | 54 / 47 ms |
| To the last majority, 0.5 ms per request and broker loop (**chosen** as the minimum) | 1.6 / 1.2 | 61 / 51 ms |
| The same, 1 ms | 1.1 / 0.9 | 66 / 56 ms |

The first version allowed 80,000 packets/s per controller, on machines that receive 30,000-58,000, and reads multiply
exactly when a controller is slow. The interval now also grows with the cluster, for about 5,000 requests/s per controller.

## A producer's own later transaction

If it commits, the earlier one can no longer be deferred, and neither can be passed. With 600 producers that happens on the
hottest partition about 20 ms after a shard pauses (*estimate*). So its vote waits.

| Simulated | Bystanders' p99, paused shard / broker | Storm p50/p99 |
|---|---|---|
| No deferral | 211 / 168 ms | 357/571 ms |
| Deferral alone | 117-139 / 62-70 ms | 357/575 ms |
| The vote waits for any undecided predecessor | 56 / 48 ms | **439/685 ms** |
| **The vote waits for a predecessor older than half the deferral delay** | 54-60 / 47 ms | 357/580 ms |

The third row was a wrong guess: few votes wait, but each keeps a transaction open twice as long, and everyone behind it waits too.

The first version let such a commit wait until its own timeout, so that a leaked transaction would harm only its producer.
A review found that two transactions that commit to each other's partition then both abort after 8 s on a healthy cluster,
and so does a thread that commits its second transaction first. Now the deferral is revoked after 1 s. The price: **a long
transaction on a shared producer blocks readers as before**. With 32 producers and one 5 s transaction at a time, the
delivery p99 was 4.8 s, against 5.0 s without deferral. Flush order, real-time order and the later commit's progress
cannot all hold while readers pass.

## Deposed leaders

A leader serves a transaction as soon as the push arrives, without a quorum round. A deposed one would serve the old offsets
while its successor serves the copy. At first only the leader that assigned the offsets could defer, so any leader change
pinned a long transaction for good. Now the entry that logs a long transaction's remaining timeout also permits successors
to defer it, and obliges every leader to confirm its leadership before serving it. Short transactions pay nothing.

## Positions

| Option | Why not |
|---|---|
| Ask the partitions after every commit | 12 more messages per checkout, on 35 |
| Trust offsets if the commit returned within the deferral delay | a suspended client's clock would give a wrong answer |
| Log each deferral in the shard | needs the shard's leader |
| **Replicas mark what they reported, and tell the leader before their next acknowledgement** | chosen: only marked transactions ask |

Marks are one sequence number per producer, in memory. Persisting them would put an fsync into the read, so a restart
instead raises a horizon, and the transactions that were in flight ask the partitions.

## When to defer

| Delay, in median open times (simulated) | Calm p99 | Bystanders' p99, paused shard | Proposals in a calm second |
|---|---|---|---|
| 2 | 34 ms | 44 ms | 117 |
| **3** | 32 ms | 56 ms | 0 |
| 4.5 | 31 ms | 75 ms | 0 |

Under the storm the delay is about as long as a failover, so deferral gains nothing there: with a paused broker the p99 was
744-763 ms with it and 704-744 ms without. It adds 0.01 messages per checkout in the storm, and 0.4 with that pause.
Deferring sooner is worse, because each proposal holds the partition's writes for a round trip: with a paused shard leader, the
p99 was 657 ms without deferral, and 656, 728 and 907 ms at 3, 2 and 1.5 median open times.

## Real processes

One busy machine (load average 33-84 on 32 cores), 3 controllers, 6 brokers, 102 partitions, 60 producers, 2,000 checkouts/s.
The runs alternated, three without deferral and two with it, and all passed their history check. The calm p99 varied
from 29 to 196 ms with the machine's load, so these runs say nothing about calm latency or CPU.

| Fault, and measure in ms | Without | With |
|---|---|---|
| A paused producer's transaction on 28 partitions: longest checkout | 2,066-2,108 | 97-192 |
| Paused shard leader: bystanders' p99 in the worst second | 293-446 (a third run overlapped the previous fault) | 177-226 |
| Storm and paused shard leader: the same | 950-1,065 | 905-1,098 |
| ... and the longest checkout | 1,008-1,147 | **1,516-1,688** |
| Storm and paused broker: bystanders' p99 in the worst second | 999-1,180 | 885-983 |
| ... and the longest checkout | 1,106-1,335 | **1,294-1,540** |

Under the storm, bystanders gain little, and a deferred transaction pays for its copy and its position query.

On 80 machines, with deferral and without a comparison run, 40 producers that sent 200 ms late left the bystanders' p50/p99 at
65/136 ms, against 65/122 calm. Votes alone may explain that. Waiting for earlier transactions remained the largest stage
after every node failure: 107-219 ms without the storm, and 353-545 ms with it. Once, after a rack failure, 4% of the
checkouts waited 9.1 s behind what was probably one undecided transaction. The cause was not found, and it did not recur
in the next such run or in two simulated ones.

## Result

The final version, simulated with a calm p99 of 22 ms, gives bystanders a p99 of 64-132 ms with a paused shard leader (four
workloads; 211 ms without deferral), and about 70 ms with a paused broker (182 ms without). That misses twice the calm value.
The delay, the read and the deferral's quorum round add up to about 45 ms. The high values are probably a hot partition on
which a producer's later transaction committed first. The tables above used one workload, which was a lucky one.

Delaying every overlapping vote once any transaction of the partition is old gave 68-89 ms, but raised the storm's p50/p99
from 341/563 to 453/772 ms. Doing so only while the partition has a deferred transaction cost nothing in the storm, and is kept.


## When every transaction is slow

`workloads/breadth/slow-transactions` keeps each transaction open for 1 s. The deferral delay is capped at 150 ms, so a transaction
was deferred whenever its successor committed first, even by a millisecond. Its producer's later writes then waited for it.
Now a transaction that was slow itself counts as blocked only after an eighth of its open time, at most that cap. Fast ones are unaffected.

| 3 brokers on 8 cores, 8,000/s, one run each on one machine | p50 | p99 |
|---|---|---|
| 0f093a1, without deferral | 1,040 ms | 1,072 ms |
| Before | 1,236 ms | 2,384 ms |
| **After** | 1,051 ms | 1,110 ms |
