# After an import, the audit reported intact replicas as contradicting the state log

- **Found by:** an independent tester of the recovery, with [this script](../../reproductions/audit-blames-live-replicas-after-import/README.md).
- **Showed:** `verdict audit` exited with 1, and named live replicas whose abort markers were correct.
- **Cause:** it requires the markers of a lost outcome to agree. An imported replica has the commit marker from before the recovery that aborted the transaction elsewhere.
- **Fix:** the markers of each topic `__recovered-N` are compared only among themselves. The audit lists both markers, and exits with 4.
- **Cost:** such a topic can also hold partitions that the surviving metadata lacked, whose markers of lost outcomes are no longer compared with the other topics'.
- **Test:** `AuditReportTest.listsTheMarkerOfAnImportedTopicBesideTheAbortOfARecovery`.
