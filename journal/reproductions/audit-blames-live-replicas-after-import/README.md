other

# After an import, the audit reports intact replicas as contradicting the state log

- **Promise:** docs/operations.md, Audit the outcomes: exit code 1 means that a marker contradicts the state log or that a commit's records are lost, and 4 that an outcome is lost. The audit is step 6 of the runbook that an import repeats.
- **Trigger:** a recovery loses a commit, and the surviving partitions get an abort marker for it. `verdict recover --import-node` then imports the excluded broker, which has the commit marker. That is the usual case under load.
- **Cause (from the output):** the audit requires all markers of a transaction with a lost outcome to agree, and includes the pre-recovery markers of `__recovered-N` in that comparison. It reports the replicas that it reads after the imported one.
- **Expected:** exit code 4, as before the import, or a line that names the imported partition as the other side of the difference.
- **Observed:** exit code 1, and "stock partition 0 on node 12 ... is ABORTED there, but OUTCOME_LOST in the state log" for every replica of the live topics, none of which has changed. The two markers do differ, but neither contradicts the state log, and no data is affected.
- **Repeats:** every run of this script, and 2 of 2 runs under load (48 and 51 disagreements; 0 before the import). `CONTROL=1` leaves the import out, and the audit exits with 4.
