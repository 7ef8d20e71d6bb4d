# An abandoned DeleteRecords made the next one delete too little (partly open)

- **Found by:** reading.
- **Showed:** in the simulator, a Java client's request for offset -1 kept a record that was committed 10 s before it.
- **Cause:** the first attempt is refused, and its retry uses the high watermark of that attempt. Any later request on the connection counted as the retry.
- **Fix:** only a request within 3 s does. A later one starts again, with twice that time.
- **Open:** within that time, a new request is identical to a retry. Using the current high watermark would let a delayed retry delete later records. The response reports the real log start.
- **Cost:** more attempts for a client with a backoff above 3 s.
- **Tests:** `DelayedDeleteRecordsTest.deletesAllRecordsLongAfterAnAbandonedRequest`; `deletesAllRecordsDirectlyAfterAnAbandonedRequest` is expected to fail.
