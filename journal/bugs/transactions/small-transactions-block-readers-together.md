# Transactions beyond a limit on deferrals had no blocking timeout

An independent tester held 18 transactions of 1 MB open in one partition, which blocked readers for 59 s. Another saw the same with 5,000 small ones.
The selection of blockers to abort shared the size check of deferrals, ignored their rate and number, and gave up above 4,096 open transactions.

A blocker that one of these limits excludes now gets the blocking timeout (`BlockerSelector.Obstacle.LIMIT`). Readers wait 10.1 s in the first case.
Attempts of `commitRecords` are exempt, because their retries would amplify an overload. For the same reason only their aborts are rate limited.

The cost is that such transactions are aborted, whereas they could commit before. Above 4,096 open transactions, a partition scans all of them every 0.4 s, unless the first is committing.

The first version also aborted the blockers that the rate limit excluded. Only writes refill that limit, and a tester of this fix showed that 20 slow producers at 2.3 transactions per second exhausted it, and were then aborted permanently.
Such blockers again wait, as in release 0.4.0 (`ManyBlockersTest.rateLimitOnDeferralsAbortsNoTransaction`). Their readers waited too, [until a later fix](slow-transactions-block-readers-after-burst.md).

Two options were rejected without being built:

- Without the limit on the sum, each later write of the producer could cause a copy of any size, once per second.
- Aborting only the excess would leave readers 16 MiB behind a producer that keeps adding transactions.

Test: `ManyBlockersTest.transactionsBeyondALimitAreAbortedAtTheBlockingTimeout`.
