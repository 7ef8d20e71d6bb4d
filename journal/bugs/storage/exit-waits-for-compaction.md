# A controller's exit waited for a compaction

- **Found by:** an independent tester.
- **Showed:** the process stayed frozen for up to 34 s after SIGTERM or a fatal error.
- **Cause:** even `Runtime.halt` runs RocksDB's exit handler, which joins its threads.
- **Fix:** `ProcessExit` cancels the compactions. Since one may be blocked in the disk, it also starts a shell that sends SIGKILL after 2 s. An immediate SIGKILL would lose the exit status every time. `ExitOnOutOfMemoryError` runs the exit handlers too on JDK 17, so there `bin/verdict` does use SIGKILL.
- **Cost:** a blocked exit, or one for lack of heap, has status 137.
- **Test:** `ProcessExitTest`, for the watchdog.
