# Changed test expectations of 0.4

This independent review reads the test diff from 6a3aba5e to 98bad49f. It ran no test and repaired none.

## Weaker

| Test | Change | Repair |
|---|---|---|
| `PipelinedCommitTest.pipelinedCommitsSucceedWhileAnotherClientCommits` | Java may get 20 errors in 95 commits; it got none in the first 45. The changelog states this cost, but the test accepts any error code. | Require `COORDINATOR_LOAD_IN_PROGRESS`. |
| `StockTransactionTimeoutTest.includesPauses*` | They no longer run at cluster version 2. The shard enforces the timeout too, so they do not isolate `TimeoutSuspender`. | Test that class directly. |
| `GatewayChangeTest.resumedGateway*` | Only the deleted version 2 case isolated `Gateway.closeAfterPause`. | Test that method, or delete it if commit deadlines suffice. |
| `MetadataRecoveryTest.deletedTopicWithAnUnlocatedPartitionStaysDeleted` | It is deleted, but `UnlocatedGroups` remains, and no test names it. | Test data of a 0.3 recovery with an unlocated partition. |
| `RegisteredTransactionTest.abortFailsAfterAnAbortableBatch*` | An expected failure became a test that requires the misleading `TRANSACTION_ABORTABLE`. It also checks that the abort then fails. | None, if the documented limit stands. |
| `OperationsIT.auditReportsACommitWhoseRecordsARecoveryLost` | Its replacement in `RecoveryIT` requires only "not verified". The audit still cannot name the commit. | Restore the expected failure if that remains a goal. |
| `ReleasedDataIT`, `ReleasedVersion2Data` | `readToOffset` drops the end offset check for every archive, although only a loss adds a gap. The next commit's offset is still checked, but only for the phase topics. | Keep the check for archives without a loss. |
| `produce.scenario` | The empty request is no longer compared below version 9, where the answer now differs from Kafka's. | Declare the difference instead of skipping it. |
| `consumer-group.scenario` | Six steps accept any epoch. Different epochs are required, but their values are now unchecked there. | Assert the values. |
| `CompactedRecoveryTest.needsAnAbsentSurvivorBesideAFullOne` | It no longer waits for the full replica to vote, which now needs free space. | Let that replica vote, or keep a known issue. |
| `NettyNetworkTest.keepsAnEighthOfTheDescriptorsFree` | Its successor expects no refusal before the handshake. `ConnectionFloodTest` is meant to bound those sockets. | Check that bound. |

In addition, 31 of the 48 `@ExpectedToFail` tests have no `withExceptions`, so they accept any exception.
`ArchitectureTest` has two new expected failures: `partition` and `raft` still have cycles. Its earlier rules are as strict.

## Required, and as strict

- **`txn latest`.** `KafkaClientsIT`, `LossDeclarationTest` and `LatestTransactionTest` require `UNKNOWN` or `EXPIRED` where a commit is possible. An unused id is still not found. Finding the commit after a restart is no longer a goal.
- **HTTP and Kafka requests.** `HttpIT` requires the search to answer only for the entered key, and 414 for a long request line. `KafkaProtocolIT` follows ApiVersions 5.
- **Seeds.** `ClusterSimulationTest` runs the same 100 seeds on more threads. `RandomLossTest` also checks deliveries.
- **kafkajs.** `ExternalClientsIT` requires every record, where it accepted a rejection.
- **Groups.** `TransactionalOffsetTest` follows the new join epochs, and two of its expected failures are now ordinary tests.
- **Retriable writes.** `FullDiskTest`, `TransactionV1Test` and `commitsAfterADelayedCopyOfABatchWasRefused` require exact retriable errors.
- **Log start offset.** `CorruptPrefixTest` and `RetentionTest` follow the logged start offset.
- **Offline recovery.** A plan refuses an absent node instead of waiting, and a replaced directory halts instead of being archived. The record counts remain, and `UnprovenTailTest` is stricter.
- **Budgets.** `ProducerFencingTest` keeps its ratio to the limit. `ProducerRegistryTest` and `BlockingTimeoutTest` assert more.
- **Versions 1 and 2.** The other deleted cases of those versions test deleted code.

## Promises that were withdrawn on purpose

- `PipelinedCommitTest` lost its cases of retry matching. The changelog states the withdrawn protection.
- Expected failures became tests of a stock client's limit or remedy in `DelayedRequestTest`, `IdempotentSequenceTest`, `TransactionV1Test`, `PartitionOwnershipTest`, `GroupListingTest`, `CoordinatorChangeTest` and `RepeatedCommitIT`. This review did not check [the arguments for those limits](../../decisions/stock-client-limits.md).

## Not reviewed in full

Only the names of the old and new `ListenerErrorHandlerTest` cases and of the old `PipelinedCommitTest` cases were read.
Deleted test files, the bodies of their replacements, `formats.txt`, the kafkajs script and the tests of `bench` were not read.

## Planted bugs

All 105 patches apply, and every `Test:` class exists. They were not compiled or run.

After this review, two cases of `CompactedRecoveryTest` changed, which nobody else has checked. The setup of the partial copy now has an election, so that the follower misses an entry.
The case with two full survivors of five became an expected failure, beside a passing test in which space returns.

## Repairs by a second reviewer

Each test was compared with its form in release 0.3.0, and was run after its repair.

| Test | Repair |
|---|---|
| `produce.scenario` | The empty request is compared in versions 3 to 8 again. Its disconnection, which exists for kafkajs, is a declared difference. |
| `consumer-group.scenario` | The six steps name the exact epochs: each is Kafka's plus one. |
| The audit case of `OperationsIT` | `RecoveryIT` has it again, as an expected failure that only its last assertion satisfies. |
| `GatewayChangeTest.resumedGateway*` | It also pauses for 10 s, which the shard's deadline permits. With `closeAfterPause` disabled, that case commits and fails, while the 30 s case passes. So the method is still needed. |
| `CompactedRecoveryTest.restoresTheVoteOfASecondFullSurvivor` | Any failed assertion of its setup counted as the expected failure. Now only the last wait does, and that is the one that fails. |
