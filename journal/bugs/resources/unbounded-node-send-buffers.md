# Unsent messages to nodes had no limit in sum

- **Found by:** reading the queues after [held buffers had exhausted the direct memory](../../decisions/fault-injection.md). No node was seen to fail from it.
- **Showed:** in the test, two connections to a node that does not read accepted 56 MiB each, with a budget of 64 MiB.
- **Cause:** each connection had a limit of 64 MiB, but only clients shared a budget.
- **Fix:** unsent bytes beyond 4 MiB per connection count against a second budget, a quarter of the heap. A connection that grows beyond it is closed, as at its own limit. Sharing the clients' budget would let them displace replication, and charging every byte would close healthy connections.
- **Cost:** a burst of large messages to many nodes can close connections. The uncharged 4 MiB still grow with the number of connections. The simulator's transport has no such budget.
- **Test:** `NettyNetworkTest.boundsTheSumOfUnsentBytesToNodes`.
