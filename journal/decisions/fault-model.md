# Which cases after lost disks are outside the fault model

Thirteen known issues were said to be unfixable. A reviewer who wrote neither the code nor those arguments tried to refute each one.
The review read the tests and the bug files. It built and ran none of the fixes that it proposes.

A case belongs to the [fault model](../../docs/guarantees.md#fault-model) if the nodes cannot tell it from a legal execution that needs
another answer, or if the data no longer exists. A case that only lacks an implementation stays a bug.

## Arguments that stand

| Case | Attempted refutation | Why it fails |
|---|---|---|
| Every node is rolled back | A client or an external counter could be the witness | Running native clients already are. Without one, the disks and requests equal those of a restart. |
| A snapshot from the last second | Peers could store the position before the commit is answered | That works, but adds a sequential fsync to every commit, for a disk that loses fsynced writes. [A later fix](../bugs/recovery/unwitnessed-rollback.md) needs no fsync, and leaves only the case in which that peer is down. |
| A lost topic is created again | Every later topic could start after a gap | [That was built](../bugs/recovery/repeated-growth-reuses-offsets.md), and made sarama skip records. The new topic has a new id, as after a deletion. |
| Isolated brokers run through a restore | Brokers could need a lease | Every longer controller outage would stop all partitions, and the writes before the lease's expiry would still be lost. |

## Arguments that stand in part

| Case | Outside the fault model | Still a bug or a missing feature |
|---|---|---|
| A recovered partition lacks committed records | The records are gone. | The audit's report of success was a bug, and is fixed. Naming the affected transactions is possible within the shard's retention if `Commit` lists its partitions. |
| A transactional id is idle through a loss | Reopening it could fence a successor. | That does not require `OUTCOME_LOST`. If a transaction's only commit request was refused by the restored shard, it cannot have committed, and its producer could report `ABORTED`. |
| An uninspected broker returns | Diverged logs cannot be merged. | The test asks only that a separate topic serves the records. That needs an import under another group id, not a merge. |
| An outage ages keys | No monotonic clock spans a stop of all controllers. | A controller that runs through a lost quorum [could measure it](../bugs/transactions/outage-ages-keys.md). |

## Refuted arguments

- **Epochs after two restores** were said to need a shared archive. The wall clock already orders restores. They fail only because
  [fixed skips](../bugs/recovery/second-restore-lowers-leader-epochs.md) of 100,000 and 10,000 put the epochs ahead of that clock, and the larger skip
  also signals an offset gap. With an explicit signal, an epoch that is already based on the clock could rise just to the clock.
  This assumes fewer than one election per second on average.
- **The lag of an idle Kafka Streams changelog** was said to conflict with the recreated topic. It occurs in surviving topics, and the other case in
  new ones, so the conflict only rules out a gap in every new topic. The gap does protect against [outdated local state](../bugs/recovery/restore-keeps-streams-state.md),
  which the runbook also deletes. Logging the gap only with the first write has not been evaluated, so impossibility is not shown.
- **An overwritten value of a compacted key** was said to be unavoidable without an archive. The survivor had stored the later value, and discarded it itself.
  [Keeping its former log until it has caught up](../bugs/recovery/catch-up-recovery-serves-overwritten-values.md) would preserve it.
- **Two old copies** were said to be undecidable. The evidence is symmetric, but nothing forces a decision: while one of two controllers is a copy and the third
  is down, no valid majority exists, so both could wait for the third. One [lost majority at a simultaneous start](../bugs/recovery/old-copy-discards-a-current-disk.md) is also unexplained.

## Excluded controllers return

This case was reviewed later, by the author of [its partial fix](../bugs/recovery/excluded-majority-answers-clients.md).

Take two executions. In the first, all nodes stop, and a controller majority starts again while every other node stays down. In the second, an operator meanwhile
recovers the other nodes without that majority's disks, and the recovered nodes are unreachable. The majority has the same disks and receives the same messages in both,
if its client is new and asks with a bare key or an older handle. Promise 2 requires an answer in the first execution, so it is given in the second too.

| Attempted refutation | Why it fails |
|---|---|
| Starting controllers wait for a broker or for every controller | That breaks promise 2 after each power failure, and excluded brokers can return too. |
| The recovery writes to the excluded disks | It runs because they are absent. |
| The recovered cluster takes a new cluster id | Old handles would stop working, and a new client accepts any id. |
| A lease from an external service | That service would become part of every quorum. |

A client or a handle that has seen the later generation does distinguish the executions, and both are now refused.

An independent reviewer repeated these attempts and added three, on paper. The argument stands.

| Attempted refutation | Why it fails |
|---|---|
| Refuse a key whose creation time follows the old generation's last log entry | After an ordinary restart every new key has such a time, and promise 2 requires its answer. |
| Refuse only the closure or commit of a new key until a broker has connected | The resolution of an unstored key is a closure, which promise 2 requires with every broker down. |
| A client property that names the lowest acceptable generation | This does distinguish the executions, but only if the operator sets it on every client after each recovery. It would be a remedy for disks that nobody can reach to erase, not a fix. |

## Tests of the remedies

| Case | Test |
|---|---|
| Every node is rolled back | `BackupIT.restoredClusterKeepsTheBackupAndReportsTheLoss` restores a backup instead. [A later review](../experiments/review-of-unfixable-issues.md) confirmed this case and that of the isolated brokers, and added tests. |
| A snapshot from the last second | `NodeIdentityTest.raceControllerWithoutItsDataFormsNoMajorityWithALaggingOne` starts the node empty, but with an earlier commit. |
| A recovered partition lacks committed records | `RecoveryIT.auditReportsACommitWhoseRecordsARecoveryLost` tests both reports. No test covers the reconciliation. |
| A lost topic is created again | No test covers the remedy. |
| A transactional id runs through a loss | `LossDeclarationTest.latestTransactionIsLostUntilItsIdOpensAgain` opens the id again, but does not commit with the new producer. |
| An uninspected broker returns | `MetadataRecoveryTest.keepsUnknownBrokersReplicaDespiteAnOutdatedSurvivor` inspects it. |
| Excluded controllers return | `ExcludedMajorityTest` tests the refusals, and `RecoveryProcedureTest.excludedControllersHaltWithoutErasingAnything` tests that they halt once they reach a recovered node. |
| An outage ages keys | `KeyAbsenceValidatorTest.keyThatAPowerFailureHasAgedCommitsAfterTheLossIsAcknowledged`. |
| Isolated brokers run through a restore | `BackupIT.restoredClusterKeepsTheBackupAndReportsTheLoss` stops every node first. `ConflictingHistoryTest.runningBrokersThatMissedTheRestoreHalt` tests that such brokers halt. |
