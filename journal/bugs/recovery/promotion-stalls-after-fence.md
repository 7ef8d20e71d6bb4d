# A promotion could fail or hang after the fence

- **Found by:** an independent tester of the backups.
- **Showed:** with a distant store, it lost every race for a manifest's number to the archiver. After a kill between the closing of two chains, each repetition claimed that a standby was promoted. It gave up after 30 s of a failing store.
  A missing object of a superseded chain blocked it permanently.
- **Cause:** the only sign of a promotion was a last manifest in each chain. The promotion read the first point of every chain, and all its steps had one timeout.
- **Fix:** it first writes the object `closed`. Archivers read that before each manifest, and a repetition reads it to skip the final point. It reads only the ends of chains, and ignores the damage of superseded ones.
  From the fence on it retries without a limit. The read of the metadata before the fence had no retry at all, which the new test found.
- **Cost:** one read for each point. An archiver of 0.4.0 can still win the race, and the command then asks to stop it.
- **Test:** `PromotionFaultTest` fails, and kills the command at, every call of the store. `StandbyTest.plannedPromotionOutlastsAnOutageOfTheStoreAfterTheFence`.
