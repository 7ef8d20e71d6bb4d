# Resolutions took 10.9 s after a restart of all nodes (open)

**Found by** [the independent check](independent-check.md), finding 15: twelve nodes restarted at once on 8 vCPUs. The controllers accepted connections 7 s before they served, and the slowest resolution ended 3.9 s after that.

**Cause, from reading.** A node listens before it starts its components, because the nodes' startup checks ask each other for witnessed positions (`Node.startCheck`). It then loads its classes and
opens its key stores, which takes seconds on a saturated machine.

**Not fixed.** Binding the port after the check would make nodes that start together wait for each other. Starting the components before the check would run a disk that may be rolled back.
Neither would answer sooner after the restart. No change was tried, and the run was not repeated.

**Test.** `SlowRecoveryTest.resolvesInTimeAfterALongStartup`, expected to fail, models the JVM's start as a pause of 11 s between listening and serving, so it cannot measure a faster start.
With a pause of 7 s the resolution is in time: the 3.9 s were not reproduced. Every seed checks the protocol's share, by resolving within 10 s of restarting a bare majority.
