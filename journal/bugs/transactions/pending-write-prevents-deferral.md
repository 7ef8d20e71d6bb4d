# Pipelined flushes prevented a deferral

An independent tester flushed a transaction more often than a write takes to replicate. It blocked readers for all of its 30 s. A pending write prevented
the deferral, and started no blocking timeout because it was assumed to be temporary.

The leader now holds that producer's new writes until the pending ones are applied (`Deferral.Phase.DRAINING`), and then selects the blockers again.
Counting pending writes as part of the blocker was rejected, since they may open further transactions. The held writes wait one more replication round.

Test: `DeferralTest.transactionThatAlwaysHasAPendingWriteIsDeferred`.
