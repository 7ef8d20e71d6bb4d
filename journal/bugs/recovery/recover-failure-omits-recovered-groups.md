# A failed `recover` did not report the groups that it had recovered

- **Found by:** an independent reviewer of [the wait for every replica](recover-halts-returning-learner.md).
- **Showed:** a command that failed for one waiting group recovered the others, and printed only the error. A repetition no longer listed them.
- **Cause:** the findings were only a return value.
- **Fix:** the procedure records each group before it changes it. At a failure, the command prints those groups, their consequences and the suspended settings on standard error.
- **Limit:** that list omits moved, unknown and recreated partitions, and is text even with `--json`.
- **Test:** `LearnerRecoveryTest.reportsTheGroupsThatAFailedRunRecovered` covers the findings, but not the printing.
