# A concurrent commit drops a record that `sendRecord` has accepted

- **Found by:** an independent tester of the core, once in 44,000 transactions of random threads.
- **Showed:** `buffer.memory` was exhausted. One thread's `sendRecord` returned normally, another thread's commit returned `Committed`, and the record was missing.
- **Cause:** a failed send aborted its transaction only after releasing the lock, and an abort has no effect once the commit request has left. A serializer's exception had the same window, although its caller learned of it.
- **Fix:** a transaction counts the sends that have begun without buffering their record, and a commit call aborts it while that count is positive. A failed send never lowers the count, so no window remains.
- **Cost:** a commit that races with a send of the same transaction now always aborts. It usually did before, because that send threw.
- **Test:** `BlockingProducerTest.abortsACommitWhileASendLacksBufferMemory`.
