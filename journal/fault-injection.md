# Fault injection on real processes

The fault profiles must run at 40,000 transactions per second on 65 nodes, on one machine or many,
and the kernel has no `netem`.

| Question | Choice | Alternatives |
|---|---|---|
| Where is delay added? | A handler at the head of each socket's pipeline on the node. It holds whole flushes, and one 2 ms timer per event loop releases them. | A proxy doubles the system calls, which are the main cost. Wrapping `Connection` misses Kafka clients and needs work per message. |
| How is a remote node killed, paused and restarted? | It starts a child shell that signals it, and later runs the same command line. | A supervisor JVM per node costs memory. A shell loop hides the node's pid, and needs setup on each machine. |
| How are unsynced writes lost? | An undo log of what each write replaced, trimmed by fsync and applied before SIGKILL. | `kill -9` alone leaves the page cache intact, so it tests nothing about fsync. |
| How is a response dropped? | Together with its connection. | Dropping one frame of a stream that continues is something that TCP never does. |
| When do the checker's time limits pause? | Only while the outages of single nodes overlap in a majority of some group. | A disruption per fault would pause them for most of a `failures` run. |

## First results

3 controllers, 6 brokers, 2,000 partitions, 100 producers and 5,000 checkouts per second. These are
single runs of 30 to 50 s on 32 cores that other jobs kept at a load average of 25 to 85, where the
median checkout without faults took 40 to 100 ms. Every history check passed.

| Workload | Result |
|---|---|
| `storm` | no election; p50 370 ms, p99 548 ms |
| `elections` | 90 elections; p99 712 ms; no `UNKNOWN` |
| `failures` | p99 1.69 s, p99.9 2.25 s; no `UNKNOWN` |
| `leader-failure` | longest checkout 1.2 s and 1.4 s after a kill, 1.9 s and 1.7 s after a pause: all above the targets |
| `leader-failure` again, after 25 s of warm-up instead of 12 s, with a median of 19 ms | 0.20 s and 0.46 s after a kill, 1.09 s and 1.03 s after a pause |
| `handover` | 14,820 pending commits; new leaders 0.29 s and the last answer 1.08 s after its end |
| `hanging` | readers released after 0.25 s (killed), 2.04 s (paused), 0.27 s (replaced) and 9.94 s (alive, with a 10 s timeout) |
| `quorum-loss` | first refusal after 2.24 s, last admitted commit after 2.51 s, longest refusal 1.03 ms; 7,287 pending calls returned within 165 ms of a majority serving |

In the first `leader-failure` run, the logs show new leaders 0.23 s and 0.40 s after the kill requests, and 0.84 to
1.05 s after the pause requests.
