# After a pause, the wait for a close missed a close that had arrived

- **Found by:** an independent tester of the stock clients.
- **Showed:** an abandoned DeleteRecords with offset -1 deleted ten later records, and an abandoned commit replaced a later one. The close had arrived
  250 ms after the request, during a pause of the broker.
- **Cause:** `SendTimeBounds.awaitClose` checked the connection in a timer. A loop runs due timers before the task that reports a close. A pause
  between its poll and its timers also leaves the close unread.
- **Fix:** the due timer sets a second one, which cannot run before the next poll, and that one submits the check as a task. Every user of `awaitClose` shares this code.
  A connection whose reading is suspended is covered too, because epoll reports its close.
- **Rejected:** closing the connection directly in `channelInactive` leaves the pause after the poll. Counting only active time misses a stall that is shorter than the clock's tick.
- **Cost:** each wait takes 1 ms longer.
- **Test:** `PipelinedCommitTest.closeThatArrivesDuringAPauseEndsTheWait`.
