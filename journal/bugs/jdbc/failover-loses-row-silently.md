# A failover to an asynchronous standby lost rows silently (partly open)

- **Found by:** a reviewer of release 0.4.0's manual.
- **Showed:** after a promotion, three committed orders had no row, and no alert fired.
- **Cause:** a branch that the new primary lacks looks like one that is finished.
- **Fix:** the query before the prepare also returns the timeline, the WAL position and the transaction id, and each instance keeps those of its latest 100,000 calls.
  When the resolver sees a new timeline, a branch beyond the promotion's position is lost. For any other, `txid_status` decides. It alerts for each lost branch whose records committed.
  If the promotion's position is unknown, after a clean restart, two promotions or a return to the former primary, it alerts for every remembered branch with `XA_HEURHAZ`.
- **Rejected:** `txid_status` alone, because the new primary assigns the lost ids again. Refusing asynchronous standbys, because an ordinary role cannot see a standby's state,
  a disconnected standby is invisible, and a read replica or a demoted primary would stop all checkouts.
- **Cost:** about 10 MB for each committer, and one more query for each scan. The database must have PostgreSQL's WAL functions.
- **Open:** the positions end with their instance, so its lost rows are not reported. They would have to be stored with the records, and read back by a new consumer of all topics; that was not built.
  And if the new primary crashes before the resolver has seen it, it reports the end of that recovery as the promotion's position, which can hide a loss.
- **Test:** `JdbcCommitterIT.alertsForExactlyTheRowsThatAFailoverLoses`. `alertsIfAFailoverLosesTheRowOfAnInstanceThatHasEnded` is expected to fail.
