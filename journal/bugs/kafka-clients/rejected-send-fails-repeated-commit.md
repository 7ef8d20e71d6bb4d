# A rejected send makes a repeated commit fail (partly fixed)

Found by reading [an earlier fix](../transactions/late-batch-visible-after-fencing.md). While a commit is unfinished, the Java client's `send` throws, but keeps
its record and transmits it before it repeats EndTxn. Any error for that batch fails the commit without another request. It got a fatal
error, or an abortable one, although the transaction had committed.

**Fixed: most abortable errors.** Before such a batch is refused as fenced, too large or invalid, the broker reads the transaction's status, and answers a commit with the fatal
error, which means an unknown outcome. That costs a refused batch one round trip to the shard. Without a state-log quorum, the batch gets a retriable error
unless its partition shows the transaction as open [or aborted](../transactions/aborted-transaction-waits-without-quorum.md). A new transaction's pipelined batches are then refused one retry later each.

**No broker can make the repetition succeed.** In the source of client 4.4, `TransactionManager.nextRequest` withholds EndTxn while a batch is incomplete,
and `Sender.completeBatch` has only these cases:

| The batch gets | Result |
|---|---|
| No answer, a retriable error, or a split | It stays incomplete, and fails at `delivery.timeout.ms` |
| Any other error | `handleFailedBatch` enters an error state, in which the queued EndTxn fails unsent |
| Success, and is discarded | Implemented and reverted: it [loses an acknowledged record](discarded-batch-acknowledged.md) |
| Success, and joins the committed transaction | A record appears after its commit, and even after fencing |
| Success, and joins the next transaction | That transaction commits a record that the application never gave it |

**Nor can it prevent every abortable error.** The abort that follows fails, so an application that waits for it repeats nothing.

- For a partition that the transaction has not written to, `isSendToPartitionAllowed` is false. The client sends neither the batch nor EndTxn, and
  fails the commit by itself at `delivery.timeout.ms`. It also does so after a longer outage, or if it refuses the record itself, as for a denied topic.
- If the quorum is lost before the partition learns of the commit, the partition's state and the batch equal those of an open transaction. That one must be refused at once
  (`KafkaFailoverIT.refusesATransactionWithoutAQuorumAndRecovers`). Making both wait would give up that promise, and help only until `delivery.timeout.ms`.

A second reading of that source rejected three more approaches:

| Approach | Defect |
|---|---|
| Hold the EndTxn unanswered, since `Sender` transmits no batch while it is in flight | The client disconnects at `request.timeout.ms`, by default before the commit times out. If the answer does arrive first, the record joins the next transaction |
| Answer every batch without a quorum with the fatal error | Each outage ends every producer with an open transaction, which can now abort and continue |
| Log a commit request in all its partitions before the decision, so that they tell it from an open transaction | Every stock commit takes another replication round and needs all its partitions. The client's own failures remain |

The cause is in the client: `KafkaProducer.doSend` appends the record before `maybeAddPartition` rejects it.

Tests: in `RegisteredTransactionTest`, `batchAfterItsCommitIsNotAbortableAfterFencing`, `batchAfterItsCommitIsNotAbortableWithoutAQuorum` and `invalidBatchIsAbortableOnlyBeforeItsCommit`.
Its `batchAfterACommitThatItsPartitionMissedIsNotAbortableWithoutAQuorum` and `RepeatedCommitIT.repeatedCommitSucceedsAfterARejectedSend` are expected to fail.

The open case is now a [documented limit](../../decisions/stock-client-limits.md), which names the test that replaced the expected failure.
