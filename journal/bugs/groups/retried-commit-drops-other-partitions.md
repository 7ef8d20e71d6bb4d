# A transaction on one partition failed asynchronous commits of other partitions

- **Found by:** an independent reviewer of the fix for [repeated resets](repeated-offset-reset-is-dropped.md), which caused it.
- **Showed:** a librdkafka consumer without a membership committed two partitions asynchronously, and then one of them in a transaction. The other stayed at offset 5 instead of 300.
- **Cause:** one possibly superseded offset refused the whole request, until librdkafka had exhausted its retries.
- **Fix:** only the possibly superseded partitions get the error. The others pass the usual conflict check and are written.
- **Cost:** such a commit or reset can succeed partially, with an error for each refused partition.
- **Test:** `PipelinedCommitTest.retriedCommitAppliesThePartitionsThatNoTransactionWrote`.
