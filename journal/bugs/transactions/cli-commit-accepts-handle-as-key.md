# `txn commit --key HANDLE` committed an order again

- **Found by:** an independent tester of the clients.
- **Showed:** a pasted handle was a new key, so the order was stored twice.
- **Cause:** that command omitted the check for handles, which needs the cluster id.
- **Fix:** it takes the id from its producer, and checks before it commits.
- **Test:** `ClientCommandsIT.refusesToCommitAHandleAsAKey`.
