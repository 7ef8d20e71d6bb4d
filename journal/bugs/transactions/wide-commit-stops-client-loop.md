# A commit after a flush to 600 partitions stopped the producer

- **Found by:** an independent tester of the clients.
- **Showed:** the event loop stopped, and every later call reported `NO_QUORUM` on a healthy cluster.
- **Cause:** a commit request that travels with the last writes has at most 1,024 bytes, but names the participants of earlier flushes too. A stopped loop was only logged.
- **Fix:** a longer request waits for the acknowledgements and travels alone. If a loop stops for any cause, its producers refuse as `CLOSED`, and flushes and admin calls fail.
- **Test:** `TransactionTest.commitsALastWriteAfterAFlushToManyPartitions`, `BlockingProducerTest.reportsAFailedEventLoopPermanently`.
