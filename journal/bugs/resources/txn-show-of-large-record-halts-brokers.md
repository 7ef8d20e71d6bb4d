# `txn show --records` of a large record halted two brokers

- **Found by:** an independent tester of the limits.
- **Showed:** a compressed record of 17 MiB was committed and shown. Its leader halted, and then the leader to which the command resent its request.
- **Cause:** the scan checked its limit before each record, so it added one of any size. The transport treated a message above 16 MiB as a broken invariant.
- **Fix:** `FoundBatches` omits a record above 2 MiB, counts headers, and stops at 10,000 batches, which had no limit either. An oversized message now closes only its connection, and a client is told why.
  The simulator still throws for one, so that seeds find a missing bound. [Message sizes](../../decisions/message-sizes.md) lists the bound of every message.
- **Cost:** a tagged field.
- **Tests:** `TransactionScannerTest.omitsARecordThatExceedsAMessage` and `omitsTheBatchesBeyondItsLimit`, `NettyNetworkTest.oversizedReplyClosesOnlyItsConnection`.
