# A native transaction commits input twice after its static KIP-848 consumer rejoins (open)

- **Found by:** an independent tester of the clients.
- **Showed:** a transaction spanned several polls, and the consumer exceeded `max.poll.interval.ms` between them. It polled the same record again, and both copies committed.
  `KafkaProducer` committed one. With a dynamic or a classic member, the transaction aborted.
- **Cause:** the native client keeps offsets until the commit call, so the rejoined consumer's fetch does not wait for them. The member returns with the same id and epoch,
  so the commit's validation passes.
- **Not fixed.** The client cannot detect the rejoin: the metadata is equal, and the second poll can end at any offset. Two fixes remain untried:
  - Write the offsets in `sendOffsetsToTransaction`, as Kafka does. That needs an order among the writes for one partition.
  - Have `PartitionOwnership.admitAfterRejoin` refuse the first native transaction of a static member that has left and rejoined. That costs one abort after each resubscription.
- **Test:** `TransactionalOffsetTest.commitsInputOnceIfAStaticMemberRejoinsDuringANativeTransaction` is expected to fail.
