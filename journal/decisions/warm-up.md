# A node compiles its code on a scratch cluster

## Problem

A new cluster that got its full load at once failed 20 to 40% of its first checkouts. Each node needs 8 to 10 CPU seconds of compilation, and runs at a fraction of its
capacity until then. [Compiler options and an AOT cache](../experiments/jit-compilation.md) did not solve that.

## Decision

A node that starts without traffic runs three scratch nodes, two producers and a Kafka consumer in its own process, for 20,000 commits or 20 s.

| Choice | Reason |
|---|---|
| Real sockets, files and RocksDB | Netty's and the JDK's code is much of what gets compiled, and substitutes would make its call sites polymorphic |
| Only the first scratch node has the other role | A broker then spends little on the shards' replication, and a controller little on the partitions' |
| The node serves meanwhile, and `/ready` does not wait | A quorum or a resolution must never wait for it |
| 64 KiB in the node's own WAL end it | With 1 MiB, a controller under 300 commits/s ran its whole warm-up. A node that restarts into a loaded cluster needs its processors to catch up, and that traffic compiles the same code. So such a node skips the warm-up, except for [a controller](#a-restarted-controller) |
| Bound sockets reserve the ports | Otherwise a scratch node could connect to a port that another process had taken |

## Results

One controller, five brokers and the load shared three cores of a busy machine, on JDK 25. They got 3,300 checkouts/s at once for 20 s, which is the 65-node setup's rate per broker.
The load generator was cold too. Each row is one run, and every history check passed.

| Variant | Start, s | A broker's scratch commits | p50, ms | p99, ms | `UNKNOWN` | Refusals |
|---|---|---|---|---|---|---|
| No warm-up | 10 | | 4,710 | 11,526 | 278 | 112,819 |
| 32 concurrent calls | 37 | 1,391 | 129 | 1,672 | 0 | 0 |
| 128 concurrent calls, chosen | 37 | 7,582 | 85 | 1,807 | 0 | 0 |

**Wrong guess:** that small batches would be needed to reach the compiler's thresholds. Even 1,391 commits gave most of the gain, so class loading and C1 matter more than C2.
Of a broker's 16 CPU seconds, C2 took 4.7, C1 2.3, the scratch loops 3.2, and the consumer with the setup 1.4.

## A restarted controller

A follower's traffic does not compile a leader's code. On 81 machines, a controller got its shard back 41 s after a kill, compiled for 3.2 CPU seconds, and raised the cluster's p50 above 1 s for two seconds.
So a node that is only a controller now continues its warm-up under traffic, 4 s after it began to serve, until it leads a shard.

| 3 controllers and 3 brokers on 4 shared cores, 6,000/s, one run each | Worst second's p99 at the shard's return | While the restarted node follows |
|---|---|---|
| Before | 185 ms, and 131 ms in the next second | 73 ms |
| After | 27 ms | 106 ms; the warm-up took 13 s |

The cost falls on cores that the controller shares. Postponing the return instead would only move the compilation to the next failover.

## Faults in the warm-up

The scratch load ran no failover, so each broker's first one loaded 20 to 45 classes and lambdas on its event loop, and interpreted the takeover. Among 60 brokers nearly every takeover is a first one.

The first 8 s of the load now have faults (`ScratchFaults`): jitter, an isolated node, an fsync stall of all nodes, deposed leaders, and a stopped node. Meanwhile one transaction at a time stays open until it is deferred.
One call in a hundred aborts, and one repeats a key. The faults come first, because compiled code that refers to an unloaded class is discarded when the class is first needed.

| Choice | Reason |
|---|---|
| The nodes' own `FaultInjector`, called in the process | No fault request is served, so the scratch ports offer nothing new |
| The default timeouts, instead of the longest | A demotion needed 6 s of uptime and half a second of silence. A wrong failover of a scratch node costs nothing |
| A controller's scratch cluster has three brokers too | Its detector, its appointments and its withdrawals need a broker that can fail |
| One deadline of 35 s includes the setup | The load still ends after 20 s, so a cluster is ready as early as before |

3 controllers, 6 brokers and the load shared five cores of a busy machine, on JDK 25. They got 3,000 checkouts/s at once, and 1,200/s during the faults. The cells are three alternating runs, in ms, and every check passed.

| | Without faults in the warm-up | With them |
|---|---|---|
| The first pause of a broker: longest checkout | 451, 664, 549 | 332, 330, 371 |
| Its worst second's p50 | 39, 99, 56 | 26, 30, 23 |
| The kill of a broker in the other cell: worst second's p99 | 207, 251, 257 | 173, 202, 195 |
| A shard leader's pause: longest checkout | 209, 279, 194 | 205, 237, 181 |
| A shard leader's kill: longest checkout | 201, 124, 118 | 125, 122, 115 |
| The onset of jitter: worst second's p99 | 399, 393, 385 | 397, 389, 420 |
| The cold start: the first second's p99 | 909, 1,163, 1,081 | 1,368, 1,196, 811 |
| Scratch commits of a node | 11,000 to 20,000 | 4,400 to 13,500 |

So it shortens a broker's failover, and does not measurably change the others. With half a core per node, the faults halve the scratch commits, which did not show in the cold start.

**Wrong guess:** that this small cluster would show a gain at the onset of jitter. In a traced run with three pauses, the nodes discarded almost no compiled code, whereas the load's JVMs did.
What remains of a first failover is the clients' cold code, and the compilers of a cluster that has run for less than a minute.

**At full size** the gain is larger. 5 controllers and 60 brokers ran `workloads/failures-onset` for 60 s on an idle machine of 32 cores, in three alternating runs.

| | Without faults in the warm-up (9c26ec6e) | With them (ba9c8e92) |
|---|---|---|
| p99 | 1,096; 1,513; 1,356 | 839, 816, 809 |
| p99.9 | 1,448; 1,855; 1,748 | 1,068; 1,036; 1,071 |
| Refusals | 41,426; 194; 1,165 | none |
| Partition leader changes | 167, 267, 199 | 67, 75, 67 |

The start took equally long. The fewer leader changes suggest that cold brokers had been demoted, which the small cluster did not show.
