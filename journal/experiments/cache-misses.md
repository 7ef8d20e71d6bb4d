# CPU per checkout on one machine: what is left is spread evenly

## Problem

The compact setup peaked near 90,000 checkouts/s at 190 µs of server CPU. T3 asks for 150,000/s at 110 µs. **This round
misses that.** Each change below gains a few percent, and no larger one was found.

## Where the time goes

One 32-vCPU machine, 10 s of `workloads/peak` after 27 s, at 1880da1 with compact object headers: 91,563/s, p99 215 ms.

| Threads | Cores | µs per checkout |
|---|---|---|
| Brokers' 18 loops, the busiest at 0.63 | 10.1 | 110 |
| Segment writers | 2.1 | 23; about 8 once the machine's memory has been used before |
| WAL writers and checkpoints | 1.4 | 15 |
| Controllers' loops | 1.5 | 16 |
| Key stores, before [their write buffer](../decisions/key-store.md) | 1.9 | 21 |
| Nodes' compilers | 1.1 | 12 |
| Producers and the load generator | 5.8 | 63 |
| Stock consumers | 1.4 | 15 |
| Idle, including I/O wait | 6.3 | |

No thread is saturated. At these costs 150,000/s need 41 cores. Of a broker's loop, the kernel takes 22% (5% for the TCP
acknowledgements of producers' writes), Netty 9%, the codec 7% and fetches 11%. The rest is Raft and the partition, where
no method has more than 3.5%.

Two experiments bound what a redesign could gain, on an 8-core machine whose broker loops took 87 to 99 µs in other runs:

| Removed cost | Brokers' loops |
|---|---|
| Cold partition state, and one Raft message per write: 36 partitions instead of 666 | 63 µs |
| Cold sockets and large sequence tables: 8 producers instead of 200 | about 77 µs |

So replication per pair of nodes instead of per partition would save at most a third of the loops, or 16% of the servers' CPU.

## Method

Equal runs differ by 20%, which hides every effect below. So the three brokers of one cluster ran different builds or options
side by side, with uniform keys, or a switch alternated every 1.5 s within a run. The scheduler's statistics gave each
thread's CPU time, and repeats agree within about 3%. The cluster had 3 controllers, 3 brokers of 2 loops, 200 producers and 666
partitions on 8 cores, at its peak of 22,000 to 28,000/s. Four runs are left out, in which one broker used 25 to 50% less
CPU, apparently after a false demotion.

## Changes

| Change | Gain by itself, in brokers' loop CPU | Kept |
|---|---|---|
| One table with intrusive links for a partition's transactions, not three `LinkedHashMap`s | -2% and 3%; 1% on 15 brokers. Within the noise | yes: it allocates less |
| Followers apply entries every 100 ms | 5% and 1%; 4% on 15 brokers. 400 ms gained 1% and 6% more | yes, at 200 ms |
| Segment chunks are encoded straight from the cache's pages | 14% of a broker's allocation; CPU not measured | yes |
| Retained votes hold what their scan reads | about 1.4% by the profile; not measured | yes |
| [Generated codecs](../decisions/wire-codec.md#generated-classes-instead-of-method-handles) | -3% to 6%, mean 2%, in six runs on 15 brokers | yes |
| Compact object headers | 4%; 1% on 15 brokers | yes, from JDK 24 on |
| [Parallel segment syncs](../decisions/shared-wal.md#an-overdue-checkpoint-syncs-in-parallel) | none, but a lower p99 where checkpoints limit the rate | yes |
| [Compiler options for failovers](jit-compilation.md) | **-8%** | yes |
| Prefetching: read the headers of a partition's 30 or so hot objects from one array, at each write and acknowledgement | 9% and 4% | no: the experiment found them by reflection, and otherwise a dozen classes must expose their fields for 3% of the servers' CPU |
| The parallel collector instead of G1 | 9% in one run; on 15 brokers 4% worse than the serial one | no: its full collections would probably outlast the 200 ms after which a node is suspected |
| A young generation of 24 MiB, which pollutes the cache less | 11% and 10%, but collections take 16 µs instead of 1 | no |
| `prefetchw` and a longer distance for allocation; huge pages for `malloc` | -3% to 3% | no |
| Pinning each loop to a processor | -2% to 7%; 9% on 15 brokers. The peak did not rise | no |
| Direct I/O for segments | writer and checkpoint together took 11.6 µs instead of 10.6. It was not tried on unused memory | no |
| All writes through the gateway (`max.leader.connections=0`) | none. The producers take 42 µs instead of 59, and the peak was 2 to 30% higher in five pairs | not as the default, since it adds a hop |

## Result

069fcfb against 0f093a1 on that 8-core cluster, one pair on each of four machines, in both orders. It includes every other
change between them, such as the key write buffer and completions during a pacing wait. Every history check passed. Times are in ms.

| | Version | | | | |
|---|---|---|---|---|---|
| Peak: checkouts/s, p99, server CPU | 0f093a1 | 22,701, 291, 204 µs | 29,553, 223, 157 µs | 21,519, 303, 197 µs | 23,051, 278, 205 µs |
| | 069fcfb | 27,162, 341, 194 µs | 35,305, 317, 148 µs | 26,965, 282, 196 µs | 25,310, 316, 201 µs |
| 10,000/s: p50 / p99 | 0f093a1 | 35 / 57 | 26 / 101 | 70 / 134 | 77 / 125 |
| | 069fcfb | 38 / 65 | 46 / 83 | 67 / 146 | 72 / 136 |
| One serial producer: commit p50 | 0f093a1 | 1.8 | 4.5 | 2.5 | 7.2 |
| | 069fcfb | 2.2 | 3.4 | 2.8 | 4.2 |
| 15 brokers at 10,000/s: p50 / p99, server CPU | 0f093a1 | 54 / 103, 427 µs | 53 / 89, 427 µs | 133 / 197, 415 µs | 116 / 173, 455 µs |
| | ddb81ad | 89 / 174, 451 µs | 41 / 71, 491 µs | 81 / 146, 439 µs | 103 / 217, 451 µs |

The peak is 10 to 25% higher, but its p99 is worse in three pairs, and server CPU per checkout fell by only 1 to 6%. The rest comes
from less CPU in the load processes and less idle time. The latencies show no difference above the noise.

## Wrong guesses

- That a method's share of the profile is what its removal gains. The transaction maps had 7%, and replacing them gained 1%:
  the samples moved to the next access of the same cold objects.
- That this machine cannot overlap cache misses, as [the last round](optimization.md) suspected. A chain of 32 scattered
  objects takes 5,200 ns, or 790 ns after reading them from an array. But prefetching gained little in the broker.
- That more calls in flight would use the idle cores. With 28 or 32 per producer instead of 16, three runs had p99s of 2 to 7 s,
  after stalls that began at about 25 s. Their fsyncs took 6 to 8 ms at the median, and one disk operation more than 1 s.
  Slow checkpoints are the likely link, but the runs were not repeated after that fix.
