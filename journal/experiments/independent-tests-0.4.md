# Independent tests of 0.4 on real processes

A tester who wrote none of the product code ran these checks while elections, takeovers, the write path and the wire were being rebuilt.
No check found a lost record, a wrong answer or a stopped node on real processes. One found a rolling upgrade that could not finish, and two runs missed a time limit.

All nodes and clients of a run shared four cores on JDK 17, often beside a build. So the runs are evidence about answers, and say little about speed.

## Histories under faults

The recorder uses only the public clients, and its checker shares no code with `bench` or `independent-check`. Neither is in this repository.
Each run has five controllers and six brokers with 384 MiB of heap, only the C1 compiler and no warm-up, in a network namespace. Three processes write through
the native client, HTTP, `VerdictKafkaProducer` and stock producers, and four groups copy a topic in transactions. Resolutions, fencing and aborts race the commits.

The checker compares every answer and every reader with the final log. It checks atomicity, one commit per key, positions, order, fencing, group offsets and the time limits,
and `verdict audit` follows. These checks were added, and each reported a deliberately corrupted history:

- A `verdict-jdbc` row exists in PostgreSQL exactly if its records are visible.
- `AtMostOnceConsumer` charges no record twice, and charges or reconciles each record below its group's offset.
- A cluster that is restored from MinIO has whole transactions at their original offsets, omits no earlier commit, and contradicts no answer. The archiver and MinIO are killed during the load.

A *single* fault kills, stops, pauses or isolates one node. *Mixed* faults also hit majorities and all nodes, lose unsynced writes, cut links one way, and move or wipe replicas.
The *storm* adds 300 ms fsync stalls, 50 ms of jitter and clock skew, and deposes every leader each 3 s. A *flood* offers up to 7,500 further commits per second for a few seconds.

| Commit | Faults and features | Records | Violations |
|---|---|---|---|
| a0e45a42 | Single, database crashes, quotas, preferred racks, a restore | 61,764 | None |
| 2ae39ec7 | Single, the storm | 72,506 | None |
| 2ae39ec7 | Single, floods, nine brokers so that attempts are withdrawn | 307,095 | None |
| 2ae39ec7 | An upgrade from 0.3.0, ended early and not checked | | **Health did not return** |
| 59604ff9 | Mixed, preferred racks, a restore | 130,475 | None |
| 59604ff9 | Kills and power losses, floods | 205,383 | **4,140 late resolutions, 12 slow HTTP refusals** |
| 59604ff9 | Single, full `max.connections`, floods of records up to 20 kB, heaps of 128 MiB | 178,026 | None |
| 59604ff9 | Single, then a planned promotion of a standby under load | 89,743 | None |
| 03f5ddda | An upgrade from 0.3.0 with old and new clients, single, a restore | 185,990 | None |
| b1abf39e | Single, floods, database crashes, changing quotas for native producers | 128,217 | None |
| d4d78d27 | An upgrade from 0.3.0 with old and new clients, single, a restore | 205,173 | None |
| d4d78d27 | Mixed, the storm, preferred racks | 66,992 | **611 late resolutions** |
| d4d78d27 | Single, a wiped broker, floods, nine brokers | 375,779 | None |
| 48d37add | Single, pauses and cut links of several nodes or a rack, preferred racks | 131,813 | None |

## Findings

| Finding | Cause | State |
|---|---|---|
| `verdict health --wait 90` failed after five of eight node upgrades. Healthy controllers were demoted with round trips of up to 23 s | A response of 0.3 names no heartbeat. After one overlap, `LinkProbe` fell behind by each round's lateness. The simulator's rounds are exact, so it hid this | Fixed by 7f1cd63e. Both later upgrades passed |
| A node without an earlier HTTP commit held each one for 2 s without a quorum, as in 0.3.0 | It waited for its producer to open | Fixed by b3f0f28e. The first refusal of a new JVM took 1.4 s, and later ones under 0.1 s |
| A librdkafka member's delayed commit undid its transaction's offset | [The argument that it cannot be fixed](../decisions/offset-commits.md#an-independent-attempt-to-refute-this) failed in part | Fixed by 3a9b0476 for a member that has reconnected |
| After every node restarted at once, resolutions took up to 16.1 s from when a majority listened. In the storm, 27 took up to 11.6 s from when it served | Eleven cold JVMs shared four cores, and the storm deposed the leaders of a bare majority three times meanwhile. This is inferred from the logs, and was not compared with 0.3.0 | Open, as the known issue of `SlowRecoveryTest.resolvesInTimeAfterALongStartup` |
| Seed 730004852 of 59604ff9 did not resolve 2,475 attempts within 10 s | Its plan limits the only shard to 32 pending requests instead of 200,000, which allows about 370 answers per second. Requests for the key coverage took 30% of them | Mitigated by 9ed4e3aa, which shares those requests |

That mitigation is weak. With only its change applied to 59604ff9, the seed's trace differs, and its resolutions take 9.95 s. Promise 2 exempts resolutions that exceed a shard's
capacity, but the simulator does not, so another seed with that limit can fail.

The other 7,799 seeds from 730000000 passed, on five commits from 6269608d to 03f5ddda. None ran on a later commit.

## Reproductions of earlier bugs

There are 110 scripts, each of which showed one bug or overload on 0.2.0 or 0.3.0. Most ran once on a0e45a42, three at a time and without the warm-up; the others ran on commits up to b1abf39e.
They did not run on the faulty releases under the same load, so a script with a narrow race may have missed its trigger.

| Scripts | Result |
|---|---|
| 96 | Pass unchanged. They include every script for a loss, a wrong answer or a crash that was open in 0.3.0 |
| `lost-offsets-partition-is-permanent`, `recover-commits-uncommitted-tail`, `recover-empties-moved-partition`, `recover-reuses-group-ids`, `recover-strands-single-replica`, `replaced-disks-undo-recovery` | Fail, because they use the deleted online recovery. They pass with the offline procedure and the same final checks. One acknowledges the loss, and one accepts an audit that lists lost outcomes |
| `late-node-erases-restored-cluster` | Fails, because it commits a key before the loss is acknowledged. It passes with that step |
| `deferred-copies-exhaust-disk-reserve` | Fails, because the waiting copies take the 300 MiB that it frees. It passes if it frees 600 MiB |
| `recover-after-upgrade-hides-loss`, `recover-halts-running-broker`, `restore-prevents-downgrade` | Cannot run, because they need cluster version 1 |
| `known-plain-rollback` | Fails, as [the fault model](../../docs/guarantees.md#fault-model) says |
| `cold-start-collapses` | **Fails.** Its first 15 s must commit half of the final rate. In one run each, 03f5ddda reached 0.00, or 0.05 without the warm-up, and 0.3.0 reached 0.09. They left 7,170, 3,833 and 34,729 admitted calls `UNKNOWN`. It is a known issue |
| `producer-epoch-wrap-disables-fencing` | Ended after 19 minutes, before the epoch wrapped. `KafkaEpochTest.fencesAfterTheEpochHasWrapped` has the case |

Nobody else has checked the eight adapted scripts.

## Changed tests

[Five earlier changes were repaired](../bugs/tests/changed-tests-0.4.md#repairs-by-a-second-reviewer). The deleted lines of the later test changes, up to d4d78d27, were read too:

- `OnlineBackupIT` restored one node from S3 and never started it. It now restores the whole cluster again, and compares its answers.
- `CompactedRecoveryTest` no longer requires the second full survivor of four to vote. That passed only by a race, and remains the expected failure of the case with five.
- Two new bounds of `BrokerFailoverTest` now end at the answer or the last stable offset, instead of the delivery. Both cases still assert the delivery.

## Not tested

- TLS, ACLs and full disks under these faults, and clients other than Java's. Only the reproductions cover them.
- Nodes with several event loops or C2-compiled code, more than nine brokers, and sustained rates above a few thousand commits per second.
- An unplanned promotion, an archiver that runs through an upgrade, the keys' cutover time, and any object store but MinIO.
- Which memory budget refused work. The run with small heaps shows only that no node exited and no answer was wrong.
