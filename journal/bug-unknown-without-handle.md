# Open: `UNKNOWN` can lack a handle

- **Found by:** an independent reader of the documents' promises.
- **Shows:** `txn commit --key` or an HTTP commit fails before its producer starts the call, and reports `UNKNOWN` without a handle. Resolving the key works.
- **Cause:** a key handle contains the cluster id and a log time of its shard, which only an open producer has.
- **Not tried:** a handle with neither, which needs a new handle format.
- **Test:** `ClientCommandsIT.givesAHandleForAKeyIfNoProducerOpens`, expected to fail.
