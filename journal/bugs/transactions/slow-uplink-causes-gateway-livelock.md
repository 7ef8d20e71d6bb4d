# A producer on a slow uplink changed its gateway until its commit timed out

- **Found by:** an independent tester of the clients.
- **Showed:** at 8 Mbit/s, every `commitRecords` of a 1 MB record transmitted 8.7 MB and returned `UNKNOWN`. `KafkaProducer` needed 1.2 s.
- **Cause:** the comparison of the two gateways assumed 10 MB/s. The probe behind the record always lost, and each change of gateway sent the record again.
- **First fix:** each lost comparison doubles the transfer time of the next ones, up to 64 times. An independent reviewer found that the first call of each producer still
  timed out: the resend and connection timeouts kept their assumption, and the test's copies shared no bandwidth.
- **Partial fix:** for 5 s after a lost comparison, all three also allow for a link that is 32 times slower, by at most 3 s. At 8 and 4 Mbit/s, 9 of 9 calls committed.
- **Cost:** within those 5 s, a producer with a large backlog resends later, and leaves a second slow gateway later.
- **Still failed:** the first change of gateway sent the record twice, so a record that needed half of `commit.timeout.ms` timed out. At 2 Mbit/s, transactions of 4 MB transmitted 11 to 30 MB and aborted after 47 to 120 s,
  as another independent tester found. Allowing for the slow link from the start would delay every failover from a paused gateway.
- **Fix:** while a client's input keeps ending within a message, the node's transport sends `TransferProgress` every 50 ms. For 1 s after each, a producer with over 256 KiB of unacknowledged writes
  does not leave that connection or resend on a timeout, and copies its pings to the standby. At 2 Mbit/s, 1 MB now commits in 4.3 s, and 4 MB in 18 to 19 s with 4.2 MB sent ([script](../../reproductions/slow-uplink-aborts-transactions/README.md)).
- **Rejected:** counting the bytes that the client's kernel accepts. Its send buffer hides the last part of a transfer, and only the epoll transport can limit that buffer.
- **Cost:** a producer with such a backlog leaves a gateway that fails during a transfer up to 1 s later, unless the controllers demote it first. It also stays on a gateway whose own link is slow, until that demotion.
  The earlier allowances remain, for smaller backlogs and for nodes of release 0.4.
- **Limit:** with one broker there is no standby, so a write that needs over 2 s can still get the producer's open transactions aborted as `PRODUCER_LOST`.
- **Tests:** `ProducerLivenessTest`: `commitsARecordWhoseTransferTakesMostOfTheCommitTimeout`, `flushesALongBacklogOnASlowUplink`, `sendsALongBacklogOnceAndCommitsIt` and `leavesAGatewayThatPausesDuringASlowTransfer`.
  The first two keep their sizes and limits, but use the simulator's new uplink: their former delay delivered no byte until the end, as only a dead link does.
