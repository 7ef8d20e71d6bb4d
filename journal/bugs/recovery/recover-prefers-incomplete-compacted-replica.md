# `recover` continued from a replica without its compacted records

- **Found by:** a reviewer, by reading, and reproduced in the simulator.
- **Showed:** three of five disks were lost. One survivor lagged and had all four keys. The other had installed a snapshot and one chunk. After `recover` no key was readable, and the command warned only about the latest records. An only survivor also lost the chunk that it had.
- **Cause:** the oldest snapshot precedes the chunks that replace its records, so the longer log was not the more complete one. An appointee adopted it even before `recover`. The new leader then took the missing range for an expired one, and deleted the chunks before it.
- **Fix:** a replica reports its first missing offset, and exports no snapshot while it has one, unless it leads. `recover` lists such a survivor, and archives it if another has more of those records. A leader replaces a lost range by an empty chunk.
- **Rejected:** merging the logs, since the entries between them are lost.
- **Cost:** two fields in an unreleased message. The archived replica's later records are only on disk. An appointee that asks an incomplete replica for its snapshot waits for the download's timeout.
- **Limit:** a lagging replica discards its own log when it installs its leader's snapshot. If it is then the only survivor, the loss is listed, not prevented.
- **Second fix:** a reviewer showed that such a replica looks like one whose records expired before its topic became compacted. `recover` archived the latest survivor of such a topic, with 1,000 acknowledged records.
  A restarted full follower that had freed its leader's deleted chunks was archived too.
  A replica is now archived only if a chunk precedes its missing range, and otherwise only listed. A complete replica's end offset also includes the entries that it has not applied since a restart.
- **Third fix:** that rule lost a complete survivor's records if the later one had received no chunk. An exported snapshot now states its source's start offset, and whether chunks hold the records before it (`SourceOffsets`).
  The receiver stores both, so it can prove its missing range without a chunk. This needs snapshot format 5, and so cluster version 3 when the snapshot is exported.
- **Test:** `CompactedRecoveryTest`.
