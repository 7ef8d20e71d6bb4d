# Memory budgets

## Problem

Two legal loads ended every broker of release 0.3.0 with `OutOfMemoryError`: [resent large records](../bugs/resources/resent-writes-exhaust-heap.md), and
[many producers on many partitions](../bugs/resources/sequence-state-exhausts-heap.md). Both had one cause. Queues had count limits per partition, event loop or shard.
Those ignore an item's size, multiply by the number of their owners, and do not follow the heap.

## Decision

One class, `MemoryBudget`, which the Kafka protocol already used, now limits them all. `MemoryUse` is the table of heap fractions. A budget is thread-safe, has a parent,
and reports its available bytes, so credits can later be granted from it.

- A request is charged once, from its arrival until its response, and not in each queue through which it passes.
- Partitions, connections and shards get a fair share, which never takes more than it leaves. So a stalled one does not starve the others.
- Most budgets also draw from a pool of 3/8 of the heap, since their sum exceeds the heap. Those that end work are outside it: aborts, queries and inquiries.
  So is the sequence state. It does not drain, and data of 0.3.0 may exceed its budget, which must not stop other work.
- Replicated state is admitted by the leader, within its replica set's share (`ReplicaSetBudgets`).

| Option for the followers | Result |
|---|---|
| The leader checks only its own heap | A follower holds the state of several leaders, none of which sees all of it. |
| Followers report that they are full | It allows unequal heaps. But a follower that is down reports nothing, and must later apply everything. |
| An equal share per partition | Safe, but with 2,000 replicas and 2 GiB it refuses a topic's 3,700th producer while the budget is empty. |
| A share per replica set (chosen) | Each member sees the set's whole use, and no message changes. It assumes equal heaps. |

A limit on the heap that is live after a collection was not tried. G1's figure includes garbage until its mixed collections, and a simulation has none.

## Inventory

The sizes per item are estimates from the objects' fields. "Before" is release 0.3.0.

| Broker | Before | Now |
|---|---|---|
| Pending writes and their duplicates | 50,000 per partition; originals also 64 MiB per loop | `WRITES` |
| Writes that wait for a takeover, a producer check or a deferral | 32 MiB each, per loop | `WRITES`; the first two only while it is under half used |
| Searches for duplicates, `LocateWrite`, `DeleteRecords`, held offset queries | 50,000 each, per partition | `WRITES` |
| Stock writes that wait for a registration or for an expired producer's state | counts, and Kafka's request budget | also `WRITES` |
| A leader's uncommitted entries | 64 MiB per loop, plus 64 KiB per partition | the same, and `WRITES` |
| A follower's unsynced entries, and the entry cache | a tenth of the heap, then it accepts no entry | unchanged |
| Sequence tables | 200,000 per partition, never shrunk | `SEQUENCES`; the count remains, since it bounds one snapshot |
| Open and deferred transactions, their timers and batch offsets | 100,000 per partition | `OPEN_TRANSACTIONS`; the count remains likewise |
| Aborted batches of the last segment | none: up to 14 MB per partition | `OPEN_TRANSACTIONS`; a replica rolls its segment to free them |
| Producer registry | 200,000 per loop | `PRODUCER_CHECKS` |
| Remote clients of gateways | none | `REMOTE_CLIENTS` |
| Forwarding queues | 32 MiB per loop | `FORWARDED_MESSAGES` |
| Retained votes; queued votes and inquiries | 250,000 each per loop, of up to 1.3 KB | `SENT_VOTES`, `SHARD_MESSAGES` |
| Kafka requests, fetched records and responses | an eighth of the heap each | the same, within the pool |
| Early aborts, deferral blockers | 4,096 per loop; 16,384 per cluster | unchanged: under 1 MB per loop |

| Controller | Before | Now |
|---|---|---|
| Vote tallies | 200,000 per loop | `VOTE_TALLIES` |
| Queued, started and held commits, and requests held during an election | 200,000 each per shard, of up to 17 KB | `COMMITS` |
| Started aborts | 200,000 per shard | `ABORTS` |
| Tasks that wait for the log, store queries, key requests | 200,000 each per shard | `QUERIES` |
| Further requesters of a pending decision | 10,000 per decision | `QUERIES` |
| Inquirers | 200,000 per shard | `INQUIRERS` |
| Open epochs | 100,000 on each shard, which needs about 350 MB | at most 1/6 of the heap |
| Recent outcomes | 128 MiB per shard | 1/6 of the heap |
| Registered stock transactions | 1,048,576 items per shard | 1/32 of the heap |
| Unwritten store operations | 40 MB per shard | 1/16 of the heap |

`maxPendingRequests` remains as a cap on each shard's budgets, because it also bounds a queue's delay.

## On real processes

Each row is one run per version, on a busy machine.

| Load | Release 0.3.0 | With budgets |
|---|---|---|
| 5,000 checkouts/s of three 20 KB records, 512 MiB brokers | two brokers exit | none exits; nor with 256 MiB |
| 4,000 producers on 1,500 partitions, 384 MiB | a node exits | none exits, and the history check passes. The cluster restarts, with 119 MB live on a broker |
| 400 connections open new transactional ids for 35 s, 128 MiB controller | it exits after 28,994 | 31,444 open, as idle ones are closed |

The other budgets were reached only in the simulator or in tests, and `REMOTE_CLIENTS`, `FORWARDED_MESSAGES`, `SHARD_MESSAGES` and the shared pool by no test on purpose.
Every seed ends with a check that idle nodes have released their request budgets.

## One total

The limits of a node with both roles added up to over twice its heap. `HeapSaturationIT` fills the offsets, the sequences, the HTTP bodies and the writes of such a node with 128 MiB.
Every budget now descends from a total of 5/8 of the heap, so each keeps its limit while the others are idle.

| One run each | Live after the offsets | After the sequences | Large commits and batches |
|---|---|---|---|
| Without the total | 80 MB | 104 MB | `OutOfMemoryError` |
| With it, and 1,100 more open producers | 81 MB | 94 MB | 95 MB live; most are refused, and a small commit succeeds |

The idle node has 24 MB live, and its cache takes 13 MB more.

| Part | Reason |
|---|---|
| Only replicated state may take the last tenth | Otherwise a burst of requests would refuse new producers and offsets |
| Each budget has a guaranteed part | State does not drain, and data of 0.3.0 can exceed the total. Deleting it needs requests |
| The guarantees are 1/64 or 1/16 of a limit | With 1/32 and 1/8, some orders of filling admitted over 80% of the heap (`NodeMemoryTest`) |
| A controller's filters, registrations and store writes count at their limits | No client's request can be refused for a filter's growth |
| The cache stays outside | It is a constant tenth, and the 3/8 that the total leaves cover it |

Smaller fixed fractions were rejected: for a sum below the heap, each would have to shrink to a third.

### Small heaps

That first run was lucky: `HeapSaturationIT` later ended with `OutOfMemoryError` in 6 of 18 runs. The idle node's 24 MB do not shrink with the heap, so at 128 MiB they and the cache took most of the 3/8 that the total leaves.
A heap below 256 MiB now counts as smaller by a quarter of the difference, which lowers that node's total from 80 to 60 MiB. The unchanged test then passed 18 of 18 runs, made at the same time as the others.
No heap dump was taken, and larger heaps were not saturated in this way.

## Followers with both roles, and joining members

A leader's total protects a follower only if both hold the same state. A broker without the controller role admitted all of its limits, and a controller without the
broker role did so too. On a follower with both roles, those and its fixed parts added up to 126% of the heap (`MixedRoleMemoryTest`). The same holds among more than three nodes with
both roles, because each has other partitions.

| Option | Result |
|---|---|
| Refuse a cluster with mixed roles | Release 0.3.0 allows it, and three such nodes could never get a fourth broker. |
| A leader counts the limits of the role that it lacks | A controller's limits take 46% of the heap, which leaves a broker 4% for its state. |
| Followers report their use | As above: one that is down reports nothing. |
| Fixed limits whose sum fits (chosen) | In such a cluster, every node reduces the four limits on replicated state to 3/8. Their sum and the fixed parts are then 61% of the heap. No message changes. |

Up to three nodes that all have both roles keep the full limits, since each normally holds every partition. State that exceeds a reduced limit stays, and only its growth is refused.

The joining members of classic groups had a limit per coordinator that was outside the total. They are now the budget `JOINING_MEMBERS`
(`GroupLimitsTest.refusesLargeJoinsRetriablyWhileOtherBudgetsFillTheNode`). The topics and partitions of assignments count as `CONSUMER_OFFSETS`.

## Still outside a budget

- A follower cannot refuse state. Among at most three brokers its three limits add up to 71% of the heap, which topics with two replicas can reach. Larger clusters [reduce the limits](../bugs/resources/heap-beyond-the-total.md).
- Among three nodes with both roles, topics with fewer than three replicas give the nodes different state. A node's own sequences then add to what the others admit, up to 5/8 of the heap, beside its key filters.
- The buffers of native connections are direct memory, which has its own limit.
- Pending opens (20,000 per shard) and descriptions (1,000) keep their counts.
- A relay's return paths are bounded per connection, and not per node.
- A follower's unapplied entries and a running checkpoint's [count against the total](../bugs/resources/heap-beyond-the-total.md), but only its leaders' limits bound them.
- G1 rounds each large array up to whole regions, which no budget counts.
- A Fetch request that waits for a quota counts as its frame, although its decoded form can be several times larger.
- A search for a deferred write holds the batch that it finds, which its `LocateWrite` is not charged for.
- The replicas themselves and the metadata have only the count limits of `docs/limits.md`.
- A move [checks](../bugs/resources/drain-exhausts-heap-of-remaining-brokers.md) the offsets and the sequences separately, and open transactions not at all.

## The budgets of internal queues

`docs/limits.md` lists the other budgets. Those marked \* share 3/8 of the heap with the ones that are marked there, and together keep 1/16 of the heap beyond the node's total.

| Budget | What it holds | Share of the heap | Result beyond the budget |
|---|---|---|---|
| `PRODUCER_CHECKS`\* | 320 bytes per active producer and event loop | 1/16 | An idle producer is forgotten, or a new one gets `OVERLOADED`. |
| `REMOTE_CLIENTS`\* | 160 bytes per producer and event loop that a gateway has connected | 1/32 | A new producer's requests are dropped, and resent. |
| `FORWARDED_MESSAGES`\* | what a gateway cannot send yet | 1/16, and 16 MiB per connection | The message is dropped, and resent. |
| `SENT_VOTES`\*, `SHARD_MESSAGES` | a broker's undecided votes, and its unsent votes and inquiries | 1/16, 1/32 | The message is dropped, and resent; an inquiry from 7/8 of the budget. |
| `VOTE_TALLIES`\* | a controller's commits that lack a vote | 1/8 | The oldest is dropped, and resent. |
| `QUERIES`, `INQUIRERS`\* | 512 bytes per other request to a shard, and per waiting partition | 1/16, 1/32; half of that for one shard | `OVERLOADED`; partitions ask again |
