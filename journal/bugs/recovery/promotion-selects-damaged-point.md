# A promotion selected a restore point whose objects were damaged

- **Found by:** the author of [the fix for missing objects](promotion-selects-incomplete-point.md), as its remainder.
- **Showed:** in the simulator, `backup promote` closed the backup and reported success, although one bit of the last point's object was wrong. No node of the standby could read that object.
- **Cause:** the command read only the last byte of each object. The standby's probe proves only the points before the last one.
- **Fix:** `Promoter.checkObjects` reads those objects and verifies their checksums, before the fence, and again for the points that follow that check.
- **Cost:** the command reads the last increment once. If the last point is the first of its chain, that is the whole chain, from one machine. This was not measured.
- **Test:** `PromotionFaultTest.refusesAPointWithADamagedObjectUntilItIsRepaired`.
