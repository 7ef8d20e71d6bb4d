# A recovery just after an upgrade declared no loss

- **Found by:** an independent tester of upgrades.
- **Showed:** a key committed twice despite its creation time.
- **Cause:** the survivor had missed the rise of the cluster version, and logged the record of version 1.
- **Fix:** a declaration uses the latest version, unless `cluster.version.max` or a connected node of an older release
  forbids it (`LossDeclarer.selectVersion`).
- **Cost:** an older controller that is unreachable during the recovery must be upgraded before it returns.
- **Test:** `LossVersionTest.survivorThatKnowsNoClusterVersionDeclaresTheLoss`.
