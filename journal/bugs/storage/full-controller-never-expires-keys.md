# Keys never expired on the only full controller

- **Found by:** an independent tester.
- **Showed:** its peers freed their keys, and it stayed full.
- **Cause:** the key horizon travels in the entries that it refused.
- **Fix:** for each refused append it asks the leader for the committed horizon (`GetKeyHorizon`), and drops tables by it. The horizon is not stored, since that would need space. Before the replica answers for a key it has either applied that horizon, or declared a loss, after which a key with an earlier creation time gets `OUTCOME_LOST`.
- **Cost:** two messages of wire version 3. A leader of an earlier release is not asked.
- **Test:** `KeyRetentionTest.keysExpireOnAFollowerWhoseDiskAloneIsFull`.
