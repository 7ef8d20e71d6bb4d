# One client's frequent commits blocked another's for the same partition

Release 0.4.0 [replaces this mechanism](../../decisions/offset-commits.md). The rest describes release 0.3.0.

- **Found by:** a reviewer of the fix for [asynchronous commits](async-commits-stall-after-conflict.md).
- **Showed:** while one client committed a group's partition more than twice a second, another client's commits for it got `COORDINATOR_LOAD_IN_PROGRESS`. Release 0.2 refused them only if the offset changed during each retry's backoff.
- **Cause:** a commit that may be [pipelined](delayed-kafka-request.md) waits 500 ms for its connection's close, and the offset changed again during each wait.
- **Fix:** `OffsetContention`. No commit overwrites more than before.
  - A waiting commit reserves its offsets, so that other clients' commits wait behind it.
  - If other clients commit each conflicting offset at least every 750 ms, it instead waits up to 2 s for a commit that was sent after its own arrival. It is then acknowledged without a write, which equals applying it directly before that commit. A transaction's offset counts once it has committed.
- **Rejected:** applying the commit after the wait overwrites later commits. Letting any commit that arrives later supersede it lets an abandoned commit replace a later one.
- **Cost:** a contended commit takes up to 2.5 s, and a commit behind a reservation is repeated once. The Java admin client's deletions no longer wait, since it never pipelines.
- **Test:** `PipelinedCommitTest`.
