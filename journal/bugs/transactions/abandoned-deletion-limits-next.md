# An abandoned DeleteRecords made the next one delete too little

- **Found by:** reading.
- **Showed:** in the simulator, a Java client's request for offset -1 kept a record that was committed 10 s before it.
- **Cause:** the first attempt is refused, and its retry uses the high watermark of that attempt. Any later request on the connection counted as the retry.
- **Fix:** every request uses the current high watermark. If that equals the refused attempt's, the deletion is immediate. Otherwise the request must arrive within 500 ms of the refusal, and its connection must stay open for 500 ms. A later one is refused again, with twice that time.
- **Rejected:** a shorter time for the earlier high watermark only narrows the bug, since a new request is identical to a retry. Requiring an unchanged one never succeeds on a busy partition.
- **Cost:** 500 ms on a busy partition. A retry that is abandoned within that time now depends on [its close](../groups/delayed-kafka-request.md).
- **Tests:** `DelayedDeleteRecordsTest.deletesAllRecordsLongAfterAnAbandonedRequest` and `deletesAllRecordsDirectlyAfterAnAbandonedRequest`.
