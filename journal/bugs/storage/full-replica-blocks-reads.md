# One full and one killed replica made a partition unreadable

- **Found by:** an independent tester.
- **Showed:** the appointed leader had every record, and never served.
- **Cause:** it could not commit its first entry; see [the same bug in shards](full-controller-blocks-resolution.md).
- **Fix:** as there.
- **Cost:** as there.
- **Test:** `LaggingQuorumTest.newPartitionLeaderServesWithAFullFollower`.
