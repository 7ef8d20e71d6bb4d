# Readers waited for slow transactions after the burst of deferrals

- **Found by:** an independent tester of [an earlier fix](small-transactions-block-readers-together.md).
- **Showed:** under a light load of slow transactions, readers waited for each one's end once an event loop had deferred 4,096.
- **Cause:** only writes refill the rate limit, by a tenth each. A load with a larger share of slow transactions drains it at any rate.
- **Fix:** a transaction that has been open for 1 s without a vote is deferred even if the limit is empty (`BlockerSelector.isHeldOpen`). The limits on the number and size of deferrals still apply.
- **Rejected without a measurement:** a refill by time. Some light load exceeds any constant rate, and every rate also admits more copies of checkouts in an overload.
- **Cost:** beyond the burst, readers wait 1 s instead of tens of milliseconds. A commit with two round trips has no vote, so an overload that delays it by 1 s can now defer it beyond the rate.
- **Test:** `ManyBlockersTest.readersPassALightLoadOfSlowTransactions`. `rateLimitExcludesCommittingTransactionsWithoutAbortingThem` now covers the limit itself.
  In the script `slow-transactions-block-readers-after-burst`, the fifth round's records were missing after 5 s, and now arrive after 0.95 s.
