# A native transaction committed input twice after its static KIP-848 consumer rejoined

- **Found by:** an independent tester of the clients.
- **Showed:** a transaction spanned several polls, and the consumer exceeded `max.poll.interval.ms` between them. It polled the same record again, and both copies committed.
  `KafkaProducer` committed one. With a dynamic or a classic member, the transaction aborted.
- **Cause:** the native client keeps offsets until the commit call, so the rejoined consumer's fetch does not wait for them. The member returns with the same id and epoch,
  so the commit's validation passes.
- **Fix:** the client cannot detect the rejoin: the metadata is equal, and the second poll can end at any offset. So the coordinator refuses the first native transaction of a static member that has left and rejoined.
  A leave within `max.poll.interval.ms` of that refusal is a resubscription, and causes no second one.
- **Cost:** one abort after each rejoin, also if the transaction began later. An application that pauses for longer than its poll interval after every abort no longer progresses.
- **Tests:** in `TransactionalOffsetTest`, `commitsInputOnceIfAStaticMemberRejoinsDuringANativeTransaction` and `refusesTheRetryIfTheStaticMemberExceedsItsPollIntervalAgain`. `admitsAStaticMemberThatResubscribesAfterItsRefusal` covers the exception.
