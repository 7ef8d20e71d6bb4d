# Equal offset commits were refused indefinitely

- **Found by:** an independent reviewer of [the ordering of equal commits](bug-equal-async-commits-undo-transaction.md), which caused it.
- **Showed:** a librdkafka member committed an unchanged offset every 150 ms. After a few conflicts, most of its commits failed for the rest of the run. No offset was wrong.
- **Cause:** each refusal passed its call's position on to the next equal request, which was therefore refused too.
- **Fix:** a commit of the stored offset succeeds without a write, which is right for a retry and for a new call. An ambiguous position expires after 15 s.
- **Cost:** an ambiguous retry that arrives over 15 s after its first attempt counts as a new call.
- **Test:** `PipelinedCommitTest.equalCommitsSucceedAgainAfterTheLastConflict`.
