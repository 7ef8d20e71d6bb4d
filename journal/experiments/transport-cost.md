# The transport's cost per checkout

## Method

One controller, three brokers with one event loop each, and the load shared five cores of a busy machine (Intel Xeon), on JDK 25. 90 producers offered 6,000 checkouts/s on 315 partitions, which is the
compact setup's rate per producer and per loop. CPU time and wake-ups are the scheduler's, system calls are `perf stat`'s, and packets are the sockets' segment counts. Every figure is per checkout, from one run.
The batched model ran on the same cores at another time, with three controllers and a tick of 0.5 ms.

| | a0e45a42 | The model |
|---|---|---|
| Servers' CPU, without compilers | 299 µs | 100 µs |
| Their system calls: all; receive; send; epoll; futex; fsync | 7.0; 2.8; 1.7; 0.25; 1.5; 0.22 | 9.2; 2.8; 3.3; 0.67; 1.8; 0.32 |
| Their wake-ups | 2.6 | 2.0 |
| Packets from the load to brokers; back (data + bare acknowledgements) | 2.5 + 0.7; 1.4 + 1.9 | |
| Packets between brokers; to and from the controller | 1.2 + 0.1; 0.7 + 0.1 | |
| Producers' CPU; stock consumers' | 78; 86 µs | |

A later profile counted 9 kB of allocation in the producers, 30 kB in the stock consumer, and 31 kB in the brokers.

**The guess that the product makes more system calls than the model was wrong.** It makes fewer. It has fewer receives than data packets, and no iteration sets a timer descriptor. The fault-free path has one
message per write and two per answer, in one packet. The difference is the work between the calls. So io_uring, which only saves the calls' entry, was not tried again.

## Changes

| Change | Gain by itself |
|---|---|
| Plain sockets bypass Netty's pipeline and allocator, and share one buffer and one frame arena per loop (`DirectReadHandler`, `SocketBuffer`, `FrameArena`); with it, [shared metadata](../decisions/native-client.md) | Brokers' loops from 175 to 168 µs, the controller's from 38 to 36, and producers from 50 to 46. One pair of clusters ran side by side at 4,000/s |
| [Ticks](../decisions/write-ticks.md) | 16 to 37% of the servers' CPU with free processors, and nothing on a saturated machine |
| [Two loops per broker, and fewer load threads](../decisions/event-loop-count.md) | A sixth of the servers' CPU at the peak, and 17% more checkouts, in one run each |
| [Inlined coders](../decisions/wire-codec.md#inlined-records-and-varints-by-the-word) | 14% of the codec |
| [Fewer probes](../decisions/gateway.md#fewer-probes) | 1.9 probes a second from an idle producer instead of 3.4, in the simulator |

## Other interfaces

Release 0.3.0 and 5e3ff598 ran side by side on the same five cores, each with one controller, three brokers and its own load of 60 producers, for 8 s after 30 s.
The machine's other load varied greatly, so only the two halves of a cell compare. Cells are 0.3.0; new, as the median second's p50 in ms and the servers' µs.

| Interface | | | |
|---|---|---|---|
| HTTP, 1,000/s | 43, 683; 77, 633 | 11, 1,081; 6.8, 1,195 | 43, 662; 42, 739 |
| Mutual TLS, 2,500/s | 11, 526; 9.3, 376 | 78, 245; 59, 221 | 84, 372; 52, 352 |
| Three flushes, 2,000/s | 36, 513; 40, 414 | 50, 392; 62, 283 | 109, 375; 149, 316 |
| `VerdictKafkaProducer`, 1,000/s | 7.1, 767; 6.6, 747 | both fell behind | |

The only consistent loss was the latency with flushes, each of which waited for a tick. A flush no longer does, which was not timed again. HTTP cost about 11% more in two of three pairs, for an unknown reason.
At 2,000/s and above over HTTP, cold clusters of either version often never recovered from the load's timeouts of 2 s, after which it opens new connections. Those runs committed almost nothing, and are not in the table.

## What is left

A broker's loops after the first two changes, with two loops each at 12,000/s, took 111 µs:

| Share | Work | Why it stays |
|---|---|---|
| 12% | Receiving, over half of it TCP's acknowledgements of direct writes | Each write is a packet on a cold socket. Through the gateway, forwarding costs the brokers as much |
| 11% | Sending | One answer per checkout, and a few packets per tick |
| 11% | Parking and polling | Producers' packets wake the loop between ticks. Avoiding that needs a second epoll set for clients, which Netty cannot nest |
| 9% | The codec | Calls, allocation and copies |
| 57% | Partitions, Raft and fetches | [Spread evenly](partition-path.md) |

So a transport without any cost would leave over half of the loop, and the model's 23 µs need its data layout too.

The gateway still forwards each write as its own opaque message, without decoding the records, and the commit request still travels in the first write. One message per checkout was not built: direct writes
are faster below the peak, and need the per-write form anyway.
