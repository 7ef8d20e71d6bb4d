# A broker that started together with a controller never connected to the running brokers

- **Found by:** an independent reviewer of [the second fix for clones](../recovery/clone-commits-in-original.md), which caused it.
- **Showed:** the only controller and one broker were upgraded together, with a host name in `controllers` and IP addresses as listeners. That broker's HTTP commits timed out.
- **Cause:** the controller inferred a move, and sent the running brokers' runs as former ones. The receiver never withdrew them.
- **Fix:** every node admits a run that reports to it.
- **Test:** `RelocationTest.brokerThatStartsWithMovedControllersReachesRunningBrokers`.
