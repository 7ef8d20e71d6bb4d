# The warm-up never ends if a controller's disk fills

- **Found by:** an independent tester of full disks.
- **Showed:** 90 s after the disk had filled, the warm-up still ran, and kept up to 55 MiB of scratch files.
- **Cause:** the scratch stores' workers retried their writes without a limit, and the warm-up joined them before it deleted its files.
- **Fix:** the warm-up interrupts its workers, which ends `DiskSpace.retryUntilWritten`. Its wait for the scratch brokers has a timeout too. It costs nothing.
- **Test:** `ThreadWorkerFactoryTest.abortEndsATaskThatWaitsForDiskSpace`.
