# Partitions cannot commit while a wiped broker is rebuilt and another voter lags (open)

**Found by** [the independent check](../../decisions/independent-check.md), finding 8. After its partial fix, 567 partitions had no serving leader for up to 37 s on saturated brokers, although two voters ran.
Commit calls are answered in time, but an open transaction can hold back its readers beyond its timeout + 15 s.

**Cause.** The wiped broker may not vote, so a commit needs the lagging voter, which must first copy what it lacks. That part is inherent. The controllers also appointed the other replicas in turn, which cost further time.

**Fixed: the turns.** A leader whose lagging voter advances no longer reports that it lacks a quorum (`Replica.getCatchUpIndex`), so it keeps its appointment. The test's readers wait 73 s instead of 111 s, and its 3,000 commits need 60 s at the
limited rate. An appointee that is itself adopting a log is still replaced, because another replica may have that log already. `SlowRecoveryTest.keepsTheAppointeeWhileTheLaggingVoterCatchesUp` saw four appointments without the fix.

**Tried, and not kept:** a new leader applies its whole log and serves as soon as it has fenced a majority. The test's readers then waited 13 s instead of 111 s, but the 63rd seed
failed with `Replicas diverged`: a later leader replaced an entry that had been applied. So readers could see records that are lost later.

**Not tried:** serving reads up to a commit index that is stored on disk. The stored index lags, so it would not release the readers of the newest transactions, and writers would wait as before.

**What a fix for writers needs.** The lagging voter would have to store new entries behind a gap, and fill that gap later. It must meanwhile neither lead nor serve an appointee, since it lacks committed records.
Segments, checkpoints, retention and `verdict recover` all assume a log without gaps, so this was not built. An acknowledgement without the entries would break the promise of a majority's fsync.

**Test.** `SlowRecoveryTest.unblocksReadersInTimeDuringARebuildWithALargeBacklog`, expected to fail, limits the transfer rate. It also restarts the leader:
one that kept its term advanced its last stable offset at the timeout, without the lagging voter.
