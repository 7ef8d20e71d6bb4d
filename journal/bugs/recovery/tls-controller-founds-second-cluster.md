# An empty controller with TLS founded a second cluster beside its running broker

- **Found by:** an independent tester who reviewed the fixes of restore and `recover`, in 2 of 4 starts on a loaded machine.
- **Cause:** the founder waits 1 s for running nodes to connect, and learns of one only after the TLS handshake.
- **Fix:** with TLS it waits 10 s. This remains a timeout: a broker that needs longer counts as [cut
  off](empty-controllers-found-second-cluster.md).
- **Cost:** a secure cluster's first start takes up to 9 s longer.
- **Test:** `FoundingDelayTest`.
