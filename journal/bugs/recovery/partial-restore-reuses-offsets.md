# A restore that `recover` completed reused offsets

- **Found by:** an independent reviewer of [an earlier fix](restore-reuses-offsets.md).
- **Showed:** after a restore with one controller's part of three, a reader with an external checkpoint got 5 of 10 new records.
- **Cause:** only the first metadata entry after a restore skips the leader epochs that cause the offset gap, and here that entry started the recovery.
- **Fix:** that entry skips them too.
- **Test:** `RestoredMetadataTest.restoreThatARecoveryCompletesReusesNoOffset`.
