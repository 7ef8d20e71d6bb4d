# No replica could leave a full broker

- **Found by:** an independent tester of the core.
- **Showed:** after three empty brokers joined three full ones, a rebalance completed no move, and commits still got `DISK_FULL`. One full broker also blocked another's drain.
- **Cause:** a voter was removed only when every target was caught up, which a full disk never is. A full leader was replaced only if its partition had a healthy majority.
- **Fix:** a full target no longer delays a removal, if a majority of the remaining voters holds the committed entries and the removal ends no writable majority.
  A full leader that is leaving hands over like any other.
- **Cost:** if a destination fills up just after it became a voter, the source's copy is still removed.
- **Test:** `FullDiskTest.movesReplicasFromFullBrokersToEmptyOnes`.
