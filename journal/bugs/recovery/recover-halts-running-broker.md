# `recover` halted a running broker

**Found by** an independent tester of the operator's tools. The broker halted with "Leader epoch must increase".

**Cause.** A metadata version is a log index, and the recovery reused indexes. The broker applied a delta of the recovered log to its image of the lost one.

**Fix.** The recovery skips the lost indexes, and publishes snapshots. See [the recovery of the metadata log](recover-empties-moved-partition.md), also for the cost.

**Test.** `MetadataRecoveryTest.runningBrokersReplaceTheirLostMetadata`.
