# A full disk kept each partition's last segment

- **Found by:** a tester's lead, reproduced in the simulator.
- **Showed:** neither `retention.bytes=0` nor deleting all records freed that segment, of up to 128 MiB per partition.
- **Cause:** only closed segments are deleted, and a full disk refuses the writes that would close it. One with only chunks did not even close by age.
- **Fix:** a full replica closes its last segment in both cases. A positive `retention.bytes` still keeps it, because that size is a promised minimum.
- **Cost:** one segment head per partition, from the reserve.
- **Tests:** in `CompactionTest`, `zeroRetentionSizeFreesTheActiveSegmentOfFullDisks` and `fullReplicaFreesAnActiveSegmentWhoseRecordsAreDeleted`.
