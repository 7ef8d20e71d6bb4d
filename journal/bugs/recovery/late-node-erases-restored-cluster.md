# One node that missed a restore erased the restored cluster

- **Found by:** an independent tester of the operator's tools.
- **Showed:** a broker returned with its old disk, and all six restored nodes set their logs aside.
- **Cause:** any single witness could declare a directory an old copy, which a restored directory is on purpose.
- **Fix:** a directory signs its incarnation ids with a secret that backups omit (`IncarnationKey`). Evidence of an
  unknown run with a valid signature still proves an old copy. Other evidence shows only that a restore separates the
  two nodes, and closes the connection. A starting node sends its evidence before its query, so it never gets a
  controller majority of the other history, and never serves. Only such a majority makes a node discard its logs. A
  restored node holds a peer's messages until that peer has answered its challenge. Rejected: a restore id whose absence
  discards logs, since a trial restore would erase the original; and ignoring minorities on every restored directory,
  which would weaken the detection of old copies for good.
- **Cost:** the file `incarnation-key`. The operator must empty the late node's directory.
- **Test:** `ConflictingHistoryTest`, `RandomLossTest`. The original script commits a key without a creation time after
  the restore, which is [now refused](known-plain-rollback.md), so it was run with a creation time.
