# A native transaction committed input twice after its static KIP-848 consumer rejoined

Release 0.4.0 fixes every case here with [new epochs](../../decisions/join-epochs.md). The rest describes release 0.3.0.

- **Found by:** an independent tester of the clients.
- **Showed:** a transaction spanned several polls, and the consumer exceeded `max.poll.interval.ms` between them. It polled the same record again, and both copies committed.
  `KafkaProducer` committed one. With a dynamic or a classic member, the transaction aborted.
- **Cause:** the native client keeps offsets until the commit call, so the rejoined consumer's fetch does not wait for them. The member returns with the same id and epoch,
  so the commit's validation passes.
- **Fix:** the client cannot detect the rejoin: the metadata is equal, and the second poll can end at any offset. So `BufferedOffsetsCheck` refuses each partition's first native transaction after an existing static member joins again.
  One leave within `max.poll.interval.ms` of a refusal is the application's rewind, and causes no further refusal.
- **First attempt:** one refusal per member, started by the leave. An independent reviewer found [a loop of refusals](native-static-refusal-loop-starves-partition.md), and duplicates [after a lost leave](native-static-rejoin-duplicates-after-lost-leave.md),
  [in a second transaction](native-static-rejoin-duplicates-in-second-transaction.md) and [in the retry](native-static-resubscription-in-retry-duplicates.md).
- **Cost:** one abort per partition after each rejoin, also if the transaction began later. With the client guide's loop on 100 partitions, one abort caused 100 more, and a backlog took 32 s instead of 5.6 s (one run each, on a loaded machine). An application that stops polling for longer than its poll interval after every abort no longer progresses.
- **Open:** a transaction that is open during that rewind. From reading, the next coordinator also lacks the check if the leave was lost, or another transaction was admitted since. Writing the offsets at once, as Kafka does, would end all cases, but needs an order among one partition's writes, and was not built.
- **Tests:** in `TransactionalOffsetTest`, `commitsInputOnceIfAStaticMemberRejoinsDuringANativeTransaction` and `refusesTheRetryIfTheStaticMemberExceedsItsPollIntervalAgain`. `refusesATransactionAcrossAStaticMembersResubscriptionAfterARefusal` is expected to fail.
