# `UNKNOWN` could lack a handle (partly open)

- **Found by:** an independent reader of the documents' promises.
- **Showed:** `txn commit --key` or an HTTP commit failed before its producer started the call, and reported `UNKNOWN` without a handle. Resolving the key worked.
- **Cause:** a key handle contains the cluster id and a log time of its shard, and only a commit call created one.
- **Fix:** a serving node gives a handle for every parsed request, and the command does once any node has answered. An open producer supplies the log time.
  Otherwise it is 0, which is safe, and gets a final answer if keys were always permanent and nothing was lost.
- **Cost:** two public methods, `VerdictProducer.createKeyHandle` and `VerdictException.getClusterId`.
- **Tests:** `HttpCommitIT.givesAResolvableHandleIfNoProducerOpens` and `givesAnErrorStatusOnlyIfNoCopyCanHaveCommitted`.

## Open

- **No node answers**. No fix exists, as [an independent review](../../experiments/review-of-unfixable-issues.md) confirmed: the command's state is the same whichever cluster it was meant for,
  so either every cluster accepts its handle or none does. In the first case the wrong cluster answers `ABORTED` for a committed order, where promise 2 requires an error.
- **The log time 0** gets `EXPIRED` if the cluster ever had a key retention, as an independent reviewer showed after an upgrade from 0.1, and `OUTCOME_LOST` after any restore or recovery, where resolving the key gets an answer. A wall-clock time in the handle
  was rejected, because a fast clock would turn a lost or expired commit into `ABORTED`.
- **An unparsed request** has no known key. Parsing before the authentication and the overload check would remove the limits that they enforce. A node in its startup check gives no handle either.
