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

## After release 0.4.0: prefetching gains 3%, and nothing else did

The compact setup peaked at 125,000 to 165,000/s and 101 to 142 µs, depending on the machine. In the fastest run its 12 broker loops were about 94% busy, and so were the load's.
The idle cores were those without a loop. **The target of 60 µs is missed again.** Two changes were kept, which save 1 to 5% of a broker's loop at the peak, and 0 to 7% at the stand-in's rate.

### Method

These runs had one controller, JDK 25, their data in memory, and six cores of a busy 32-vCPU machine. Every history check passed. Figures are µs of the brokers' loops per checkout.

| Setup | Brokers | Load |
|---|---|---|
| Peak | 3, each like one loop of the compact setup | A closed loop, which reached 30,000 to 44,000/s |
| Middle | the same | 10,000 to 12,000/s, which is the compact setup's 40,000/s |
| Dense | 9 or 12, with the stand-in's heap and partitions | 667/s per broker |

The same build took 55 to 76 µs at the peak within half an hour, as the other load on the machine changed. So variants ran side by side in one cluster, or a temporary switch alternated them every 1 to 4 s.
The keys were nearly uniform, since a hot key would favor some brokers. No variant was timed on uneven keys.

### The roofline

| Working set | A dependent load | An independent load |
|---|---|---|
| 0.5 MiB | 6 ns | 0.6 ns |
| 8 MiB | 117 ns | 2 ns |
| 128 MiB | 164 ns | 9 ns |

A broker allocates 26 kB per checkout, which replaces its core's 1 MiB of cache about once per iteration. So each of a write's six phases finds its objects in memory again.
At the peak, one such miss per write is 0.8% of the loop. The loop's 13 µs of user time per write equal about 85 of them, which could take 0.8 µs if they all overlapped.

| Share of the loops, after the changes | Peak through gateways | Middle, with direct writes |
|---|---|---|
| The kernel | 16% | 35% |
| Prefetching | 10% | 7% |
| The leader's write, and sending it | 11% | 7% |
| Followers | 12% | 10% |
| Commits, votes, outcomes and markers | 16% | 9% |
| Fetches | 10% | 12% |
| Forwarding, answers and decoding | 10% | 5% |
| The transport, timers, snapshots and tracing | 15% | 15% |

### Kept

**Prefetching.** Before each 32 writes of a tick, acknowledgements, outcomes or markers, one pass reads the objects that they will need (`Prefetcher`).

| Comparison | Without | With |
|---|---|---|
| A switch, at 27,000/s | 74.0 | 71.5, with 8% more iterations |
| A switch, dense | 260 | 247 |
| Side by side at the peak, in rotating order | 76.4; 71.8; 64.6; 55.2 | 74.5; 71.2; 61.3; 54.9 |
| The same through gateways, under the profiler | 53.7 | 50.6 |
| Side by side, dense | 256; 283; 343 | 248; 262; 341 |
| One serial producer on 3+3 nodes, alternating: commit p50, ms | 2.2; 1.6; 1.8 | 1.8; 1.4; 1.5 |

The switch measures prefetching alone. The other rows, except the one through gateways, include the removal of a stream, a capturing lambda and three `ByteBuffer` objects per write. That gained nothing measurable by itself (53.8 and 53.7).
All of those but the first dense run also had the next change. Three of the seven side-by-side runs with direct writes gained under 1%. The serial runs show only that nothing got slower.

In the profile, the handlers' time fell by about 1.1 s of 8.3, and the new passes took 0.8 s. **The guess that the misses of different requests would overlap was mostly wrong.** A pass takes 0.8 µs per write, which is one
chain of six dependent loads. Probably its instructions and unpredictable branches fill the processor's window, so that only one request's objects overlap. The cost is about 25 small methods, which change no state.

**The thread clock.** `LoopLoad` looked up the JVM's bean for CPU times 40 times a second, in cold code. That was 1.3 to 1.7% of a dense broker's loop in three profiles, and the whole call is now below 0.3%.

### Rejected

| Option | Result |
|---|---|
| More prefetching: followers' staging and applying, and the reads for fetches | 124 and 126 against 127 in the middle; 56 against 54 and 57 at the peak. The reads' time moved into the passes |
| Producers' direct sockets in a second epoll set, which is read only at the ticks (the commit "Read producers' direct connections only at the ticks", and its revert) | Side by side, dense: 251 against 250, and 248 against 248. With a switch, a prototype had gained 7 and 10% there, -3 and 4% in the middle, and nothing at 21,000/s. Replication and pacing cause as many wake-ups without those sockets. The switch probably overstated the gain, since contention lengthened the ticks in one of its runs |
| The same, with shorter intervals between iterations | 284 against 252, with 1,477 wake-ups a second instead of 901. A prototype without any interval had a p50 of about 6.1 ms instead of 6.9 in the middle, at equal cost |
| Under the storm, intervals of 2 or 3 ms instead of 1 | 218 and 210 against 250, but the typical second's p50 rose from 278 to 283 and 285 ms. Contention already makes that trade where processors are scarce |
| Small reads of TLS, Kafka and fault-injected sockets without Netty's pooled buffers | Under the storm, 261 against 270, with equal medians. The injector and its pipeline are about a fifth of the loops in that case, by the profile |
| The JVM's default compiler options | 7% less at the peak and 5% less when dense, with twice the time in the compiler. They would lengthen failovers. The loop options alone gained 0 to 5%, and inlining alone 2% |
| Lower thresholds for C2 | 260 against 262. Only 5% of a dense loop runs in C1's code after a minute |
| `prefetchnta` for allocation; the parallel collector; a young generation of 32 MiB | No change; 3% less; 7% less, but 14 µs of collections instead of 1 |
| Delayed TCP acknowledgements of direct writes | Not built. Those packets are 8% of a loop, but Linux acknowledges at least every second small segment, which bounds the gain at 2 to 4% |

**A mistake:** the first side-by-side runs of the second epoll set measured nothing. One flush ended a connection's deferral for good, and 1% of the checkouts flush. Only a profile showed that.

### The fixes after release 0.4.0 cost nothing measurable

At the peak, side by side, release 0.4.0 took 77.7, 73.7 and 64.2 µs, and c8978050 took 76.4, 71.8 and 64.6. With stock producers, which committed 380 of 1,200 offered transactions a second, they took 2,167 and 2,196 µs in one run.
The brokers of each version there differed by as much. So the two strings for each topic of a Produce request stay.

### What stands in the way

- **At the peak, memory latency,** spread over some twenty stages. A large gain needs the state of all partitions and pending writes in flat arrays, which is a rewrite of Raft and the partition.
- **At lower rates, cold code.** A dense broker wakes once or twice per write, and a third of its wake-ups are on another core. The same write then costs four times as much. Only longer ticks and intervals lowered that, and they cost latency.
