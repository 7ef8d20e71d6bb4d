# A new leader neither deferred nor aborted a moved transaction

An independent tester suspected both cases from the code, and unit tests confirmed them. Readers waited for the transaction's end.

- A move withdrew the permission for later leaders to defer the transaction, until the next `RemainingTimeout` entry up to 5 s later. The permission now stays.
  That is safe beside older brokers too, since a move never cleared `needsLeadershipCheck`, which stops a deposed leader from serving the transaction.
- A leader change between two transactions of one move left the first with offsets and the second deferred. Both selections skipped that producer.
  A new leader now completes the move whenever the producer has an open transaction with offsets, and then defers them together.

No format changes. A transaction that was under 1 s old at one leader change, and was moved in the 5 s before a second one, still cannot be deferred.

Tests: `ManyBlockersTest.newLeaderDefersATransactionThatWasJustMoved` and `newLeaderDefersTransactionsWhoseMoveWasInterrupted`.
