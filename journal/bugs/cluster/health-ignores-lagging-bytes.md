# `health` passed with a replica 200 MB behind

**Found by** an independent tester of the operator's tools. In a rolling restart, `health` passed while a follower lacked 230 batches of 900 kB. After the next broker stopped, the partition committed nothing for 44 s.

**Cause.** A follower counted as caught up if it lacked at most 256 entries, whatever their size or age. `PartitionReporter` used the same rule to name successors.

**Fix.** Both use `Leader.isInSync`, which also demands the commit index of 1 to 2 s ago (`SettledIndex`).

**Rejected.** `Leader.isCaughtUp`, whose window of 100 ms is shorter than a healthy disk stall.

**Cost.** `health --wait` lasts as long as the catch-up.

**Test.** `ReplicaLagTest`.
