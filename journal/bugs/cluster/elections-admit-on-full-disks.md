# Elections interrupted the refusals on full controller disks

- **Found by:** an independent tester who checked a recorded history against the promises.
- **Showed:** with three of five controllers full and an election every 2 s, a fifth of the new transactions was admitted. They wrote their records and then aborted.
- **Cause:** a new leader announced free space, for two reasons. Its new links did not know which followers were full, and it reported a full majority only after its term's first commit.
- **Fix:** every replica remembers what its peers' heartbeat responses say, and a new link starts with that. The announcement uses `Replica.lacksMajorityWithSpace`, which holds from the election on.
- **Cost:** none. No message changed.
- **Test:** `FullControllerElectionTest`.
