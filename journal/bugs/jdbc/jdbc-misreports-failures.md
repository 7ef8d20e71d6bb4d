# A failed prepare had no SQLState, and an idle producer looked fenced

- **Found by:** a tester who read `JdbcCommitter`.
- **Showed:** the exception of a failed prepare had a null SQLState, so an application could not recognize a serialization failure. The second case was only read, not run.
- **Cause:** the conversion of an `XAException` dropped its cause's state. Every abort as `FENCED` was reported as a fencing, although the cluster also closes an idle epoch.
- **Fix:** the exception has the cause's SQLState and error code. The reason is `FENCED` only once the producer's reopening has been refused, as in `VerdictKafkaProducer`.
- **Test:** `JdbcCommitterIT.reportsTheSqlStateOfAFailedPrepare`. The second case has none, because the cluster closes an epoch only after an hour.
