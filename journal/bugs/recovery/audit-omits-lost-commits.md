# The audit omitted three kinds of lost commits

- **Found by:** two independent testers of the recovery, and a reviewer of the journal.
- **Cost:** the report grows with the loss, by about 300 bytes of heap per commit. `MarkRecovery` and `MarkerPage` each have one more tagged field.

| Showed | Cause | Fix | Test in `RecoveryAuditTest` |
|---|---|---|---|
| A partition lost every replica and 20 commits, and the audit printed "Disagreements: 0". | The partition continues under a new group id, and the commits name the former one. | `MarkRecovery` has the former id. | `namesTheCommitsOfAPartitionThatLostEveryReplica` |
| One recovery covered a shard and a partition. An order was delivered in one topic and lost in another, and was not named. | The audit ignored every commit whose handle gets `OUTCOME_LOST`, also as the predecessor of a search. | It names each commit that partitions deliver. A predecessor proves the order if the shard's log contains it. | `namesADeliveredCommitWhoseHandleGetsNoOutcome` |
| Only 1,000 lost commits were listed. With many recovered partitions, a search also stopped after as few as 100 commits, without a notice. | Both were fixed limits. | The lists for reconciliation have no limit. A full search continues in another round, until it reaches a commit that wrote after the recovery. | `namesEveryCommitOfALossThatExceedsOneRound` |

A partition that loses every replica twice also loses the first former id, so the audit must run between the two recoveries. The metadata would keep every id, but each client and node would then carry them permanently.
