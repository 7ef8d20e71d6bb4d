# `recover` hid the compacted records of a partial copy

- **Found by:** a developer, with an independent reviewer's script for another lead. The second cause was found by reading.
- **Showed:** the only survivor had copied over 80 MB of a compacted partition. After the recovery, consumers got 2,536 records of 10 kB. `recover` had listed it as incomplete.
  Reproduced on real processes with `catch.up.rate.mib=1` and 3,000 records: a consumer that ran through the recovery got none, and a later one 625.
- **Cause:** the survivor's chunks end below its first uncompacted write, so `Retention.getLogStartOffset` started the partition at that write. The leader's next retention check, up to 5 s later, replaced the missing range by an empty chunk, which lowered the start offset again. A consumer that had reset its position by then skipped the chunks. Earlier tests read only after 30 s.
- **Second cause:** the cleaner recognized a recovery by an offset gap that starts at or above the missing range's end. If no write had followed an earlier recovery or restore, the two gaps were merged and started below it. The cleaner then deleted the chunks as expired.
- **Fix:** such a leader starts the partition at its chunks at once, except for those that [its source had deleted](catch-up-recovery-serves-overwritten-values.md). Both the start offset and the cleaner test the gap's end.
  On real processes, the running and the later consumer then got the same 511 records.
- **Cost:** a reader waits at the missing range for up to 5 s.
- **Limit, from reading:** below cluster version 3 a recovery logs no gap, so the chunks still count as expired.
- **Tests:** in `CompactedRecoveryTest`, `servesTheChunksOfAPartialCopyDirectlyAfterTheRecovery` and `keepsTheChunksOfAPartialCopyIfNoWriteFollowedAnEarlierRecovery`. `servesNoDeletedChunkDirectlyAfterTheRecovery` covers the exception.
