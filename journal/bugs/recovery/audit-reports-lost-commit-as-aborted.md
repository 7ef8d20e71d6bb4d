# The audit reports a lost commit as aborted

- **Found by:** an independent run of the recovery runbook on real processes, under load.
- **Trigger:** destroy a majority of the controllers' disks while the survivor lacks the latest commits, run `verdict recover`, and then `verdict audit`.
- **Shows:** transactions with a commit marker, whose records were delivered, are listed as "ABORTED in the state log": 16,170 and 2,190 in two runs. With one lost commit, the audit found no disagreement. The handles resolve as `OUTCOME_LOST`.
- **Cause:** after a loss a shard has two answers, one for partitions and one for clients, and the audit got only the first. That is the presumed abort of a closed epoch, or a commit that the recovery settled from a marker, which explains both symptoms.
- **Fix:** `DecisionStates` also names the transactions whose handles get `OUTCOME_LOST`. The audit lists each once with its marker, and exits with 4. It compares their markers with each other, so a partial commit is still a disagreement.
- **Rejected:** counting them as disagreements. Exit code 1 means a defect, and every accepted loss would then hide one.
- **Tests:** `RecoveryIT.auditListsDeliveredCommitsThatTheStateLogLost`, `AuditReportTest`.
