wrong answer

# PollGuard rewinds to a poll that has already committed, so a transactional listener commits its output twice

- **Promise:** I2: each record is processed exactly once. New in 72cf09e6.
- **Trigger:** Spring Kafka 4.2.0 with `fixTxOffsets`. While one input partition is offline, the group rebalances, and the application calls `pause()` and then `resume()` on the container.
- **Cause:** `pause()` ends the poll with a `WakeupException`, which Spring turns into an empty result. `PollGuard.invoke` clears `firstOffsets` only if the poll returns, so it still has the previous poll's. `savePositionsIfNeeded` then waits for the offline partition's position and throws (here for the wakeup of `resume()`, and by reading also after 60 s). The guard seeks to those stale offsets: "Seeking to offset 0 for partition orders-0", whose committed offset is 2. Clearing `firstOffsets` before each poll should fix it.
- **Expected:** `order-1 order-2 order-3 refund-1`.
- **Observed:** `order-1 order-1 order-2 order-2 order-3 refund-1`.
- **Repeats:** 3 of 3 runs. `CONTROL=1` leaves the pause out, and passes.
