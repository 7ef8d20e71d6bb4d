# `recover --import-node` refused a node that is also a controller

- **Found by:** the author of the import, as its limit.
- **Showed:** with combined roles, the records on an excluded node's disk could only be read with `verdict log dump`.
- **Cause:** the node's metadata log and shards are of the abandoned history, and the plan had no edit for them.
- **Fix:** the plan archives those logs, as it does an incomplete compacted replica. The activation also moves the key stores aside, so the node rejoins each group empty.
- **Cost:** the controller copies all keys again.
- **Tests:** `CombinedNodeTest.importsTheRecordsOfAnExcludedNodeButNotItsKeys`, and [a script](../../reproductions/import-refuses-controller/README.md) with real key stores.
