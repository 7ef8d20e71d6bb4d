# After a recovery, a running producer aborts every transaction with offsets

- **Found by:** an independent tester of the recovery.
- **Showed:** the documented loop had a commit in flight when the controllers lost their majority of disks. After `verdict recover`, each of its transactions aborted with "no outcome yet".
- **Cause:** a transaction whose outcome is lost never gets one, and only an outcome ended its part in the check for overlapping offsets.
- **Fix:** `OffsetOrder` forgets a transaction when the driver finishes it, with or without an outcome. It costs nothing.
- **Test:** `OffsetOrderTest.transactionWithALostOutcomeHoldsBackNoLaterOffsets`.
