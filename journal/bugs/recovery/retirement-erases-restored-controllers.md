# A retirement from before a restore discarded restored controllers

- **Found by:** an independent tester of restores.
- **Showed:** two restored controllers set their logs aside at their next start.
- **Cause:** a restore brings retired directory ids back. An empty node accepted the retirement from a node that missed
  the restore, and applied it to the controllers' current runs.
- **Fix:** in a restored cluster, a node accepts a forwarded retirement only if it names the last run that it knows.
- **Cost:** there, a node that knows another run, or none, is no witness of a later recovery's retirement.
- **Test:** `ConflictingHistoryTest.retirementOfTheAbandonedHistoryDiscardsNoRestoredDirectory`.
