# Event loop pacing

## Problem

With 65 nodes on one machine, loops that wake for every message spend their CPU on wake-ups, small writes and cold caches. A model of the design without any logic had a p99 of 184 ms at 40,000 txn/s, and 36 ms when each loop ran at most once per 2 ms. A fixed interval, however, adds to every hop of a lone producer.

## Decision

`LoopPacer` adds two terms, and updates them every 50 ms.

- **Load:** 0 below 4,000 events/s, rising to 0.5 ms at 10,000. Received messages count as events: counting only I/O events would let pacing lower its own input.
- **Contention:** 15 times the amount by which the loop's own sleeps overshoot, beyond 0.15 ms. Longer intervals free processors, which shortens the overshoot, so this settles by itself: at about 1 ms in the compact setup and 10 to 15 ms in the stand-in.

A broker loop whose writes wait for [ticks](write-ticks.md) has no load term.

A client's interval is at most 4 ms, since its messages go to different sockets anyway. The loop waits with `parkNanos`, outside `epoll_wait`, so `execute` from another thread makes no system call then.

## Measurements

The "half" setup of [the optimization loop](../experiments/optimization.md), with free processors:

| Pacing | Checkout p50 / p99 | Server CPU | Runs |
|---|---|---|---|
| none | 19 / 42 ms | 538 µs | 1 |
| adaptive | 20–21 / 35–40 ms | 495–499 µs | 2 |
| fixed 2 ms | 31 / 93 ms | 460 µs | 1 |

The stand-in at 40,000/s, single runs; other changes came between the rows:

| Pacing | Result |
|---|---|
| by event rate alone, up to 2 ms (the first design) | 23,000/s with C1 only; p50 255 ms and p99 2.6 s without keys at `baseline` |
| contention × 10, up to 10 ms on nodes and clients | commit p99 360–520 ms; under `failures` it fell behind, with a p99 of 11 s |
| contention × 15, up to 30 ms on nodes and 4 ms on clients, and 18 load threads instead of 12 | checkout p50 130 ms, p99 190–240 ms; under `failures` p99 3.0 s |

One loop that echoes 15,000 small messages a second, with the first design:

| Connections | Pacing | Server CPU per message | Round trip p50 | p99 |
|---|---|---|---|---|
| 8 | off | 18.8–22.4 µs | 0.12 ms | 1.0–1.5 ms |
| 8 | 2 ms | 8.1–9.7 µs | 1.3 ms | 2.6–3.2 ms |
| 600 | off | 27.5 µs | 0.17 ms | 2.2 ms |
| 600 | 2 ms | 19.6 µs | 1.6 ms | 2.7 ms |
| 7,500 | 2 ms | 25.1 µs | 1.7 ms | 2.7 ms |

Pacing gains most between nodes, where messages share a connection. With many client connections each message still costs its own read and write.

## A node on its own machine waits only briefly

On separate virtual machines a late wake-up means that the host or the network stack has the processor. A longer interval
frees little there, and [the timeline](../experiments/checkout-timeline.md) bounded its cost at 8 to 17 ms per checkout. Two earlier
comparisons had found nothing, because runs differ by more than that. So a temporary switch changed the limit every 3 s
within one run, on the nodes and the load alike. Each figure is the median of 10 or 12 seconds' p50 / p99, in ms.

| Separate machines | Up to 30 ms | **Up to 1 ms** | Other |
|---|---|---|---|
| 15 brokers, 10,000/s | 33.4 / 56 | 28.8 / 51 | none: 30.4 / 56 |
| 60 brokers, before the gateway | 74.0 / 129 | 65.7 / 124 | |
| 60 brokers, every write through a gateway | 64.3 / 133 | 62.7 / 113 | up to 2 ms: 61.4 / 142 |
| the same with Reno, and more stolen time | 91.4 / 172 | 85.5 / 164 | up to 3 ms, by load too: 88.1 / 172 |

A broker's limit has since become 3 ms, because 1 ms was part of a rise in server CPU ([experiments/packets.md](../experiments/packets.md)). A controller's stays 1 ms,
since a checkout waits for its loops five times. A node keeps the 30 ms if it listens on a loopback address, since its peers then share its processors. Clients keep their 4 ms.
On one machine the contention factor hardly matters, presumably because the interval settles by itself: the stand-in gave
69 / 91, 65 / 89, 67 / 107 and 67 / 107 ms with factors of 15, 8, 4 and 2.

## A finished fsync or key lookup ends a long wait

Each is a whole batch, so waiting merges it with nothing. With `executeUrgently` the loop runs it and flushes, but reads no socket.
The variants alternated every 4 s within each run, on 8 cores at 10,000/s. Checkout p50 in ms; the servers' cores.

| Setup | No wake-up | On the controllers | **On all nodes** | Controllers limited to 1 ms instead |
|---|---|---|---|---|
| 15 brokers | 39.6 | 31.1 | | 36.0 |
| the same on a contended host | 157; 5.21 | 140; 5.30 | 124; 5.34 | |
| 3 brokers with two loops each | 73.3; 4.58 | 60.7; 4.68 | 55.8; 4.69 | |

A lower limit for the controllers mostly lengthens the brokers' intervals. On separate machines, with intervals of 1 and 2 ms, the wake-up
saved only 0.4 of 28.4 ms. It cost the brokers 5% more CPU and 6% more packets, because responses no longer left with the appends.
So only a wait above 2.5 ms is interrupted.
