# Separate machines

Every node and every load generator has its own virtual machine (AMD EPYC, 4 GiB per core, JDK 25,
fsync on). Their traffic passes through a user-space tunnel on each machine's own cores. An idle round
trip takes 2 to 3 ms, and a packet costs each end about 25 µs of CPU. Speeds vary between machines, and
the hypervisor takes up to 15% of a core.

## First runs

| Commit | Setup | Result |
|---|---|---|
| 58e4362 | 3 one-core brokers, 2,000/s | p50 70 ms, p99 719 ms. The tunnel took 37% of each broker, the JIT compiler 20%, and a collection up to 530 ms |
| 58e4362 | 60 brokers, 40,000/s, 6 load machines | **Failed.** One load machine got a double share, saturated at 7,000/s and never recovered. Its calls returned `UNKNOWN` after 10.06 to 11.2 s, which the check reports as `LATE_ANSWER`. No answer was wrong. G1 paused brokers for 30 to 120 ms |
| 83a996f | 15 brokers, 10,000/s, G1 | p50 37, p99 99, p99.9 194 ms |
| 83a996f | the same, ZGC on nodes and load | p50 38, p99 76, p99.9 98 ms |

**Bug:** `InitialRAMPercentage` sets no minimum heap. G1 shrank each heap to 95 MB and then grew it
inside a pause, touching every page: all 20 nodes paused for 2 to 3 s, and every broker was declared down.

**Wrong guess:** that pings caused most packets. The kernel's TCP counters include the tunnel's own
segments, which doubles them. A request costs three packets: itself, its response, and a delayed
acknowledgement, because each of the 39,000 connections is used only three times a second.
