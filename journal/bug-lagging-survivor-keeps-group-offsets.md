# After `recover` from a lagging survivor, a group skips new records (open)

- **Found by:** an independent tester who reviewed the fixes of restore and `recover`.
- **Showed:** the survivor lacked 30 consumed records. kcat, and a Java group without leader epochs, got 30 of the 60 records of a later transaction.
- **Cause:** `OffsetOrigins` rewinds only when the Raft group id changes. A recovered partition keeps its id, so an offset beyond its end stays valid.
- **Mitigation:** the manual and the command's output tell the operator to reset such offsets before any producer starts. With that step,
  the tester's script delivers 60 of 60.
- **Rejected:** limiting an offset to the log end when it is fetched, which fails once new records pass it; and resetting all groups with
  `--shift-by 0`, which erases the offset metadata that `AtMostOnceConsumer` needs.
- **Next design:** before a recovered partition accepts a write, it commits a recovery count and its end offset to the metadata log. An
  offset's origin includes that count, and a coordinator lowers the offset to the smallest end of all later recoveries. This needs a new
  metadata entry, a snapshot format and a barrier in the leader, and was not attempted.
- **Test:** `OffsetRecoveryTest.rewindsOffsetBeyondTheEndOfALaggingSurvivor`, which is expected to fail.
