Severity: loss

# A concurrent commit drops a record that `sendRecord` has accepted

- **Promises:** B5, G9 and N10. The Javadoc of `sendRecord` says that a transaction without enough `buffer.memory` is aborted, and that of `Transaction` allows calls "from any thread".
- **Trigger:** no fault. Other transactions have exhausted `buffer.memory`. One thread calls `sendRecord` while another commits the same transaction, as when a timer ends a transaction that workers share.
- **Expected:** the record is committed, or `sendRecord` throws `IllegalStateException`, or the transaction aborts.
- **Observed:** `sendRecord` returns normally, the commit returns `Committed`, and no reader ever gets the record.
- **Cause:** `VerdictProducer.sendRecord` releases the transaction's lock between the failed `bufferRecord` and the `abortLocally` in its `finally` block. If the commit request is sent in between, `abortLocally` does nothing, and nothing is thrown. The window is short, and probably longest when `describeMemoryLimit` first links its string concatenation. The abort must happen under the lock of the failed `bufferRecord`.
- **Repeats:** it is a race. A random test of threads found it once in 44,000 transactions. The script times the commit to follow the send's wait, and starts up to 20 client JVMs. On five cores and JDK 25, 7 of 26 JVMs lost a record, in 3 of 3 runs, and a fourth run failed too. With free memory (`CONTROL=1`), 0 of 6,000 records were lost.
