# Wide transactions stall a broker's event loops

**Trigger:** 320 stock producers each spread a transaction over 2,000 partitions within 20 s. All processes share three cores. There is no fault.

**Observed:** the broker misses its heartbeats and counts as down, so the checkouts of another process are `UNKNOWN`.

**Expected:** every checkout commits.

The checkouts have their own JVM, because the producers' threads and garbage collections would otherwise stop them inside the client.
