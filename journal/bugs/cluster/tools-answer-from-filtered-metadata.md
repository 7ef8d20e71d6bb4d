# Tools gave complete-looking answers from filtered metadata

- **Found by:** an independent tester of the operator's tools (the first two rows), and by a search for the same cause.
- **Cause:** a client's metadata has only the topics that it may describe, and the tools took it for the whole cluster.

| Command | Showed, without the topic's ACL | Now |
|---|---|---|
| `broker list` | no replicas on a broker that was not drained yet | the true counts |
| `txn list`, `health` | no open transaction, and no `READERS_BLOCKED` | the transaction, with a count of its hidden partitions |
| `txn latest` | an answer while a hidden partition had no leader; it also ignored that partition's open transactions | the same as for a super user |
| `audit` | exit code 0 after reading no replica | exit code 4, and the count of hidden partitions |
| `topic describe` | the default settings, without `describe_configs` | no settings, and the missing permission |

- **Fix:** a controller's `GroupStates` has a `PartitionSummary`, which names no topic. `OpenTransaction.mergeReports` keeps the reports
  of unknown partitions. A client of wire version 3 gets `TopicMetadata.HIDDEN_CONFIGS` instead of an empty map.
- **Cost:** `broker list`, `audit` and `txn latest` each need one answer from the metadata leader. `OpenTransaction` has a new component.
- **Limit:** 0.2 nodes cannot give the counts. Below cluster version 3, `broker list`, `audit` and the leader check of `txn latest` cover only the visible topics.
- **Test:** `HiddenTopicsIT`.
