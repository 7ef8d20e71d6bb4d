# A deleted topic stopped `AtMostOnceConsumer`

- **Found by:** an independent tester of the clients.
- **Showed:** every call blocked for 60 s and threw, and the other topic's orders were not charged.
- **Cause:** it polled again only after committing the deleted topic's offsets.
- **Fix:** each attempt omits the topics whose id is gone or has changed. Dropping the poll after any failure was rejected: an outage would then cause needless reconciliation.
- **Test:** `AtMostOnceConsumerTest.commitsNothingForATopicThatWasDeletedDuringAPoll`.
