# One client's frequent commits block another's for the same partition (open)

- **Found by:** a reviewer of the fix for [asynchronous commits](bug-async-commits-stall-after-conflict.md).
- **Showed:** while one client commits a group's partition more than twice a second, another client's commits for it get `COORDINATOR_LOAD_IN_PROGRESS`. Release 0.2 accepted them.
- **Cause:** a commit that may be [pipelined](bug-delayed-kafka-request.md) waits 500 ms for its connection's close, and the offset changes again during each wait.
- **Why it stays:** an open connection proves only that the request was not abandoned before the wait. Admitting it would let an abandoned commit overwrite a later one. No fix was built.
- **Test, expected to fail:** `PipelinedCommitTest.commitSucceedsWhileAnotherClientCommitsTenTimesPerSecond`.
