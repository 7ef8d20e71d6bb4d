# Changed tests of 0.5

This independent review reads every change of an existing test or script from 8178240d to aa629d99. No passing test became an expected failure, and no seed changed.

## Weaker, and repaired

| Test | Change | Repair |
|---|---|---|
| `ListenerSendInterceptorTest` | A new case made the template a bean in all cases, so none covered a template that is no bean. | Only the new case registers it. |
| `VerdictKafkaProducerTest.writesALargeTransaction*` | `close` moved to another thread, because it now waits. Its exception or hang went unnoticed. | The test awaits its result. |
| `VerdictKafkaProducerTest.closeWaitsForTheWritesOfALargeCommit` | It also accepted a `close` that had returned. | The closing thread must be alive. |
| `EmptyBrokerListTest.disconnectsLibrdkafkaThatStopsRequestingACoordinator` | It expected the close while all brokers were down, which does not help the client. The new form accepted a close at any time. | The connection must stay open until the brokers return. |

## Weaker on purpose

- **`ClusterSurveyTest.clusterWithoutABrokerIsNotHealthy`** passed, and its two successors require less. Controllers without a broker are healthy again, unless one has the broker role or the caller names more nodes.
  The script `health-passes-without-a-broker` got another bootstrap server for that reason. So its original trigger, a caller that names only the controllers, prints "Healthy." again.
  That [restores a documented use of 0.4.0](../cluster/health-passes-without-a-broker.md), and `HttpIT` tests that use again.
- **Eight expected failures became tests of a limit and its remedy.** They are in `PartitionOwnershipTest`, `KafkaProxyTest`, `AtMostOnceConsumerTest`, `ClientWitnessTest`, `ConflictingHistoryTest`, `StarvedProducerTest`, `ClientCommandsIT` and `NativeTransactionTimeoutTest`.
  Each keeps its fault, and asserts the unchanged behavior. These are withdrawn goals, not fixes. This review did not check the arguments for them.
- **`ProducerLivenessTest`'s two slow uplinks** moved to a model that reports progress, with the same sizes and limits. That model is not easier: both tests fail on it if `TransferProgress` is dropped.
  Both also still fail on the former model, which stands for nodes of 0.4. So the bug remains beside such nodes, as the changelog says, and no test shows that.

## As strict

- **`CompactionTest.fullFollowerDeletesNoWriteAboveAChunkThatItKeeps`** asserted a rule, whose purpose was that a recovery serves no overwritten value. The follower now deletes those writes, and that is safe.
  The rule ignores only chunks that end at or below the leader's start offset. Only a leader that has applied every committed entry reports that offset, and the checkpoint that deletes the segments stores it.
  `CompactedRecoveryTest.servesNoOverwrittenValueFromAChunkThatAFullFollowerHasKept` asserts the purpose after a power loss. With the new planted bug `full-follower-forgets-start-offset`, it reads the old chunk and fails.
- **`ManyBlockersTest.rateLimitOnDeferralsAbortsNoTransaction`** no longer reaches the limit. `rateLimitExcludesCommittingTransactionsWithoutAbortingThem` has the same load and assertion, and also proves that it reaches the limit. It sets `hasVoted` directly.
- **`TransactionTest.undelayedTransactionBehindAnExpiredWriteCommits`** requires the delayed transaction to commit, where it required an abort. It also requires each value once and in order. `ExpiredSequenceTest` catches the planted duplicate.
- **`VerdictAutoConfigurationTest`** is new, and was rewritten once. It now reads the settings that a consumer gets, with the same expected values.
- **`RecentRollbackTest`** keeps its outage of 5 s. The fix waits for 6 s, so two new expected failures show the cases beyond it.
- **`ShardFailoverTest`** lost a setup that opened connections, and **`PipelinedCommitTest`** gained assertions, so both are stricter.
- **`MessageGuardTest`** lists the new `TransferProgress`, which a node sends to clients.
- The other changes add cases, remove `@ExpectedToFail` with the same or stricter assertions, move helpers, or follow a signature.

## The script `deferred-copies-exhaust-disk-reserve`

The tester's script expects a commit after it has deleted 300 MiB. But 401 + 300 - 448 MiB of copies is below the reserve of 371 MiB, where the manual requires a refusal.
Only a broker that [stores those records only once](../storage/deferred-copies-exhaust-disk-reserve.md) could pass, which no promise requires. In this review it ended with 282 MiB free and a refused commit.

The replacement keeps the trigger, the time limits and the delivery after the first deletion. It expects the commit after a second deletion, and passed with 586 MiB free.
That is as strict as the promise allows. This review did not run it on a faulty release.

## A setup that depended on the seed

`SequenceBudgetTest.fullBudgetStopsOnlyTheNewPartitionAndLetsItsRetryCommitOnce` waited 200 ms for the budget to fill, but an idle partition's follower applies a write up to 400 ms after its commit.
It now waits until every replica has the sequence state, with the same assertions. It failed with 5 of the seeds 1 to 40, and now fails with none.
