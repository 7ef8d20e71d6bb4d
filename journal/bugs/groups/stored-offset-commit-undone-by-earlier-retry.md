# A commit of the stored offset was undone by an earlier commit's retry

Release 0.4.0 [replaces this mechanism](../../decisions/offset-commits.md). The rest describes release 0.3.0.

- **Found by:** an independent reviewer of earlier fixes.
- **Showed:** after a successful rewind to offset 20, a librdkafka group ended at 60. No release had this bug.
- **Cause:** [that commit writes nothing](equal-commit-refusals-never-end.md), so it did not supersede the retry of 60.
- **Fix:** it is refused while the connection expects the retry of a different commit.
- **Test:** `PipelinedCommitTest.commitOfTheStoredOffsetIsRefusedWhileAnotherRetryIsDue`.
- **Open:** its script still fails, in 1 of 908 rounds instead of 74 of 404. A build without either change fails in 2 of 930. That cause is unknown.
- **Open:** its script still fails in about 1 of 900 rounds, because [a rewind can count as a retry](synchronous-rewind-matched-as-retry.md).
