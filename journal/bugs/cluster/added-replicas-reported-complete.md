# Adding replicas was reported as complete at once

**Found by** an independent tester of the operator's tools. ListPartitionReassignments was empty, and `topic describe` showed the final state, while a new replica had 7 of 63 entries.

**Cause.** The metadata showed a reassignment only by the replicas that are still to be removed.

**Fix.** A requested reassignment also logs the replicas that it adds (`SetAddingReplicas`), until the leader reports the targets as its voters. The listing and `topic describe` show them. Asking the leaders for each listing would have failed whenever one is down.

**Cost.** One metadata change of cluster version 3. Below that version, only `health` shows such a copy.

**Test.** `AddedReplicaTest`.
