# Running producers are aborted after a majority of brokers has rejoined

**Trigger:** two of three brokers lose all packets for 3 to 7 s, while 18 producers each have an open transaction.

**Cause:** the connection with a producer's pings recovers over 2 s after those of the replicas.

**Expected:** no transaction aborts as `PRODUCER_LOST`. It is a race; see [the bug's record](../../bugs/transactions/rejoining-majority-aborts-live-transactions.md).
