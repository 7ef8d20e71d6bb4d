# Resolutions took 10.9 s after a restart of all nodes (open)

**Found by** [the independent check](../../decisions/independent-check.md), finding 15: twelve nodes restarted at once on 8 vCPUs. The controllers accepted connections 7 s before they served, and the slowest resolution ended 3.9 s after that.

**Cause, from reading.** A node listens before it starts its components, because the nodes' startup checks ask each other for witnessed positions (`Node.startCheck`). It then loads its classes and
opens its key stores, which takes seconds on a saturated machine.

**Not fixed.** Binding the port after the check would make nodes that start together wait for each other. Starting the components before the check would run a disk that may be rolled back.
Neither would answer sooner after the restart. The run was not repeated.

**Tried, and not kept:** loading the server's classes and RocksDB's library before listening. That shortens the time that the promise counts, but delays every first answer.
Three controllers restarted at once on a saturated machine, three times with each build, alternately:

| Build | From the start until a majority listens | From then until it serves | Sum |
|---|---|---|---|
| unchanged | 3.0 to 4.6 s | 1.6 to 2.8 s | 4.6 to 7.4 s |
| preloading | 6.3 to 8.5 s | 0.4 to 0.7 s | 6.7 to 9.2 s |

No change can bound that time: a process that listens but gets no CPU for 10 s answers nothing, and that is what the test models.

**Test.** `SlowRecoveryTest.resolvesInTimeAfterALongStartup`, expected to fail, models the JVM's start as a pause of 11 s between listening and serving, so it cannot measure a faster start.
With a pause of 7 s the resolution is in time: the 3.9 s were not reproduced. Every seed checks the protocol's share, by resolving within 10 s of restarting a bare majority.
