# Partitions cannot commit while a wiped broker is rebuilt and another voter lags (open)

**Found by** [the independent check](independent-check.md), finding 8. After its partial fix, 567 partitions had no serving leader for up to 37 s on saturated brokers, although two voters ran.
Commit calls are answered in time, but an open transaction can hold back its readers beyond its timeout + 15 s.

**Cause.** The wiped broker may not vote, so a commit needs the lagging voter, which must first copy what it lacks. That part is inherent. The controllers also appoint the wiped broker in turn, which costs further time.

**Not fixed,** and no change was tried. A new leader that served before a majority held its log could show records that are lost later.

**Test.** `SlowRecoveryTest.unblocksReadersInTimeDuringARebuildWithALargeBacklog`, expected to fail, limits the transfer rate. It also restarts the leader:
one that kept its term advanced its last stable offset at the timeout, without the lagging voter.
