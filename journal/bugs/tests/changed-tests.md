# Tests that were changed after they failed

A reviewer who wrote none of these changes restored each for 0.3.0, or compared it with its promise. [Earlier reviews](../../decisions/independent-check.md#review-of-changed-tests) cover other changes, and
the simulator's queue limit has [its own account](../resources/resolution-burst.md). With the restored checks, seeds 1 to 100 and 201 to 500 passed, which is too few to meet the rare failures below.

Of the seven groups of changes that the review of 0.2.0 listed, three are restored or confirmed, three are restored in part, and one is kept:

| Group | State |
|---|---|
| `bench` times an answer earlier | [Kept](#kept), as strict. Saturated runs [still have late answers](../resources/late-answers-without-cpu.md) |
| The simulator's queue limit | Restored |
| Discarded backups | [Restored in part](#restored-in-part) |
| Lenient independent runs | Restored, and repeated under a light load |
| Sessions, new consumers, pauses and Kafka clients' timeouts | Pauses are restored, new consumers and timeouts in part. The sessions of 8 s are [kept](#kept) |
| Checks relaxed after failing seeds | Convergence and OffsetFetch are restored, large values and the V1 outcome in part. The rest is kept |
| Fixes that were not confirmed | The planted bug is caught. The seeds are [confirmed](#confirmed-later) |

## Restored

| Change | Now |
|---|---|
| Any pause of a producer excused any delay of its commit call, or a missing answer | A pause extends the 10 s by its own duration, and only a kill excuses a missing answer. Two new cases of `HistoryCheckerTest` failed before |
| The independent check allowed admissions for 3 s after a quorum's loss | It allows the documented 2.4 s. `CorruptedHistoryTest` has an admission after 2.5 s |
| Independent runs counted a resolution's 10 s from the cluster's health, and two checked under 40 refusals | Repeated below. The time counts from when a controller majority accepts connections; `CorruptedHistoryTest` shows that unhealthy partitions excuse nothing |
| A simulated OffsetFetch named its partition (e5c048a) | It asks for all again. The failure was [the server's](../groups/offset-listing-omits-pending-offset.md), and is fixed |
| Compacted partitions did not need equal applied indexes (e5c048a) | They do. Seed 40045705, one in 100,000, still fails at e111bc6, but its compaction is not endless. One pass per partition rewrites 700 to 800 KB in the seed's chunks of 1 KiB, one per commit of about 50 ms. With a longer limit in a private build, the replicas converged after 31.3 s and the seed passed. No promise limits a pass. The check keeps its 25 s, so such a seed can fail again |
| The planted bug `old-metadata-deletes-a-voter` was left uncaught | Its patch names a scripted test, which was seen to fail with it |

## Restored in part

| Change | Now | What remains excluded |
|---|---|---|
| Backups were discarded once their witnesses were damaged (seed 6428) | Such a copy is restored too | A second copy after an undetected one. That is an [open bug](../recovery/old-copy-discards-a-current-disk.md), with a test that is expected to fail |
| A new consumer had 10 s per advance, not for its backlog | It has 10 s for the backlog in six of the eight kinds of failure | Slow nodes. Each fetch from one is delayed, so no fixed time covers every backlog, and none is promised |
| Compaction lost its values of 40 KB | 2% of the values have that size | Seeds with a catch-up rate of 512 KiB/s, where the throttle decided the result. The default is 64 MiB/s |
| A V1 outcome could be unknown after any reconnection, not only after a repeated EndTxn (8300e9c) | It needs a new connection. `INVALID_TXN_STATE` also needs a repeated EndTxn, or a transaction without writes | That [open bug](../kafka-clients/librdkafka-unknown-outcome.md), and `PRODUCER_FENCED` for a first EndTxn on a new connection, which occurred 6 times in 150 seeds. A closed epoch does not record whether another transaction had begun, so the request may repeat the last commit |
| Simulated Kafka clients time out after at most 4 s | A scripted test has the default of 30 s, and is [expected to fail](../kafka-clients/consumer-waits-for-paused-broker.md) | The seeds keep the short timeouts, which also cause their abandoned and repeated requests |

## Tightened

| Change | Now |
|---|---|
| `DeferralTest.copiesTakeABoundedPartOfTheDiskReserveAndResumeWhenSpaceReturns` accepted 1 to 21 copies with 40 MiB free, instead of 30 to 35 with 300 MiB (845f518) | It requires 5 to 7 with 40 MiB, and 30 to 35 with 220 MiB. Every replica must store each copy, and keep about three quarters of its free space. Both cases failed before [the fix](../storage/deferred-copies-exhaust-catch-up-reserve.md), whose author wrote them. With 300 MiB, another test requires all 60 copies, because stopping there [was a bug](../storage/deferred-commit-deadlocks-full-disk.md) |
| `GroupCoordinatorTest.keepsIdleOffsetsForTheRetentionAfterTheirSubscriberLeft` waited 4 minutes for the expiry, instead of 90 s (e389de9) | It waits 30 s, or 110 s after a failover. The expiry takes about 20 s and 100 s: the leadership returns after 40 s, and the clock resumes at the last commit again. A failover may delay the expiry, so 90 s was too short, but 4 minutes were not justified |

## Kept

| Change | Why |
|---|---|
| `bench` times an answer when its future completes (c5226d1) | As strict: that is when the call returns. The removed time was the load generator's own queue. The client's queues still count, and the independent check times whole calls. It still reports [late answers](../resources/late-answers-without-cpu.md) on a saturated machine |
| An outage ends when a majority listens, not at the restart command | As strict as the promise, which starts when a majority is reachable. The time from listening to serving counts |
| Simulated clients avoid the broker that has just failed (2e9c633) | The limits are the same. The earlier model could draw one stalled broker indefinitely, which no server can prevent |
| A stock transaction's `EXPIRED_COMMIT` counts from its first stored write | As strict as the promise: Kafka's begin sends nothing, so no transaction is open before. Native transactions still count from the begin |
| `workloads/rebalances` has sessions of 8 s | The workload is easier, and the checks are the same. A coordinator cannot tell a lost LeaveGroup from a slow member, so a session of 45 s asks for a stall above the check's 25 s. [Three runs](#sessions-of-45-s) confirm that |
| Two differential cases were dropped | Kafka gave no answer to compare. Verdict's are tested alone, in `KafkaSecurityIT` and `IdempotentSequenceTest.refusesNullRecords` |

### Sessions of 45 s

`workloads/rebalances` ran three times with the default sessions, at 50 checkouts/s for 3 to 4 minutes on a saturated machine. **Each failed its check**, with readers that waited for up to 103, 58 and 109 s.
In the last two, the groups were described every second. During each stall a consumer that had left and rejoined was listed twice, and its former member went within about 45 s. Another such member extended the stall. Those two runs lost nothing.
The first ended during a stall, so the check reported 2,385 transactions as lost for a group that was still waiting. Its data was not kept, so it was not shown that they were readable.
Removing a silent member before its session ends would break the timeout that the consumer asked for, so no change was tried, and the workload keeps its 8 s.

## Confirmed later

- Six seeds were replayed at fcfbb00, and each failed. Seeds 9172629 and 9061553 pass there with only 6384a91e's change of `GatewayPool`. The four admissions after 2.4 s
  (9032712, 9092106, 9133966, 9153858) pass with only its shorter lifetime of evidence. A change also alters a seed's later events, so `TransactionTest` scripts the causes, in
  `opensThroughAnotherBootstrapServerIfItsOnlyBrokerShowsNoQuorum` and `doesNotOpenOnEvidenceThatIsAboutToExpire`.
- The admission after 2,407 ms in a [run at fc3ab6c](../../experiments/fault-isolation-results.md) shows no violation. That figure counts from before `bench` sends its kill requests.
  The history check counts from the nodes' replies, and passed.
- The seeds still omit group membership, security, Netty and RocksDB.

## Changed with the fixes of release 0.3

An independent tester checked each.

| Change | Finding |
|---|---|
| `MemoryLogStore` accepts a repair in several batches | Contiguity, payloads and completion are still checked |
| `BlockingProducerTest` answers a resend of the commit whose callback blocks the loop | As strict. Its one answer was lost when the producer replaced its bootstrap connection |
| `RelayTest` waits out a broker's 2 s after registration before it pauses the broker | The bound of 600 ms is unchanged. A pause directly after a registration is not covered |
| `BackupIT` stops nodes with SIGTERM, and three tests acknowledge a loss | No assertion changed |
| `fencing.scenario` and `late-write.scenario` expect a late batch's refusal | Stricter |
| `ExternalClientsIT.kafkajsRejectsACallWhosePartitionMovesToABrokerThatHasAcknowledged` uses a plain producer instead of an idempotent one, and `kafkajsGetsNoRejectionOfAnIdempotentCall` accepts a resolved call with 2 of 4 records stored (ac7095a) | Weaker: the rejection was [withdrawn for idempotent producers](../kafka-clients/kafkajs-retry-drops-moved-partition.md), and no test showed their loss. `kafkajsDropsNothingOfAnIdempotentCall` now does, and is expected to fail |

Seed 80000676 failed at 79b4eaa because the simulator dropped a controller's key stores when its directory id was renewed, whereas a real node keeps `state/`.
The simulator now drops them only when the logs are set aside. No check changed.

## Three tests that depended on their seed

A change of [the producer's timers](../../decisions/producer-costs.md) shifted the simulator's random numbers. Each test keeps its assertions and its seed. The counts are failures in 20 seeds.

| Test | Before the timers; after; with the change | Cause | Change |
|---|---|---|---|
| `LostIntervalTest.coversTheCommitsBeforeARollbackThatIsReportedLate` | 5; 8; 0 | Only a new connection repeats the dropped report, and the client did not always open one | It resets the client's connections |
| `ShardFailoverTest.backlogOfAFailoverNeedsNoFurtherRoundTrip` | 9; 12; 0 | The answers waited for a handshake if the random gateway was on a loop without votes. That delay remains in the product | The controllers connect to all loops first |
| `SequenceBudgetTest.fullBudgetStopsOnlyTheNewPartitionAndLetsItsRetryCommitOnce` | 0; 4; 0 | The blocked write committed at once, apparently before a follower had applied the write that fills the budget | It waits 500 ms instead of 200 ms before that write |

`ShardReturnTest.controllerDoesNotKeepOverTwiceItsShare` failed at its precondition with the new credit rule. It also failed 2 of 24 seeds at c8978050, 0 at that rule's parent, and 3 after it.
The test simulates load by raising a message's cost to about 0.8 ms. Two resumed followers answer 600 queued appends one by one, which at that cost silenced the leader for half a second and moved one of its shards.
The pause now drops those appends. The assertions and the seed are unchanged, 60 of 60 seeds pass, and the test fails without `leadsOverTwiceItsShare`.
**Wrong guess:** that the test's regulator raised the cost during the pause; freezing it left 5 of 60 seeds failing. A follower could merge those answers, which was not tried.

The setup of the expected failure `CompactedRecoveryTest.restoresTheVoteOfASecondFullSurvivor` killed the second survivor before its promotion only by a race. After the speed work, 3 of 8 seeds had promoted it first, against 0 of 8 before.
The kill then left one of two voters, so the partition waited for that node, as Raft must. The setup now drops that survivor's answers until the kill, and 12 of 12 seeds fail only at the intended assertion. Which change moved the race was not traced.

A reviewer who wrote none of these changes read them, and called two weaker. `SequenceBudgetTest` therefore has its original wait again, with which its seed passes.
The other seeds fail because the test's precondition does not hold yet. The leader of `audit` follows `orders`, and charges the budget when it applies that write. An idle partition's followers
do so up to 400 ms after the commit (16 seeds), so the test's wait of 200 ms and the blocked write's latency only sometimes suffice. The product promises no such time, and exceeds the budget by the writes of that interval.
`ShardFailoverTest` has its original setup again, since [the handshake is gone](../transactions/answers-wait-for-handshake-after-failover.md).

## The independent check, repeated

`BROKER_COUNT=3 DURATION_SECONDS=300 independent-check/run-faults crashes DIR --rate 60 --threads 60 --partitions 9` ran once, shortly before the release, on a busy machine. It passed, and
so did the audit. Seven of its faults cut the power of a controller majority or of all nodes. The load was light, so it does not refute the [10.9 s of a loaded run](../transactions/late-resolution-after-restart.md).

| Records read | Refusals checked | Longest commit call | Longest resolution | Last admission without a quorum |
|---|---|---|---|---|
| 39,445 | 1,157 | 9.1 s | 2.7 s | 2.0 s |
