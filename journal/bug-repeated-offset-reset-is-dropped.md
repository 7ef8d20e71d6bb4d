# A repeated offset reset succeeded without effect

- **Found by:** an independent reviewer of the fix for [retried commits](bug-refused-async-commit-undoes-transaction.md), which caused it.
- **Showed:** librdkafka's admin client was refused while a consumer committed. It repeated the reset after that consumer had closed, and got a success, but the offset stayed.
- **Cause:** the new call counted as a background retry, so the consumer's last commit superseded it.
- **Fix:** a commit without a membership is superseded only by what follows its own arrival. If a transaction or its own connection has committed since an equal, refused request, [those partitions](bug-retried-commit-drops-other-partitions.md) get the retriable error, which is correct for both kinds of caller.
- **Cost:** such an asynchronous commit reports an error, and such an admin call needs up to two more repetitions.
- **Tests:** `PipelinedCommitTest.repeatedResetReplacesAnotherClientsCommits`. The `retriedCommitKeeps*` tests now expect that error with the same offsets, and `laterTransactionSupersedesTheRetriedCommitOfAMember` expects a member's success.
