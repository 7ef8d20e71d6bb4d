# The checkout's timeline

## Problem

On separate machines the round trips and fsyncs of a checkout add up to about 13 ms, but its median was 68 ms. Profiles
show where the processors are, and not where a checkout waits.

## Decision

Every process samples the same transactions, by a hash of their id, so no message carries a trace context. `bench` polls
the nodes for their events, and the polls also relate the clocks. It walks back from whatever completed a checkout. Means
over the 45th to 55th percentile, and over the slowest 1%, add up to the latency; percentiles of each stage would not.

Most probes sit in the transport and the dispatcher, so replacing the commit path changed none in the client or the gateway.
Without faults, less than 2% of the median is unexplained. Pacing is only bounded, not measured, because nothing records
when a packet reached the socket. The network and a node's queue in front of it are one stage for the same reason.

In one pair of 20 s runs at 40,000/s, the median was 69 ms without sampling and 70 ms with it, at 729 and 730 µs of server CPU.

Two probes were wrong at first. A record counted as readable only once a consumer watched its partition, so an absent consumer appeared as
"earlier transactions". A deferred record was followed at its old offset, so its copy appeared as "fetch response". The timelines of failovers in
[experiments/fault-isolation-results.md](fault-isolation-results.md) that were taken at fcfbb00 overstate both.

## What it showed

60 brokers on separate machines at 40,000/s, consumers without a poll interval, one run each. Milliseconds at the median / in the slowest 1%.

| Stage | Two round trips | Every write through a gateway | Roofline |
|---|---|---|---|
| To the gateway | | 3.7 / 8 | |
| To the slowest partition | 5.0 / 18 | 7.2 / 22 | 1.2 |
| Its replication | 9.4 / 25 | 12.6 / 35 | 2.9 |
| To the client, or the vote's pacing | 4.6 / 10 | 1.6 / 7 | 1.5 |
| To the shard | 5.8 / 7 | 4.8 / 10 | 1.2 |
| Its replication | 15.9 / 15 | 7.9 / 7 | 2.9 |
| Push | 6.8 / 16 | 6.1 / 20 | 1.5 + 1.2 |
| Earlier transactions | 8.4 / 56 | 8.2 / 52 | 0 |
| Fetch | 11.8 / 36 | 8.2 / 30 | 2.4 |
| **p50 / p99** | **71 / 159** | **64 / 155** | **15** |

## The roofline of these machines

An idle hop takes about 1.2 ms and an fsync 0.5 ms. With direct writes and votes a checkout is eight hops, two fsyncs and half
a fetch cycle. A controller can exchange a packet with each of 60 brokers only every 3 ms, which adds two waits of 1.5 ms. That is **15 ms**.

Processor time is the tighter limit. A two-core broker received and sent 14,700 packets a second. The network's tunnel and
interrupts took 0.9 cores for them, about 60 µs each, and the host another 0.1 to 0.3. The event loop took 0.25. So a
broker's machine is 70 to 80% busy, and a packet waits for a processor in several threads on both machines. A hop then takes
4 to 7 ms, and a checkout waits for the slowest of three brokers twice. The stages are inflated about evenly; none is the cause.

| Packets per second of one broker, both directions, through gateways | Data | Bare acknowledgements |
|---|---|---|
| Other brokers, as gateways and leaders | 3,570 | 2,800 |
| Its two replication peers | 3,270 | 570 |
| Controllers | 1,900 | 490 |
| Clients | 1,810 | 360 |

With the same load per broker, 15 brokers had a median of 29 ms.

## Changes and experiments

"Interleaved" means that a temporary switch changed every 3 s within one run; the figures are medians of the seconds' p50 / p99.

| Change | Gain by itself | Kept |
|---|---|---|
| [Pace for at most 1 ms](../decisions/event-loop-pacing.md) on a node's own machine | 2 to 8 ms of the median, in four interleaved runs | yes |
| The workload's consumers poll every 1 ms, not 5 | compact, interleaved: from 22.0 / 66 to 16.6 / 40 ms; stand-in: 65 / 89 and 66 / 93. It changes the measurement and not the product, so both versions of a comparison get it | yes |
| No pacing of pushes and votes, or twice as much | interleaved: 63.7 / 117 and 66.9 / 140, against 62.7 / 113 | no |
| Reno instead of BBR, with `MaxTenuringThreshold=1` | 91 / 277 ms in a run with much stolen time; no sign of a gain. Collections still took 10 to 30 ms, every 20 s or so | no |
| Compiler threads at nice 10, less inlining, no uncommon traps | one pair: the warm-up's worst second fell from 1,032 to 692 ms, but both had 69 / 164 ms afterwards, and similar failovers | no |

[Packets and hops](packets.md) continues these experiments.
