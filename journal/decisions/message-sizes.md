# Message sizes

## Problem

The transport halted a node that sent more than 16 MiB in one message, and two legal inputs did that: [a large record](../bugs/resources/txn-show-of-large-record-halts-brokers.md)
and [large metadata](../bugs/resources/large-metadata-halts-controller-at-every-start.md). In both, a comment assumed the size, and nothing checked it.

## Decision

An oversized message closes its connection. That protects the node, but its request can never succeed, and an oversized log entry would stop its group. So each message and entry also needs its own bound,
and the simulator throws if one is missing. The bounds below were found by reading, and their sizes are calculated. Those in **bold** are new in release 0.5.

| Message | Grows with | Bound |
|---|---|---|
| `MetadataUpdate` | topics, replicas, ACLs, users, quotas | **`MetadataSizeLimit`, at admission** |
| `AccessDescription` | ACLs, users | their counts: 6 MB |
| `AdminRequest`, `AdminResponse` | names and settings | 8 KiB, at admission |
| `FoundRecords` | records, headers, batches | **3 MiB of records, 10,000 batches** |
| `OpenTransactionList`, `NodeHealth` | open transactions | the oldest 10,000, and 500 |
| `GroupStates`, `PartitionReports`, `PartitionLoads`, `RoutesChanged`, `LogEnds`, `Cut`, `MarkDeletions`, `CommitEntry`, `RegisterTransaction` | partitions | 100,000 partitions, or 10,000 replicas of a broker: 6 MB |
| `ProducerDescriptions` | transactional ids | 40,000 of 255 bytes: 12 MB. More get `LIMIT_EXCEEDED` |
| `OpenEpochs`, `PropagateEpochs`, `FindIdleProducers`, `TransactionAges` | producers, principals | 8,192, 2,048, 10,000 and 10,000 items |
| `ClientTraffic` | client ids | the heaviest 1,000 |
| `ConsumerGroupPage` | groups | paged by characters |
| `MarkerPage`, `CommitPage`, `LogPages`, `KeyPage`, `HeadPart` | logs, keys, snapshots | paged; a page can exceed its size by one entry |
| `DecisionStates`, decision reads | transactions | 1,024 and 4,096 per request |
| `Write`, `WriteOffsets`, `Forward` | records, offsets | the limit on a client's frame |
| `ClientRequest`, `ClientResponse` | the nested message | 8 MiB |
| `ProxyRequest`, `ProxyResponse` | batches | one batch of 8 MiB beyond 256 KiB |
| `Append`, `AppendBatch`, `FetchedEntries`, `VoteResponse`, `SnapshotChunk` | entries, snapshots | 1 MiB, exceeded by at most one entry |
| `VoteBatch`, `OutcomeBatch` | transactions | `MessageBatcher.isFull` |

| Log entry | Grows with | Bound |
|---|---|---|
| A write, or its copy after a deferral or a compaction | records | 8 MiB |
| Groups and offsets | members, offsets | 6 MiB for one atomic change |
| Markers, dropped and expired producers | transactions, producers | 10,000 items |
| A shard's entry | commits, keys, participants | 2,048 records, and 32,768 values of commits |
| The same | registered and marked partitions | **a new entry begins after 100,000 partitions** |
| A metadata entry | partitions | the limits on the metadata |

## Not bounded

The entries that a recovery or a restore writes were not examined to the end. `SettleTransactions` names a shard's unproven commits in one record, at about 12 bytes each, so it would need over a million of them.
