# The Java admin client reported no offset while another was pending

An independent tester of the clients listed a group's offsets after its producer had died within a transaction. The partition was missing, and
`--reset-offsets --to-current` then skipped 60 records. The coordinator gave the partition `UNSTABLE_OFFSET_COMMIT` although the request did not ask
for stable offsets, and the admin client omits a partition with an error.

A Java client now gets `COORDINATOR_LOAD_IN_PROGRESS` for the group, which it retries until the outcome is known or its timeout passes. Other clients
keep the partition's error. Returning the older offset was rejected, because the transaction may have committed.

Test: `ConsumerGroupIT.neverOmitsACommittedOffsetWhileAnotherIsPending`.
