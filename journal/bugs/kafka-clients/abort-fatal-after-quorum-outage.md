# librdkafka's abort was fatal after an outage of the controllers

- **Found by:** a developer, from two independent testers' leads.
- **Showed:** after a 10 s outage of the controller majority, 9 of 12 producers got the fatal `INVALID_TXN_STATE` from their abort.
- **Cause:** the add request had been refused, so no log showed that a new transaction had begun. The abort looked like that of the previous, committed one.
- **Fix:** the broker repeats that registration until the quorum returns. None of 12 producers failed afterwards.
- **Open:** the repetition is in the broker's memory, so its restart still counts as [a lost add request](librdkafka-unknown-outcome.md).
- **Test:** `TransactionV1Test.abortSucceedsAfterAnAddRequestWithoutAQuorum`.
