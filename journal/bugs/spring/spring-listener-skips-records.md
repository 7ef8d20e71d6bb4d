# A Spring listener skipped orders during an outage

- **Found by:** an independent tester of the clients.
- **Showed:** with two of three controllers or two of five brokers down for 20 s, the group's offset passed up to 3 of 18 orders that had no output.
- **Cause:** Spring drops a record after ten failed transactions, without a backoff. Verdict refuses and aborts at once, so ten attempts took seconds.
- **Fix:** the starter gives every container factory that has no processor a `VerdictAfterRollbackProcessor`, which seeks back and does not count the cluster's failures.
  Waiting in `beginTransaction` was rejected: it misses partitions without a majority. An abort that a record itself causes still counts, or that record would block its partition for ever.
  The container also drops the rest of a poll after `ProducerFencedException`, without seeking, which two instances with one prefix cause. `SpringProducer` reports that as an abort.
  A broker cannot change how Spring counts a stock producer's failures, so the manual gives that setting.
- **Cost:** `stopContainerWhenFenced` no longer stops a listener whose commit was fenced.
- **Test:** `ListenerRollbackTest`.
