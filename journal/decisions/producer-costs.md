# What a producer costs

## Problem

10,000 producers collapsed at their first burst, with the load's event loops saturated. At the compact setup's peak, those loops ran 93% of the time while six cores were idle.

The case was scaled down to five cores of a busy machine: one controller and three brokers on three, and 3,000 producers on two. They idle, then make 9,000 checkouts/s, and 13,500/s for 8 s.
The nodes were always c8978050, and the data was in memory. Every history check passed.

| A producer of c8978050 | Its CPU | Packets | Largest parts |
|---|---|---|---|
| Idle | 125 to 150 µs/s, and 80 µs/s on the brokers | 6 per second | 30 timers a second take 61%, of which Netty's timer heap is over a quarter |
| Three calls a second, calm | 86 to 101 µs per checkout | 8 per checkout | |
| The same, once commits take over 50 ms | 120 to 170 µs | 12 to 15 | sending 29%, timers 23%, statuses 7% |
| Busy, with direct writes | 42 to 45 µs | 3.5 | |

The third row is a positive feedback. A producer whose request and gateway had been silent for 50 ms probed both gateways, and did so again 50 to 100 ms after each answer.
A stall of 300 ms also made all producers of that broker open a connection at once, up to 840 a second. The trigger of each collapse appeared to be the brokers' first checkpoint or the burst.

## Decisions

1. **Timers run only while there is work.** An idle producer wakes for its probes, and once a second for transactions that have no flush yet. The due times of a loop's producers are one array (`TimerTable`), so a commit arms and disarms them without a heap operation.
2. **Each probe of a silent gateway doubles the silence before the next,** up to the first resend at 250 ms. Each response lowers it by a sixteenth. So a busy producer, or one in a calm cluster, leaves a paused gateway as soon as before, and a rarely used one in a slow cluster up to 200 ms later.
3. **A standby is replaced within 2 s instead of at once,** unless the gateway's probe is late or writes are backlogged. If the gateway fails in that time too, the producer needs a handshake first.
4. **The producers of a saturated shared loop write through their gateways** (`LoopSaturation`). Every 500 ms, a further quarter of them does so above 80% utilization, and a quarter returns below 60%. A producer whose direct writes share packets keeps them.

## Each step

Single runs, on a machine whose other load varied. Only the larger differences are above the noise: the two runs of one build differ as much as neighboring rows do.

| Build | Idle: the producers' cores | Burst: commits/s | Its packets/s | Checkout p99, ms | Refusals |
|---|---|---|---|---|---|
| c8978050 | 0.41; 0.38 | 12,018; 8,968 | 146,000; 135,000 | 2,761; 9,732 | 64,188; 482,597 |
| With 1 | 0.21 | 11,061 | 135,000 | 3,019 | 142,782 |
| With 1 and 2, limited at 400 ms, and rarer probes during elections | 0.26; 0.22 | 13,969; 11,532 | 103,000; 103,000 | 839; 2,118 | 13,673; 75,070 |
| With a first form of 3, for slow gateways only | 0.22 | 13,504 | 97,000 | 775 | 13,714 |
| With 4 | 0.21 | 13,059 | 103,000 | 1,071 | 25,355 |

So 1 halves the idle cost, and 2 breaks the feedback. **The gain of 3 by itself is not proven.** It lowered the connections during the burst from 113 to 44 a second in that pair, and its final form was not measured alone.

## Result

4d1a66f9's client against c8978050's, alternately. A build shared the cores during the first pair. None of these runs has the new rule for credits.

| 3,000 producers | c8978050 | New |
|---|---|---|
| Checkout p50, ms | 4,497; 1,462; 1,117 | 3,166; 53; 377 |
| Checkout p99, ms | 9,077; 9,781; 5,997 | 7,393; 694; 1,182 |
| Refusals | 214,010; 62,554; 342,431 | 160,348; 11,938; 30,244 |
| Commits/s in the burst | 8,384; 11,001; 10,754 | 7,372; 13,532; 12,914 |
| The idle producers' cores | 0.36; 0.42; 0.40 | 0.24; 0.20; 0.25 |

| 400 producers on one loop, each with 4 calls in flight | c8978050 | New |
|---|---|---|
| Commits/s | 19,514; 21,090; 18,867 | 21,397; 23,429; 21,253 |
| The loop's µs per checkout | 43; 42; 45 | 34; 32; 35 |
| The brokers' µs | 109; 113; 128 | 110; 103; 115 |
| Packets per checkout | 3.5; 3.5; 3.8 | 2.4; 2.1; 2.1 |
| Checkout p99, ms | 200; 226; 236 | 258; 237; 256 |

That gain is mostly decision 4's. It needs producers that share a loop, as those of `bench` do, and an application with one producer gains nothing from it. `bench` itself is no cheaper than before.

## Other options

| Option | Result |
|---|---|
| All writes through the gateway | On the compact setup it gave 144,000 to 151,000/s against 125,000 to 141,000/s, and the same latency at 40,000/s. With three saturated brokers it gave 29,000/s against 31,500/s, in one pair. Under the storm its hop would add 25 to 40 ms |
| Switching all producers of a loop, with hysteresis | Built, not measured. One cold second could have left a loop at 35% on the slower path for good |
| Rarer probes while the evidence of a quorum is old | Built, and removed when a test got `NO_QUORUM`. **Wrong guess:** the gateways' own evidence was 3.3 s old in that seed. It had no measurement of its own, so it stayed out |
| Postponing the standby during a write backlog too | Pings could not pass the backlog, and 5 of 20 seeds of `ProducerLivenessTest` got `PRODUCER_LOST` |
| Controllers connect to every loop of a broker in advance | It saves a failover's answers one round trip if their gateway's loop has cast no vote, which no busy cluster has. Two overload tests then failed with their seed, so it was dropped |
| Renewing an idle producer's evidence less often | Not built. It shortens the failure of both gateways, or the pause, that passes without a refusal |

Two overload tests are close to their limits. Of 12 seeds, `ControllerOverloadTest.commitsEveryAdmittedCallOfManyProducersDuringElections` failed 1 at c8978050 and 2 with the controllers' connections above,
and `FloodSimulationTest.looksUpAndResolvesDuringAFloodOfCommits` 0 and 1. The limit of 250 ms in decision 2 replaced 400 ms while those tests failed, and did not change their result.

## What stands in the way

- An idle producer still causes 6 packets a second: 1.7 probes, their answers and TCP's acknowledgements. The limit on refusals requires the probes.
- During an election every producer probes both gateways every 100 ms, and afterwards refreshes its log time on each shard.
- The burst still causes refusals on five cores. The brokers then take 2.1 to 2.3 of their three cores, and their compilers 0.3 to 0.4.
- A busy producer's profile is flat, apart from its sockets.
- A client's cold start and the controllers' decision path were neither profiled nor changed.

**Tests:** `ProducerCostTest`, `ProducerFleetTest`, `ResettableTimerTest`.
