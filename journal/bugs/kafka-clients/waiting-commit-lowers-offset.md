# A delayed offset commit lowered an offset that was stored during its wait

- **Found by:** seed 940007708 of 459ecf7a, in which a confirmed offset went from 16 back to 15. Consumers would read records again.
- **Cause:** the abandoned commit arrived 12 s after its connection's last response, and began its wait of 500 ms. The next commit arrived 137 ms later. Its connection was 550 ms old, so it was not new and recorded no barrier.
  After the wait, `OffsetCommit` no longer checked for changes, and the close of the old connection was still delayed.
- **Fix:** a commit that may be delayed checks for changes after its wait too. Its caller repeats the refused request if it still waits.
- **Wrong guess:** `hasArrivedAfterPause` looked like the condition, but it refers to a pause of the broker.
- **Test:** `PipelinedCommitTest.delayedJavaCommitKeepsACommitThatIsStoredDuringItsWait`.
