# A load simulation's first run differed from its later ones

- **Showed:** `LoadSimulationTest.carriesHalfThePeakAndReplaysExactly` failed when it ran alone. Three runs of one plan in one JVM had the trace hashes A, B and B, also at 99a55921.
- **Cause:** the instruction counter omits class initializers, but not other lazy initializers, such as that of `KeyDigest`'s thread-local digest. So a result depended on whether an earlier test had run on that thread.
- **Fix:** `LoadRunner` runs a plan of one second when it creates a class loader. The three hashes are then B, B and B.
