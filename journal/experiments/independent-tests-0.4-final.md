# Final independent tests of 0.4

A model that wrote none of the product code ran these checks, after [the earlier ones](independent-tests-0.4.md). The frozen product code is that of 459ecf7a.
They found one wrong answer for a group's offset, one loss with kafkajs after an upgrade, and two missed time limits in the simulator. No transaction was lost, and no outcome changed.

All runs shared one 32-vCPU machine with other work, and a cluster with its clients had 5 to 8 cores. Nodes ran without the warm-up, except where this page says otherwise.

## Simulator

Of 16,000 seeds from 940000000 at 459ecf7a, 3 failed. Another 1,000 from 941000000 passed with the fix of 7647493a. There was no time for the planned 20,000.

| Seed | Failure | Cause | State |
|---|---|---|---|
| 940007708 | **A confirmed group offset went from 16 back to 15** | A delayed commit was not checked for changes after its wait of 500 ms | [Fixed](../bugs/kafka-clients/waiting-commit-lowers-offset.md) by 7647493a, after the other checks of this page |
| 940003653 | A commit ended as `UNKNOWN` with `NO_QUORUM`, although every quorum was intact | A metadata leader that received nothing marked two healthy brokers as down, and its successor committed that. That the client's metadata then caused the refusal is inferred | Open; `IsolatedMetadataLeaderTest` |
| 940013563 | A Kafka consumer got a commit over 10 s late | One of a broker's two event loops stalled, and its partitions moved. That broker kept answering the consumer's fetches without an error, so the consumer asked for no metadata. Why it did so was not examined | Open, without a test |

## Planted bugs

All 139 were caught at 99a55921, and each failing seed or test passes without its patch. Every patch applied. The highest first failing seed was 145.
No seed caught `isolated-leader-keeps-its-consumers` in 20 minutes on one thread, so it now names `KafkaRedirectionTest`.
Two patches first seemed to survive, because `DeferralTest` exhausted a heap of 2 GB. Both were caught with a larger heap.

## Histories under faults

The recorder and checker are those of the earlier tests' starting point, with 5 controllers and 6 brokers on JDK 25. They are not in this repository. These parts are new:

- TLS with SCRAM and ACLs, including a user that may not write one topic, and one whose permissions change every few seconds;
- file systems that really fill, on tmpfs;
- librdkafka's transactions, copies and reads, in every run but one, and an idempotent kafkajs producer, in the runs without TLS;
- an archiver that is killed repeatedly, and a restore whose records and answers are compared with the original cluster's;
- a recovery after a majority's disks are lost under load, whose audit is compared with the clients' records.

The new checks were not tried on corrupted histories.

| Commit | Faults and features | Records | Violations |
|---|---|---|---|
| 99a55921 | A trial of the recorder at idle priority on a saturated machine | 10,343 | Late resolutions and deliveries; the restore step was wrong |
| dae2772b | TLS, full disks, floods, single faults, 2 event loops, a restore | 104,014 | **56 resolutions of up to 34 s.** The soak on other cores stalled in the same minute, so the machine is the likely cause |
| dae2772b | An upgrade from 0.3.0 with old and new clients and an archiver, single faults, a restore | 308,668 | **kafkajs lost 1 record and duplicated 4.** Its calls had several partitions, against the upgrade instructions |
| dae2772b | Mixed faults, full disks, 3 event loops | 168,084 | **323 resolutions of up to 18 s,** while a build used 30 cores |
| dae2772b | An upgrade, with one partition per kafkajs call until the version rose; no librdkafka | 53,889 | 190 refusals with `NO_QUORUM`, during that build |
| dae2772b | Three recoveries: twice of partitions, and once of partitions and controllers | 105,468 | None; see below |
| 459ecf7a | An upgrade from 0.3.0 with old and new clients and an archiver, single faults, a restore | 328,661 | None |
| 459ecf7a | The TLS run again, with the same seed | 134,003 | One `OutOfOrderSequenceException` for a Java idempotent producer, at its delivery timeout on full disks, after earlier batches had expired. The longest resolution took 6.3 s |
| 459ecf7a | The mixed run again, with the same seed | 340,027 | None |
| 459ecf7a | Mixed faults and the storm | 140,858 | **One duplicate of a Java idempotent producer,** 33 ms after its previous batch expired at a delivery timeout of 5 s. That is a [documented limit](../../docs/kafka-compatibility.md#limits-of-stock-clients) |

The kafkajs failures led to a script in which a producer keeps its leaders from before the version's rise. It lost 2 of 6 records although it followed the upgrade instructions, [which have changed](../decisions/kafkajs-proxy.md#the-rise-to-cluster-version-4).

After the recoveries, no aborted transaction was delivered and no answer changed. The audit named no complete transaction as lost. In the one run below its limit of 1,000 lines, it named every incomplete native commit.
The checker needed three corrections for these runs, because it first counted permitted losses, and ignored the audit's list of commits that were open at the recovery.
One run still reports 7 records at an earlier offset than `Committed` had reported. The recovery had probably lost their deferral.

## Soak

`scripts/run-soak 3+4` ran for an hour at dae2772b, on 5 cores, at 5,000 checkouts per second with 200 producers and 600 partitions. Nodes had heaps of 512 MiB, one event loop,
`key.store.memory.mib=64` and `state.log.retention.bytes=16777216`. The cores were 75% busy. **This is an eighth of the target's rate.**

**The history check failed,** with 2,236 answers later than 10 s, the latest after 10.5 s. It found nothing else in 18.3 million checkouts with 354 pauses and kills.
1,036,119 checkouts failed, all within the first 25 minutes: during the machine's stall above, and while the build used these cores. None failed in the last 36 minutes.

| Median of each ten minutes | 1 | 2 | 3 | 4 | 5 | 6 |
|---|---|---|---|---|---|---|
| A second's p50, ms | 328 | 3,588 | 571 | 336 | 330 | 334 |
| A second's p99, ms | 502 | 10,420 | 1,196 | 502 | 496 | 481 |
| Live heap of the controller that was never killed, MiB | 88 | 109 | 117 | 112 | 122 | 120 |
| Its resident memory, MiB | 724 | 738 | 760 | 774 | 786 | 797 |
| Its disk, MiB | 182 | 321 | 336 | 362 | 365 | 363 |
| Live heap of the busier such broker, MiB | 116 | 114 | 115 | 111 | 112 | 114 |
| Its resident memory, MiB | 714 | 718 | 722 | 733 | 733 | 733 |
| Its disk, MiB | 524 | 540 | 583 | 546 | 547 | 552 |

Latency, heaps, disks, descriptors and threads are flat. **The controller's resident memory still grew by 1.1 MiB a minute** at the end, for an unknown reason.

## Reproductions of earlier bugs

Of 110 scripts, 105 ran five at a time on 7 cores, and the five overload scripts ran alone. None ran on a faulty release under the same load, so a narrow race may have missed its trigger.

| Scripts | Result |
|---|---|
| 92 | Pass unchanged, including `producer-epoch-wrap-disables-fencing` |
| The 11 of the next table | Fail unchanged |
| `known-plain-rollback` | Fails, as [the fault model](../../docs/guarantees.md#fault-model) says |
| `many-producers-exhaust-heap` | No node exited, but **its history check failed,** with 1.5 million failed checkouts and readers that waited 140 s. It offers 12,000 checkouts per second, and shared its cores with four other scripts |
| `large-record-overload-exhausts-heap`, `large-record-overload-collapses`, `offline-partition-blocks-healthy-readers` | Pass, with the warm-up. Two earlier attempts of the last two failed in their setup, because concurrent scripts had been given one data directory |
| `cold-start-collapses` | **Fails,** with the warm-up: its first 15 s committed 1% of the final rate, and 6,470 calls ended as `UNKNOWN`. An earlier run had 0% and 7,501. It is a known issue |
| `checkout-overload` | **Unfinished:** a timeout of 7 minutes ended it. The cluster had recovered from the first five of its seven triggers, and its history was not checked |

These scripts use the deleted online recovery, cluster version 1, or a step that has changed. Their ports keep the final checks. All 11 pass, and nobody else has checked them.

| Script | Change of the port | Test in this repository |
|---|---|---|
| `lost-offsets-partition-is-permanent` | Offline recovery | `MetadataRecoveryTest.recreatesOnlyPartitionsWithoutSurvivor` |
| `recover-after-upgrade-hides-loss` | The same, at the rise from version 3 to 4 | `LossVersionTest` |
| `recover-halts-running-broker` | The same | `RecoveryProcedureTest.refusesAPlanAfterTheNodesRanAgain`; no broker runs during a recovery any more |
| `recover-commits-uncommitted-tail` | Offline recovery | `UnprovenTailTest.recoveryChangesNoAnswer` |
| `recover-empties-moved-partition` | Offline recovery | `MetadataRecoveryTest.keepsPartitionThatMovedInTheLostInterval` |
| `recover-reuses-group-ids` | The same; its audit may list lost outcomes | `MetadataRecoveryTest.keepsLostTopicApartFromNewTopics` |
| `recover-strands-single-replica` | Offline recovery | `MetadataRecoveryTest.appointsSingleReplicaAboveItsTerm` |
| `replaced-disks-undo-recovery` | The same, and it acknowledges the loss. The old disks halt, so its lookup gets no answer | `ConflictingHistoryTest.directoriesThatARecoveryReplacedFormNoMajority` |
| `late-node-erases-restored-cluster` | It acknowledges the loss | `ConflictingHistoryTest.nodeThatMissedTheRestoreIsRefused` |
| `restore-prevents-downgrade` | It downgrades to 0.3.0 | `RestoredDowngradeIT`, which is new |
| `deferred-copies-exhaust-disk-reserve` | It frees 600 MiB instead of 300, which is **weaker**; the original shows a known issue | `DeferralTest.committedRecordsAreDeliveredWithoutSpaceForTheirCopies`, expected to fail |

## Installation and earlier releases

- `bin/verdict demo` passed in a fresh clone of cd6bc161 on JDK 17 and 25, in 56 and 49 s with the build.
- The reproductions and the last four histories used the unpacked archive. The two Spring scripts used the starter from a private Maven repository.
- The data directories of 0.1.1, 0.2.0 and 0.3.0, and the offline backups of the last two, opened with the same records, keys, handle and group offset. Each had about 13,700 records.
- **`mvn verify` did not run on JDK 25.** Only about 200 group and offset tests, and the planted bugs' tests, ran on it.

## Changed tests

Five changes were read. Those of `recoversFromAStallNearItsCapacity`, `RecoveryIT` and `GroupCoordinatorTest` are at least as strict as before. Two benchmark scripts now ignore every exit of the node that they kill.
`keepsItsGoodputUnderOverloadWithLargeRecords` had lost every latency limit for the overload's first second. It now has one of 1,000 ms, which is weaker than the original; an expected failure keeps that.
