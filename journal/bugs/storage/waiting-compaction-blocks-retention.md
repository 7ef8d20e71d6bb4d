# A compaction pass that waited for disk space blocked its partition's retention

- **Found by:** an independent tester of the operator's tools.
- **Showed:** a pass over a `compact,delete` topic took the brokers below their reserve. Lowering `retention.ms` and `retention.bytes` then freed nothing, until the leader was restarted.
- **Cause:** a pass waits for space without a limit, and a compacted partition's retention ran only between passes.
- **Fix:** retention also runs while the pass waits. The log then has the state of an interrupted pass, and a pass already tolerates a concurrent DeleteRecords.
  Ending the pass instead would make its successor fill any freed space with the same chunks.
- **Test:** `CompactionTest.appliesRetentionWhileAPassWaitsForDiskSpace`.
