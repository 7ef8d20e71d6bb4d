# Which faults of stock clients no broker can remove

Release 0.3.0 listed these cases as known issues. A second reader tried to refute each argument that they cannot be fixed, and ran each with the real client against
Kafka 4.4 and Verdict. Unless stated otherwise, there was one broker, behind a relay that held or dropped frames. The clients were librdkafka 2.14.1 and Java 4.4, and Verdict was 0.3.0,
or the later code for offset commits and listings. Those that stand are in the manual's [limits of stock clients](../../docs/kafka-compatibility.md#limits-of-stock-clients).

| Case | Verdict on the argument | Kafka | Verdict | Test of the limit or remedy |
|---|---|---|---|---|
| kafkajs drops a moved partition | Refuted: the broker chooses the metadata, and so the requests. [A proxy](kafkajs-proxy.md) fixes all but one race of calls with several topics | Lost 953 of 237,843 | Lost 0 of 2,010,945 | `KafkaProxyTest` |
| An abandoned deletion has a late close | Stands. librdkafka keeps its connection after a timeout, so no wait or probe proves a caller | Deleted the later offset, and with -1 the later record. An explicit offset kept it | The same | `delayedGroupDeletionWithALateCloseKeepsALaterOffsetOnlyForTheJavaClient` |
| A forgotten producer retries | Stands. Refusing an unknown producer's old timestamps would fail MirrorMaker's first batches, and the Java client resends under a new epoch | Wrote both batches twice, with `producer.id.expiration.ms=10000` | Only simulated, since the expiration is no setting | `retryIsWrittenTwiceOnlyAfterItsProducersExpirationEntryWasDeleted` |
| librdkafka resends under a new epoch | Stands. Refusing only a batch that equals the previous epoch's tail reports a stored record as failed, and causes the next epoch | Stored twice, and once with both settings | The same | `equalRecordUnderANewEpochIsWrittenAgain`, `librdkafkaStopsAfterARefusedRecordOnlyWithItsGaplessGuarantee` |
| A rejected send precedes a repeated commit | Stands. The client sends no EndTxn until that batch has a result, and [every result is wrong or fatal](../bugs/kafka-clients/rejected-send-fails-repeated-commit.md) | Committed; `InvalidProducerEpochException`, and the abort failed. Without the send, the repetition succeeded | The same, with `InvalidPidMappingException` | `RepeatedCommitIT` |
| The same, to a new partition | Stands. No request leaves the client | Committed; `TransactionAbortableException`, and the abort failed | The same | `abortFailsAfterAnAbortableBatchBehindACommitThatItsPartitionMissed`, for the case without a quorum |
| librdkafka aborts after a lost add request | Stands. Success would deny a commit whose response was lost | Fatal `INVALID_TXN_STATE` | The same | `abortAfterALostAddRequestIsFatalAndANewProducerContinues` |
| Group metadata is read after a rebalance | Stands. Fetches do not tell either, since librdkafka refetches in the background | Committed 0, 0, 1, 2; with the poll's metadata 0, 1, 2 | The same | `refusesInputFromBeforeAClassicRebalanceOnlyWithTheMetadataOfItsPoll` |
| An asynchronous commit without a membership is retried | Stands. Refusing every lower offset would forbid resets | The offset went from 3 to 2, and stayed 3 if the commit was synchronous | The same | `retriedCommitWithoutAMembershipKeepsALaterTransactionsOffsetOnlyIfSynchronous` |
| A slow listing omits a group | Stands for clients that concatenate the answers. Every broker could list every group, but those clients would then always get duplicates | In a rolling restart of three brokers, 19 of 1,035 listings omitted a group silently, and 32 had an error | 0 of 1,040, and 768 had an error | `slowLibrdkafkaListingOmitsAMovedGroupUntilItIsRepeated`, `javaListingOfAnyDurationIsComplete` |
| The retry of a deleted batch has no offset | Partly refuted: it is no client fault, but a [limit of the broker's memory](../bugs/kafka-clients/retry-after-deletion-duplicates.md). The answer is true | Reported both offsets after DeleteRecords | The same; the offset is missing only once the segment is deleted | `retryOfADeletedBatchSucceeds` |
| Flink is down beyond its timeout | Stands. The broker cannot know whether the checkpoint completed, and the job chose the timeout | The commit failed, and nothing was readable | The same | `StockTransactionTimeoutTest` |
| A topic of a pending checkpoint is deleted | Stands. The alternatives lose the other topics' records too, or forbid the deletion | Committed the other topic | An ordinary commit aborts, and a resumed one commits the other topic | `commitsAResumedTransactionWithoutItsDeletedTopic` |

The two Flink cases ran with a plain Java producer, not with Flink. A listing that takes over 10 s was not run on Kafka, since ordinary ones already omit groups there.

Not tried: librdkafka is reported to remove duplicate groups from 2.14.2 on, so those versions could get complete lists as the Java client does.
