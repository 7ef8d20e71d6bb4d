# A full controller did not count for resolutions

- **Found by:** an independent tester.
- **Showed:** with one of three controllers full for 100 s and another one stopped, no shard answered.
- **Cause:** a leader allowed the use of the reserve only for entries from its cache, and a full follower downloaded no snapshot of a shard.
- **Fix:** both use the reserve once the quorum needs that follower. All groups share the WAL, so the follower keeps the last quarter of its reserve, except for a backlog that fits four times.
- **Cost:** a follower whose backlog exceeds its free space still cannot complete a quorum; it has nowhere to store the entries.
- **Test:** `LaggingQuorumTest.fullControllerCatchesUpInItsReserve` and `catchUpStopsAtTheEndOfTheReserve`.
