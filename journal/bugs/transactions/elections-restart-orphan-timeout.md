# Elections restarted the timeout of an orphaned transaction

- **Found by:** a review of `OrphanedTransactions`, and reproduced in the simulator.
- **Showed:** a stock transaction whose only topic was deleted still accepted writes after its timeout.
- **Cause:** only the shard's leader measured the timeout, and a partition's outage reset it too.
- **Fix:** every replica measures it, and an outage only pauses it. A logged start time was rejected, because it would count outages.
- **Cost:** followers also scan the registrations each second.
- **Limit:** after all controllers restart at once, they measure from their start. A single one [adopts its peers' measurements](../cluster/rotating-controller-pauses-extend-timeout.md).
- **Test:** `OrphanedTransactionTest.timesOutAcrossElections`.
