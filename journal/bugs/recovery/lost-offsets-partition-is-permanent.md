# A lost partition of `__consumer_offsets` never came back

**Found by** an independent tester of the operator's tools. After three brokers lost their disks, `recover` found nothing, and the groups of those partitions never worked again.

**Cause.** `recover` asked only surviving voters. The documented remedy, deleting the topic, is refused for the offsets topic.

**Fix.** `recover` lists the partitions of which every broker has answered and none has a replica with entries or a vote. With `--accept-data-loss` it checks that again, and replaces each by an empty one (`PartitionRecreation`). The new group id aborts the open transactions that wrote to the lost partition, and keeps a returning disk out of the new log. Allowing the topic's deletion would have lost its intact partitions. It costs one admin operation of wire version 3, and no format change.

**Test.** `MetadataRecoveryTest.recreatesOnlyPartitionsWithoutSurvivor`.
