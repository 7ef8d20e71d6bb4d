# `recover` outvoted an unreachable survivor

- **Found by:** an independent reviewer of [the fix for full survivors](recover-fails-with-full-survivor.md), which caused it. No release had this bug.
- **Showed:** of five replicas, three were lost, one was full and one was down. The last one returned, and truncated 1,000 acknowledged records.
- **Cause:** the full survivor and the substitute that had copied it formed a majority.
- **Fix:** a substitute becomes a voter only if every member has answered.
- **Test:** `CompactedRecoveryTest.waitsForAnUnreachableSurvivorBesideAFullOne`.
