# One search by timestamp on 700 partitions stopped a broker

- **Found by:** an independent tester of the broker fixes.
- **Showed:** a broker of 384 MiB exited at one `offsetsForTimes` call.
- **Cause:** every partition's search started at once, and each held a read of 1 MiB.
- **Fix:** an event loop runs four searches at a time (`SearchQueue`).
- **Test:** `RetentionTest.boundsConcurrentSearchesByTimestamp`.
