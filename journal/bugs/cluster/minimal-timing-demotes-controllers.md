# The lowest valid timing settings demoted healthy controllers

- **Found by:** an independent tester of the settings' limits.
- **Showed:** with all three `timing` settings at 20, `verdict health` stayed "Degraded" with "an event loop has stalled for 100 ms".
- **Cause:** `LoopWatchdog` counted ticks of a constant 100 ms. A running loop misses one or two, and the stall timeout was 100 ms.
- **Fix:** the tick is the lowest of the three settings, so the stall timeout is at least five ticks. It is still 100 ms by default.
- **Rejected:** subtracting one tick. Two loops that tick at nearly the same time can miss two of each other's ticks.
- **Cost:** none.
- **Test:** `MinimalTimingTest`.
