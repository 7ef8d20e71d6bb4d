# A paused relay kept its partitions

- **Found by:** `LinkRoutingTest.failedRelayIsReplaced`, after a change of random draws made the paused broker the relay of another broker's heartbeats.
- **Cause:** the metadata leader then heard only one of three brokers, and suspected its own isolation. So it left the paused broker's leaderships as they were for the whole pause of 5 s,
  although both other brokers soon reported that broker as silent. Their reports counted only for brokers that were up.
- **Fix:** a silent broker that its peers miss too is down, even while the controller may be isolated.
