# The audit reports a lost commit as aborted (open)

- **Found by:** an independent run of the recovery runbook on real processes, under load.
- **Trigger:** destroy a majority of the controllers' disks while the survivor lacks the latest commits, run `verdict recover`, and then `verdict audit`.
- **Shows:** transactions with a commit marker, whose records were delivered, are listed as "ABORTED in the state log": 16,170 and 2,190 in two runs. A sampled handle resolves as `OUTCOME_LOST`.
- **Also seen:** with one lost commit, the audit found no disagreement although that handle got `OUTCOME_LOST`.
- **Cause:** not established. No fix was built, and there is no test.
