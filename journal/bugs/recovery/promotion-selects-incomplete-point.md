# A promotion permanently selected a restore point without its objects

- **Found by:** an independent tester of the fixes of the backups.
- **Showed:** an asynchronous copy of the store had the last manifest, but not its data. The command reported the promotion, and every `follow` failed.
- **Cause:** a standby stays one point behind, so its answers to the probe prove nothing about the last point.
- **Fix:** before the probe, the command reads the last byte of each object after the previous point. It checks the points that have arrived since then before it stores the promotion.
- **Rejected:** selecting the previous point. The standby has applied all of its entries, including those that a restore must omit.
- **Cost:** one small read per object, in sequence. For the first point of a chain, those are all of the chain's objects. It does not verify their checksums.
- **Tests:** `PromotionFaultTest.refusesAnIncompletePointUntilItsObjectsArrive` and `refusesAnIncompletePointThatArrivesAfterTheProbe`.
