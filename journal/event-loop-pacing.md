# Event loop pacing

## Problem

With 65 nodes on one machine, loops that wake for every message spend their CPU on wake-ups and small writes. A model of the design without any logic had a p99 of 184 ms at 40,000 txn/s, and 36 ms when each loop ran at most once per 2 ms. A fixed interval, however, would add about 1 ms per hop to a lone producer.

## Decision

`LoopPacer` measures events per second over 50 ms. Below 4,000 the loop wakes for every event; from there the interval rises linearly to 2 ms at 10,000. It rises by at most a sixteenth per window and falls at once. Received messages count as events: counting only I/O events would let pacing lower its own input. The loop waits with `parkNanos`, outside `epoll_wait`, so `execute` from another thread makes no system call then.

The thresholds come from arithmetic, not from tuning on a cluster: a broker in the 60-broker setup sees about 13,000 events/s, and one serial producer causes about 1,500.

## Measurement

One loop echoes small messages, 15,000/s with Poisson arrivals over loopback, to an unpaced client. JDK 25, 2 s per run, on a machine busy with other work. The 8-connection rows alternated, three runs or more each; the others are single runs.

| Connections | Pacing | Server CPU per message | Round trip p50 | p99 |
|---|---|---|---|---|
| 8 | off | 18.8–22.4 µs | 0.12 ms | 1.0–1.5 ms |
| 8 | on | 8.1–9.7 µs | 1.3 ms | 2.6–3.2 ms |
| 600 | off | 27.5 µs | 0.17 ms | 2.2 ms |
| 600 | on | 19.6 µs | 1.6 ms | 2.7 ms |
| 7,500 | on | 25.1 µs | 1.7 ms | 2.7 ms |
| 8, at 1,000/s | on, inactive | 101 µs | 0.30 ms | 2.2 ms |

Pacing gains most between nodes, where messages share a connection. With many client connections each message still costs its own read and write.

## Not tried

- io_uring, which would batch those reads and writes into one system call.
- Pacing only when the machine's CPUs are busy. On a dedicated machine with idle cores, pacing costs 1.2 ms per hop and saves only CPU time.
