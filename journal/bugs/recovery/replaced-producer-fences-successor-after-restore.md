# Open: after a restore, a replaced producer reopens by itself and fences its successor

- **Found by:** an independent tester of producers that run through a loss.
- **Showed:** producer B had replaced A after the backup. Both ran through the restore, against its runbook. A then committed again, and B was fenced permanently.
- **Cause:** only an idle producer with a `transactional.id` refrains from reopening. After any transaction of a lost epoch, `TransactionDriver` reopens, and A's epoch is the latest of the restored state. Release 0.4.0 does that too, by its code.
- **Not built:** the shard could refuse to reopen an epoch that a loss has closed, as the fault model says. Every running producer with a `transactional.id` would then end at each recovery, and the planned promotion must stay exempt.
- **Test:** `LossDeclarationTest.replacedProducerCommitsNothingAfterARestoreLosesItsSuccessor` is expected to fail.
