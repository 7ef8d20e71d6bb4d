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

## Held buffers exhausted the direct memory

**Problem.** With 128 MiB of direct memory, controllers that were cut off from their clients at 10,000/s halted with
`OutOfDirectMemoryError`. That repeated in one run of ee0c07c, and not in one run with only the changes below.

**Cause.** Every socket read fills a 32 KiB buffer. The injector held that buffer for a message of about 100 bytes, and
counted only those bytes, against 64 MiB for each connection. About 4,000 held messages fill 128 MiB. Reading the other
queues found the same mistake, of counting readable bytes instead of memory, twice in the product itself.

| Buffer | Retained per counted byte, at worst | Now |
|---|---|---|
| Injector, received | several hundred | trimmed; above 4 MiB per loop a channel stops reading, as at a full TCP window |
| Injector, sent | the sender's limits did not see it | counts as the channel's unsent bytes |
| Native frames that the socket did not take | about 20: a 2 KiB buffer for each flush | trimmed to at most 2 |
| A partial native or Kafka frame | one byte kept a buffer of megabytes | charged at half its capacity or more |

`FaultyChannelTest` and `NettyNetworkTest` check the first three by allocated memory, and the last only by its formula.
All clients share one budget. A connection between nodes has its own limit of 64 MiB, and their sum [got one later](../bugs/resources/unbounded-node-send-buffers.md).

## Degraded nodes and producers

- **Packet loss** cannot drop bytes above TCP, so it stalls the stream as a retransmission would. It is milder than real loss,
  which also closes the congestion window: on separate machines one broker's injected 5% gave a p99 of 168 ms, and real
  5% gave 268 and 737 ms.
- **Slow producers** get their own view of a shared event loop (`ImpairedLoop`). Every process derives the schedule from
  the workload's seed, so the leader knows the bystanders without a control message.
- **Bystanders** are fixed by the leaders at the onset. A producer whose gateway is the impaired broker still counts as one.
- **The load's retries** once took 13.5 cores for 285 million refused calls on the stand-in. A producer now retries at most 8 times
  as often as its checkouts arrive, or 500 times a second if that is more. Refusal counts before and after that are not comparable.
