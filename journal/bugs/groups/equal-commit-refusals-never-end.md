# Equal offset commits were refused indefinitely

- **Found by:** an independent reviewer of [the ordering of equal commits](equal-async-commits-undo-transaction.md), which caused it.
- **Showed:** a librdkafka member committed an unchanged offset every 150 ms. After a few conflicts, most of its commits failed for the rest of the run. No offset was wrong.
- **Cause:** each refusal passed its call's position on to the next equal request, which was therefore refused too.
- **Fix:** a commit of the stored offset succeeds without a write, which is right for a retry and for a new call.
- **Limit:** rapid, equal commits of another offset may still be refused until they pause. The simulator did not reproduce that.
- **Test:** `PipelinedCommitTest.ambiguousCommitOfTheStoredOffsetSucceeds`.
