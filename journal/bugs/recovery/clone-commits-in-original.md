# A clone's HTTP service committed in the original cluster

- **Found by:** an independent reviewer of [the first fix for clones](cloned-cluster-erases-original.md).
- **Showed:** commits over a clone's HTTP service were `COMMITTED`, but their records and keys were in the original.
- **Cause:** a node avoided only the addresses that it had witnessed. Those lack its own, and those of brokers that it never met. An empty node got the former runs only at its first start.
- **Fix:** a node avoids its own former address too, and the controllers send the former runs to every starting node. A controller removes a run from that list once the run reports to it.
- **Limit:** the list has each broker's last run only. Outdated metadata could name an earlier run of a broker that the node never met.
- **Test:** `RelocationTest.restartedNodeThatNeverMetAnOriginalBrokerDoesNotContactIt`.
