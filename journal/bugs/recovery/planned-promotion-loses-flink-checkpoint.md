# A planned promotion lost a completed Flink checkpoint

- **Found by:** an independent tester of the backups.
- **Showed:** the fence fell between a sink's flush and its commit. The command printed "Nothing is lost", the checkpoint completed, and the restored job lacked 190 of 1,500 records.
- **Cause:** the standby closed every producer epoch, as after a recovery. A recovery must, because a partition may lack acknowledged writes. The final restore point has them all.
- **Fix:** after a lossless promotion, each shard logs `StartLosslessGeneration`, which leaves the epochs of Kafka producers open. Their transactions continue on the standby, as after a restart.
  Native epochs still close, because the fenced primary's readers pass native transactions.
- **Rejected:** refusing the promotion while a transaction is open. A running Flink job always has one, and a check without a race would need a second, revocable fence.
- **Second fix:** the record needs cluster version 5, and at version 4 the command only printed that the transactions abort. It now refuses before the fence, whether or not one is open, and names the upgrade.
  A primary that is already fenced at version 4 is still promoted, since the fence cannot be lifted. Only then does the command report aborted transactions.
- **Examined:** a controller that starts empty has no `RestoreMarker`, but never starts the generation. A leader appends that record before it changes the membership,
  so the record precedes the entry that makes such a controller a voter. `FencedPrimaryTest.controllerThatStartsEmptyKeepsAStockTransaction` covers it.
- **Cost:** a cluster at version 4 has no planned promotion, even without Kafka transactions.
- **Tests:** `FencedPrimaryTest.stockTransactionCommitsAfterAPlannedPromotion`, `stockTransactionNeverCommitsAfterAnUnplannedPromotion`, and `Version4PromotionTest`.
