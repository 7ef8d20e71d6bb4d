# A running Java 3.9 producer ignored the leaders after a restore

**Found by** an independent tester of the operator's tools. 70 s after `health` had passed, every record for 2 of 3 partitions still timed out.

**Cause.** A restore took the leader epochs back to the backup's, and Kafka's clients ignore an epoch below one that they have seen. It also issued group ids again, which native clients of 0.1 remember.

**Fix.** The first metadata entry after a restore skips 10,000 epochs and 100,000 group ids, and one more of each per second of the backup's age (`MetadataRestore`). The age puts a second restore of the same backup above the first. The term of the latest entry shows whether that entry exists, so nothing new is stored, and a cluster that was restored earlier does not change.

**Rejected.** Restarting every client in the manual: the failure is silent for one that is forgotten.

**Cost.** None in formats or time.

**Test.** `RestoredMetadataTest`.
