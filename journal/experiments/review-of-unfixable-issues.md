# Which known issues of release 0.5.0 cannot be fixed

A reviewer who wrote neither the code nor the arguments tried to refute 24 claims that no fix is possible. It read the tests, the bug files and parts of the code.
**It built none of the fixes below**, so each is a design and not a result. It ran only the tests that this page names.

A fix must keep every promise and every correct program working. Cost is no argument. An issue stays if a fix would pass its test, or would remove one of its stated cases.
Eight arguments stand, and those issues are now limits. Fifteen are refuted, and one has no argument.

## Arguments that stand

| Case | Attempted fixes | Why they fail |
|---|---|---|
| kafka-clients 4.2 commits prefetched input | Refuse again, a fixed number of times, or only if another member has committed. Refuse by the client's version. | An application that resubscribes and seeks sends the same requests with the same version, and must succeed eventually. The stale client can repeat whatever that takes. A Fetch request names no member, so it proves nothing. |
| kafkajs beside a broker of 0.3 | Upgraded brokers forward by Kafka's protocol, name alias ids, or refuse. | The old broker can answer both Metadata requests and one part of the call. After a timeout, kafkajs sends no further request. These fixes only narrow the case, and [those that were measured](../bugs/kafka-clients/kafkajs-drops-records-at-version-3.md) lost or repeated other records. |
| A mirror without the header | Recognize MirrorMaker's client id. Require a declaration from every new group. | The first is a guess, and misses other mirrors. The second stops every documented program, and misses a mirror that starts after the declaration. |
| Every node returns to a copy | Put the run of the nodes into the handle. Read an inode number or a change time. Declare a loss at each full start. | A handle can precede the copy, and a bare key has none. A block snapshot keeps the file system's metadata. The third withholds final answers after each power failure. |
| Isolated brokers run through a restore | A lease from the controllers. A restore that waits for every former broker. | A lease stops the partitions in each controller outage. A restore must work without the lost machines. Both still lose the writes since the backup. |
| A client without CPU answers late (two entries) | A watchdog, a thread priority, or a timeout that adapts to observed stalls. | The first stall can begin directly before any timeout, and last for any time. The soak's late calls were not profiled, so their cause remains inferred. |
| `UNKNOWN` has no handle | Put the bootstrap address, or no cluster, into the handle. Read the key from the header. Let a starting node use its stored cluster id. | An address can pass to another cluster, which would answer `ABORTED`. The other two only narrow the cases: the key can be in an unread body, and a starting node can have an empty disk. |
| An outage counts towards a native timeout | Measure the timeout only in the shard's log time, which stops in an outage. | The requirement is that any transaction older than its timeout is aborted, and the test demanded the opposite. A producer that begins while it is isolated also cannot place that moment before or after an outage. |

| Case | Test of the limit and its remedy | Not covered |
|---|---|---|
| kafka-clients 4.2 | `PartitionOwnershipTest.refusesPrefetchedInputAfterASecondPollTimeoutOnlyWithThePollsGroupMetadata`, and `LostPartitionPauserTest` from before, which was not rerun | The rejoin runs in the background, so it can precede even a read directly after the poll. The manual therefore recommends the pause. |
| kafkajs | `KafkaProxyTest.onlyACallToOnePartitionIsSafeWhileABrokerMayBeUnableToForward` | It models the client's retry, and runs neither kafkajs nor release 0.3. |
| A mirror | `AtMostOnceConsumerTest.stopsANewGroupAtANewerMirroredRecordOnlyIfItHasTheHeader` and `skipsANewerMirroredRecordWithoutTheHeaderAfterADeclaration` | |
| A copy of every node | `ClientWitnessTest.lostCommitIsAbortedAfterARollbackWithoutAWitness` and `lostCommitIsReportedAfterARestoreWithoutAWitness` | |
| Isolated brokers | `ConflictingHistoryTest.isolatedBrokersAcknowledgeWritesAfterARestoreUnlessTheyWereStopped` | |
| A client without CPU | `StarvedProducerTest.answersInTimeAfterALongStarvationOnlyWithALowerTimeout` | The starvation is one pause. |
| No handle | `ClientCommandsIT.resolvesTheKeyOfACommitThatReachedNoNodeAndHasNoHandle` | The HTTP cases have the same remedy, and no test of their own. |
| A native timeout | `NativeTransactionTimeoutTest.commitsAfterALongOutageOnlyWithALongerTimeout` | |

## Refuted arguments

None of these fixes is small. Each needs a new stored or transmitted format, or a new mechanism.

| Case | Fix | What would remain |
|---|---|---|
| `verdict-jdbc` without the WAL functions, and the rows of an ended instance | Each branch inserts its handle into a table of the library, and its Verdict transaction writes the handle to a topic. A resolver follows that topic, and alerts for each committed handle that is neither in the table nor prepared. This needs no WAL function, and names every lost row. | A table, a topic, and two more writes for each call. |
| `verdict-jdbc` misses a copy, or an unrecorded server | The same table, which does not depend on how the database lost the row. | The same. |
| A kafkajs `sendBatch` loses a topic | One constant node id for the proxy, on a listener of its own. [The first attempt](../bugs/kafka-clients/kafkajs-send-batch-loses-first-topic.md) already passed the test's scenario. | A call during a change of proxy is stored twice, unless that id also has one constant address. |
| A Spring container that is no bean | If it uses the context's consumer factory, the starter sees its consumer subscribe, and can refuse a container without its handler. | With the auto-configuration off or a factory of its own, no code of the starter runs. |
| A chain joins two histories at cluster version 4 | Outcomes outlast the log's retention. So when the compared entries are deleted, the archiver can check that the shard still has every archived decision and unexpired key. A rollback that lost one fails this, and an intact cluster passes. | A rollback that lost only plain writes. Cluster version 5 is the simpler fix. |
| A backup's store loses an older object | Keep a digest of each directory's expected names, and list all directories in parallel before each point. Even a sequential listing without the manifests' reads would end the delay of hours. | A loss between the check and the report, and damaged contents. |
| The store fails after the fence | Fence in two phases. The first only holds writes, and the primary can lift it. The command stores the last point, makes the fence permanent if it was not lifted, and only then writes `closed` and `promotion`. The primary's log orders a paused command and the lift. | A failure during those last writes still blocks both clusters, as in any atomic commit. |
| A stock transaction stops a fenced primary's readers | The archiver's fence, which follows an unplanned promotion, carries a flag through `FenceCluster`, `SetFenced` and the shard's seal. `ShardState.findSettledDecision` then aborts stock transactions too. | After a planned promotion the readers must wait, because the standby may commit. |
| An unsent transaction stays `OPEN` | The argument overlooks that the status request carries the handle, which the producer creates at the begin. A new kind of handle can contain the deadline that `CommitWithDeadline` already enforces. Past that log time, `ABORTED` is final. | Handles of earlier clients. |
| `txn latest` needs every partition | The shard reports whether an epoch registers its transactions, and the client then asks no partition. A native producer with a transactional id could register too. | Epochs from before cluster version 3. |
| An outage ages keys | A running controller can measure a lost quorum. The kernel's boot id and uptime also span a restart of the processes. A closure can store the creation time that it checked, so that repeating that time needs no clock. | A reboot of every machine, which is in the [fault model](../decisions/fault-model.md). `KeyAbsenceValidatorTest.keyThatAPowerFailureHasAgedCommitsAfterTheLossIsAcknowledged` now tests its remedy. |
| A key handle that only a fenced primary answered | The seal records that keys were permanent, and the promoted cluster never expires a key from before it. | Those keys' disk space. |
| A flood of TLS handshakes | Give nodes a listener of their own, or put a MAC of the ClientHello's random into the mark, which is cheap to verify. | A flood that saturates the link. |
| About a million offsets | Keep the offsets in a store on disk. This is a capacity, not an impossibility. | A higher limit. |
| The sequence budget | Move idle producers' sequences to disk, and load them at their next write. Only forgetting them is unsafe. | A higher limit. |

## No argument

The overloaded upgrade from 0.3 has no test, no established cause and no recorded run. Released clients cannot get credits, but `UNKNOWN` is a permitted answer.
The answer after 10.8 s may be another client without CPU, or a defect of the new client. So the issue stays until it is reproduced.

## Two changed tests

- **`HttpIT.leavesFileDescriptorsForFilesAndNativeClients`** is as strict as before. Its node became a broker too, its limit and assertions are unchanged, and health now requires more of it.
- **`PipelinedCommitTest`** had to change, because two cases required a commit to succeed that [cannot be told from a delayed one](../bugs/groups/briefly-delayed-java-commit.md). But the replacements accepted more than that needs.
  They now require that each retry succeeds, that every refusal is the retriable one, and that the 30 commits after the other client's last one all succeed.
  The cost is real: in `commitSucceedsWhileAnotherClientCommitsTenTimesPerSecond` the other client completes 17 commits in 10 s, and in the blocking case each of its commits takes 2 s.
