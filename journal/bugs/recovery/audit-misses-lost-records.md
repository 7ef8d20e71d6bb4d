# The audit misses a partition that lost a whole transaction

- **Found by:** the audit's developer.
- **Shows:** two brokers store an order and lose their disks, and `verdict recover` continues from the third. The key is committed and the topic is empty, but `verdict audit` exits with 0.
- **Cause:** the audit looks up each partition's writes and markers in the state log. A decision does not list its partitions, so the reverse lookup is impossible.
- **Test:** `OperationsIT.auditReportsACommitWhoseRecordsARecoveryLost`, expected to fail.

## Why no audit of the present formats can find it

Take two histories with that recovery. In one, the transaction wrote a record to the partition. In the other, it committed its key without records, so nothing is lost.

| Store | Content in both histories |
|---|---|
| The state log, and the key store that is derived from it | `Commit(transactionId, idempotencyKey)`, without partitions or a record count |
| The surviving replica | nothing of the transaction, because its broker was down |
| The other replicas | nothing, because their disks are lost |
| The metadata log | nothing, because it is not on the commit path |

The audit must report a disagreement in the first history and none in the second, from equal input. `AuditEvidenceTest` runs both, and asserts that the shard's records and the
partition's writes and markers are equal. The argument also holds if both transactions write to a second partition that loses nothing.

A fix needs each commit's partitions in the state log and its store, and an offset for each, to tell a loss from retention. That is a new log record, which could not cover earlier commits.

## Rejected approximations

| Approach | Defect |
|---|---|
| Report each commit without any marker | It reports commits without records, and all whose markers retention has deleted. It misses the loss of one partition among several. |
| Find gaps in a producer's write sequences | A survivor lacks a suffix of the log, so a gap needs a later write of the same epoch. Abandoned writes leave gaps too. |
| Use the partitions in `RegisterTransaction` | Only stock transactions have it, it precedes a write that may never happen, and it has no offset. |
| Exit with 4 for each partition that a recovery continued | This avoids the 0, but names no transaction and only repeats the list of `verdict recover`. It also follows a recovery that lost nothing, and lasts as long as the log entry, which can be forever. No message reports that entry, and the offset gap that clients see also follows a complete restore. |
- **Since [offline recovery](../../decisions/offline-recovery.md):** a recovered partition has a `MarkRecovery` entry, and the audit lists it as not verified and exits with 4 (`RecoveryIT`). It still cannot name the transactions.
- **Since cluster version 4,** `CommitBatch` lists each commit's partitions and offsets, so the argument above no longer holds within a shard's retention. The audit does not use
  those lists yet. `RecoveryIT.auditReportsACommitWhoseRecordsARecoveryLost` was the restored expected failure.

## The fix

The audit now reads the shards' commits (`ReadCommits`) if a partition was recovered, and names those of which that partition has neither a write nor a marker (`RecoveryAudit`). It exits with 1.

| Problem | Solution | Rejected |
|---|---|---|
| Retention also deletes a write and its marker | A commit counts only after a *predecessor*: a commit of the same shard whose write the partition retains. Every later commit's marker follows that write. A log that starts at index 1 needs none | The commit's offset, which stock transactions lack; its time, which is another node's |
| A partition can have billions of transactions | The audit keeps only the first candidates after the predecessor, a million in all, and then reads the partition again | A set of all its transactions |
| A commit can lose only its later batches | The audit lists each commit whose marker follows the recovery, without counting a disagreement | The log has one offset per partition, and no batch count |

A recovered partition still counts as not verified. The audit cannot name a commit that predates cluster version 4, that its shard no longer retains, or that has no predecessor in a shortened log.
A partition that lost all replicas has a new group id, and `verdict recover` lists it as a whole.

On real processes, four HTTP clients and four librdkafka producers committed 41,214 transactions to three partitions, before and after a recovery from a broker that had been down for 12 s.
A consumer missed 42,186 of their records, and the audit counted 42,186. It also listed 271 open at the recovery, none of which had lost a record. That was one run, without retention.

Tests: `RecoveryAuditTest` and `RecoveryIT.auditReportsACommitWhoseRecordsARecoveryLost`. The latter absorbed `auditDoesNotVerifyAPartitionThatLostRecords`, which had the same setup and expected exit code 4.
