# `backup create` never gave up on an unreadable partition

- **Found by:** an independent tester of the backups.
- **Showed:** after 100 s it had written 27 manifests and no restore point.
- **Cause:** the shards' idle entries made a manifest in each round, and every manifest counted as progress.
- **Fix:** a round with a failed read is progress only if it advances a group that was behind.
- **Cost:** none.
- **Test:** `BackupContinuityTest.creationFailsIfOnlyNewEntriesOfOtherGroupsCanBeRead`.
