# A repeated offset reset succeeded without effect

- **Found by:** an independent reviewer of the fix for [retried commits](refused-async-commit-undoes-transaction.md), which caused it.
- **Showed:** librdkafka's admin client was refused while a consumer committed. It repeated the reset after that consumer had closed, and got a success, but the offset stayed.
- **Cause:** the new call counted as a background retry, so the consumer's last commit superseded it.
- **Fix:** a commit without a membership is superseded only by what follows its own arrival. If a transaction or its own connection has committed since an equal, refused request, [those partitions](retried-commit-drops-other-partitions.md) get the retriable error, which is correct for both kinds of caller.
- **Why only the error is truthful:** a commit of 2 without a membership is refused, 3 is committed, and an equal commit of 2 arrives. If it is a consumer's retry, writing it undoes 3. If it is an admin client's new call, a success without a write loses an acknowledged reset. librdkafka builds both with `rd_kafka_OffsetCommitRequest`, and gives a retry a new correlation id, so the broker receives the same bytes. Waiting reveals nothing, and a consumer's handle can make admin calls too. An error without a write is the one remaining answer. The first refusal is [avoided](equal-async-commits-undo-transaction.md) if the transaction commits within 2 s.
- **Cost:** such an asynchronous commit reports an error, and such an admin call needs up to two more repetitions.
- **Tests:** `PipelinedCommitTest.repeatedResetReplacesAnotherClientsCommits`. The `retriedCommitKeeps*` tests now expect that error with the same offsets, and `retriedCommitOfAMemberSucceeds*` make their original assertions, including the success, for a member.
