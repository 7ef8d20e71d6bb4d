# A fast clock deleted restore points

- **Found by:** an independent tester of the backups.
- **Showed:** a controller's clock was one hour fast for 3 s, and a point expired after 20 s of a retention of 60 s.
- **Cause:** `ChainSurvey` measured a chain's span by the wall clock times of its points.
- **Fix:** it uses the shards' log times, which manifests of 0.4.0 have too. It takes the smallest span, less the 2 s by which an idle shard's last entry can precede a cut.
- **Cost:** the time for which the cluster is down does not count, so chains last that much longer.
- **Test:** `BackupClockTest.fastClockExpiresNoRestorePoint`.
