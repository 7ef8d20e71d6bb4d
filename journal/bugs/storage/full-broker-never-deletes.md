# Retention freed nothing on a full follower

- **Found by:** an independent tester.
- **Showed:** after the retention was shortened, a full broker kept all its 135 MiB and stayed full.
- **Cause:** it refused the marker of its last transaction, whose segment it therefore kept, and it waited for space before it downloaded the snapshot that would have replaced its log.
- **Fix:** a partition's snapshot is downloaded on a full disk too. It is still installed only once the leader's log starts after the follower's end, since it could otherwise discard acknowledged entries. Accepting only markers is impossible in a contiguous log.
- **Cost:** the snapshots use the reserve until the next checkpoint.
- **Test:** `RetentionTest.fullFollowerDeletesALogThatEndsInAnOpenTransaction`.
