# A failover to an asynchronous standby lost rows silently

- **Found by:** a reviewer of release 0.4.0's manual.
- **Showed:** after a promotion, three committed orders had no row, and no alert fired.
- **Cause:** a branch that the new primary lacks looks like one that is finished.
- **Fix:** the query before the prepare also returns the timeline, the WAL position and the transaction id, and each instance keeps those of its latest 100,000 calls.
  When the resolver sees a new timeline, a branch beyond the promotion's position is lost. For any other, `txid_status` decides. It alerts for each lost branch whose records committed.
  If the promotion's position is unknown, after a clean restart, two promotions or a return to the former primary, it alerts for every remembered branch with `XA_HEURHAZ`.
- **Rejected:** `txid_status` alone, because the new primary assigns the lost ids again. Refusing asynchronous standbys, because an ordinary role cannot see a standby's state,
  a disconnected standby is invisible, and a read replica or a demoted primary would stop all checkouts.
- **Cost:** about 10 MB for each committer, and one more query for each scan.
- **Test:** `JdbcCommitterIT.alertsForExactlyTheRowsThatAFailoverLoses`.

## Instances that have ended

The positions end with their instance. And if the new primary crashes before the resolver has seen it, it reports the end of that recovery as the promotion's position. Both hid a loss.

- **Fix:** every failover raises a `DatabaseFailoverException` (`FailoverReporter`). Idempotency keys record that alert, because the database could lose any such record.
  The alert precedes the key's commit, and a refused lookup counts as a missing key, so a failure repeats the alert instead of losing it.
- **Rejected:** a record with the WAL position in each commit, which would name the rows. It needs a topic, a consumer and a producer without the application's serializers, and adds a write to every checkout.
  A key for each megabyte of the WAL, as a high-water mark, because the megabyte of the promotion is always ambiguous under load.
- **Cost:** the alert names no rows, and also fires after a synchronous failover and at the first use of a database that was ever promoted.
- **Follow-up:** the first keys named only the timeline, so [a repeated failover was silent](repeated-failover-is-silent.md).
- **Test:** `alertsIfAFailoverLosesTheRowOfAnInstanceThatHasEnded`, and the script `jdbc-failover-is-silent-after-instance-ended`.

## Without the WAL functions

The first fix made every call fail if the role could not execute `pg_walfile_name`, which a managed service may withhold. Each connection now probes the functions. Without them, the committer logs a warning and detects no failover, as release 0.4.0 did.
`commitsAndSettlesWithoutTheWalFunctions` revokes that permission. No managed service was tested.
