# A slow uplink aborts large transactions

**Trigger:** a native producer commits 1 MB, and then flushes and commits 4 MB twice, over a link of 2 Mbit/s.

**Cause:** its probes wait behind its writes, so it changes its gateway and sends the writes again.

**Expected:** all three transactions commit, and each byte is sent once. See [the bug's record](../../bugs/transactions/slow-uplink-causes-gateway-livelock.md).
