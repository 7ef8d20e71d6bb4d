# A restore turned ABORTED into COMMITTED

- **Found by:** an independent tester of the operator's tools.
- **Showed:** up to 342 handles changed their final answer, and consumers received those cancelled orders.
- **Cause:** a backup holds each replica's uncommitted entries. The continued cluster overwrote them, but after the
  restore another controller won the election and committed them.
- **Fix:** `backup restore` compares the controllers' logs (`ProvenPrefix`). It keeps the last entry that a majority
  holds, and that every replica with a later last term holds too: every possible leader has that entry. It marks that
  prefix as committed and removes the rest. If a voter's part is missing or damaged, or a membership change is in
  progress, it removes nothing, since the missing part may complete an acknowledged majority. The rest is then
  [withheld](recover-commits-uncommitted-tail.md). Rejected: a plain majority (Raft's figure 8), and log ends in the
  manifest, which older backups lack.
- **Cost:** each `backup restore` reads every controller's write-ahead log and checkpoint.
- **Test:** `UnprovenTailTest.restoreChangesNoAnswer`, `RandomLossTest`.
