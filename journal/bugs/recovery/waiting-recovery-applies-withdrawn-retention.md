# A broker deleted records by a withdrawn retention while `recover` waited

- **Found by:** an independent tester of [an earlier fix](recover-applies-withdrawn-retention.md).
- **Showed:** a running survivor deleted all 300 records while the recovery waited for a substitute broker.
- **Cause:** only the entry that ends a recovery suspended retention, but the new leader confirms its metadata from the entry that starts it.
- **Fix:** the start entry suspends retention and compaction, so no confirmed version has the outdated settings. Rejected: a check of the broker's registration, which each user of a confirmation would need.
- **Cost:** none beyond the earlier fix.
- **Test:** `MetadataRecoveryTest.suspendsRetentionWhileItWaitsForABroker`. Without the fix it fails on the published settings; the deletion itself showed only on real processes.
