# After a loss, an idle producer reported a new key as `OUTCOME_LOST`

- **Found by:** an independent tester of the operator's tools.
- **Showed:** a native producer, or a node's HTTP producer, was idle through a restore or a recovery. Its next commit got `OUTCOME_LOST`, although the key was created after the acknowledged loss.
- **Cause:** the loss had closed its epoch. The shard refused the attempt's transaction, and the call reported that as the answer for the key. Its key handle also had a log time from before the loss, for up to a minute.
- **Fix:** a producer refreshes its log times once a shard shows a quorum after an outage or a change of route, and recognizes a loss by the gap in log time. Without a transactional id or an open transaction, it then opens a new epoch. A keyed call retries in a new epoch
  if it began after that, or if it has a creation time, by which the shard still refuses a lost key.
- **Rejected:** retrying every call, since one without a creation time may have committed in the lost interval; and reopening an idle transactional id, which could fence a successor whose open was lost.
- **Cost:** one request per producer and shard after an outage, an election or a change of gateway, at most once a second.
- **Limit:** a producer can miss a second restore of the same backup, whose log time may be lower. Its first call without a creation time then gets `OUTCOME_LOST`, as does a transactional id's first transaction from `beginTransaction` after any loss.
- **Test:** `LossDeclarationTest`: `producerThatWasIdleThroughARestoreCommitsANewKey`, `producerThatWasIdleThroughARestoreIssuesResolvableHandles`, `callInALostEpochIsDecidedByItsCreationTime`.
- **Since [offline recovery](../../decisions/offline-recovery.md):** a producer also notices a second restore of one backup, whose log time may be lower than the first one's. A transactional id is still not reopened while it is idle.
- **Since release 0.5:** a producer that knows its epoch to be lost aborts a transaction from `beginTransaction` as `FENCED` at its first flush, and then reopens.
  Only this producer can commit that transaction, so the abort is true. The first version also aborted transactions with writes from before the loss, which `RollbackTest` refuted: those keep `OUTCOME_LOST`.
  The test is `transactionalIdThatWasIdleThroughARestoreGetsAFinalOutcome`.
