# Idle workers kept old checkpoints on the heap

- **Found by:** an independent tester of the limits.
- **Showed:** three brokers of 384 MiB had full offsets, records of 900 kB, stalled fsyncs, a pause and a restart. One exited with `OutOfMemoryError`.
- **Wrong guess:** the cache, the page pool and the followers' unsynced entries were thought to exceed the 3/8 of the heap that the budgets leave. In a heap dump, they had about 46 MiB.
- **Cause:** that dump had 340 MiB live, of which two checkpoints held 130 MiB, although only one runs at a time. A worker thread kept its last task in a local variable while it waited for the next.
  The task of a segment's sync refers to its whole checkpoint, with a snapshot of all offsets and every unapplied entry. There are eight such workers, and seven of them run only when a checkpoint is overdue.
  So each could keep a different old checkpoint indefinitely.
- **Fix:** a worker takes and runs each task in a method of its own.
- **Cost:** none.
- **Margin:** the same load then passed, but full collections still left up to 331 of 384 MiB. Four dumps had 254 to 272 MiB live, and G1 wasted 22 to 31 MiB more on large arrays.
  Outside the budgets were the running checkpoint's entries (up to 25 MiB), the cache with its free pages (up to 66 MiB), and once 83 MiB of the undo log that only `fault.injection.enable` keeps.
  The free pages, up to 19 MiB, are now dropped while the entries exceed the cache's budget (`CacheBudgetTest`).
- **Test:** `ThreadWorkerFactoryTest.releasesTheLastTaskOfAnIdleWorker`.
