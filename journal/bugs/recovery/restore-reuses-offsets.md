# After a restore, a reader with an external checkpoint skipped new records

- **Found by:** reading, as the limit of [the same fix for `recover`](lagging-survivor-keeps-group-offsets.md).
- **Showed:** a reader had stored an offset from after the backup outside the cluster. It never got the new records below that offset.
- **Cause:** a restore rolls back the groups' offsets and the logs, so new records reused the offsets of lost ones.
- **Fix:** a restore skips at least 100,000 leader epochs, and a leader whose epoch is that far above its log's last entry logs `SkipOffsets` first. That also works for a leader that started with an empty disk.
- **Cost:** after a restore, every group's lag is about 10^15 until it commits beyond the gap. It needs cluster version 3 when the first leaders are appointed.
- **Test:** `RestoredMetadataTest.noRestoreReusesTheOffsetOfALostRecord`.
