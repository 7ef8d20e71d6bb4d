# Producers used a former partition count after a restart

- **Found by:** an independent tester.
- **Showed:** a few records of one key went to partition 0 instead of 1.
- **Cause:** that of [the restarted cluster that denied topics](restarted-node-denies-topics.md), which has the fix.
- **Test:** `StaleMetadataTest.gatewayGivesProducersOnlyCurrentMetadata`.
