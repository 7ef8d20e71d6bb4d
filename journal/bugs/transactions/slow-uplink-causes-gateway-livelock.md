# A producer on a slow uplink changed its gateway until its commit timed out

- **Found by:** an independent tester of the clients.
- **Showed:** at 8 Mbit/s, every `commitRecords` of a 1 MB record transmitted 8.7 MB and returned `UNKNOWN`. `KafkaProducer` needed 1.2 s.
- **Cause:** the comparison of the two gateways assumed 10 MB/s. The probe behind the record always lost, and each change of gateway sent the record again.
- **First fix:** each lost comparison doubles the transfer time of the next ones, up to 64 times. An independent reviewer found that the first call of each producer still
  timed out: the resend and connection timeouts kept their assumption, and the test's copies shared no bandwidth.
- **Partial fix:** for 5 s after a lost comparison, all three also allow for a link that is 32 times slower, by at most 3 s. At 8 and 4 Mbit/s, 9 of 9 calls committed.
- **Cost:** within those 5 s, a producer with a large backlog resends later, and leaves a second slow gateway later.
- **Open:** the first change of gateway still sends the record twice, so a record that needs half of `commit.timeout.ms` times out. Allowing for the slow link
  from the start would delay every failover from a paused gateway.
- **Open:** the livelock remains for a longer backlog, as another independent tester found. At 2 Mbit/s, transactions of 4 MB transmitted 11 to 30 MB and aborted after 47 to 120 s,
  some as `PRODUCER_LOST`; `KafkaProducer` needed 17 s. At 4 Mbit/s, 5 MB aborted after 30 s. The outcomes were true. From the code, the allowance of 3 s is too short, each timeout or
  change of gateway resends every pending write, and the copies delay the pings. No fix was attempted: treating a draining send buffer as progress, or bounding the unacknowledged
  bytes, changes the failure detection of every commit.
- **Tests:** `ProducerLivenessTest.commitsALargeRecordOnASlowUplink`. `commitsARecordWhoseTransferTakesMostOfTheCommitTimeout` and `flushesALongBacklogOnASlowUplink` are expected to fail.
