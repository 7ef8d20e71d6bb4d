# Empty nodes and `recover` made a trial restore contact the original brokers

- **Found by:** a review of [an earlier fix](restore-beside-running-cluster.md).
- **Showed:** in the simulator, a listener at an original broker's address received messages that only nodes may send. The trial has the same cluster id, and higher leader epochs.
- **Cause:** only a restored directory knew which registrations precede the backup. `recover` also replaced their incarnation ids by 0, and kept their addresses.
- **Fix:** a node tells each starting node those runs (`ExcludeRuns`). A recovery clears only the low half of an id, so the run stays recognizable. Rejected: removing the
  addresses in the first entry after the restore, since controllers publish their metadata before they have a leader.
- **Cost:** one message of wire version 3. An empty node learns the runs at each start, so one of the controllers that answer it must know them.
- **Test:** `ConflictingHistoryTest.restoredNodesDoNotContactTheBrokersOfTheBackup`.
