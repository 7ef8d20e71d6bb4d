# Open: `UNKNOWN` can lack a handle

- **Found by:** an independent reader of the documents' promises.
- **Shows:** `txn commit --key` or an HTTP commit fails before its producer starts the call, and reports `UNKNOWN` without a handle. Resolving the key works.
- **Cause:** a key handle contains the cluster id and a log time of its shard, which only an open producer has.
- **Why it stays open:** two designs were worked through, and neither was built, because each breaks another promise.
  - A handle without a cluster id is the only kind that a client can create before any node has answered. Resolved in the wrong cluster, it would close the key there and answer `ABORTED` for a committed order. A handle of another cluster must be an error.
  - An HTTP node knows its cluster id, and could use the log time 0. That handle gets `EXPIRED` under a key retention and `OUTCOME_LOST` after any restore, where resolving the key with its creation time gets an answer. A new format with a wall-clock time would avoid that, but released clients could not parse it.
- **Test:** `ClientCommandsIT.givesAHandleForAKeyIfNoProducerOpens`, expected to fail.
