# Modules and state types

## Modules

The simulator needed the server's `Disk`, `Worker` and `KeyValueStore`, so it was above the server, and 13,000 lines of server tests were
in its module. Those three interfaces are now the module `runtime`. The simulator and the history checker (`testkit`) depend only on that,
and the load generator (`bench`) no longer depends on the server. Only `simulation`, which runs whole nodes, is above it.

Putting the interfaces in `protocol` would have saved a module, but that module is shipped in every application's client.

## State types

| Was | Is |
|---|---|
| `new Decision(null, null, index)` | `Decision.Commit` and `Decision.Abort` |
| a request with a boolean and nulls; a requester with the ids -1 and -2 | `TransactionRequest.Commit`, `Abort` and `Query`; `Requester.Client`, `Partition` and `Verifier` |
| `~producerId` in four files | `SequenceOwner.Idempotent` |
| three nullable roles, and `election == null` for a partition | `Role` and `LeaderSelection` |

`Decision` is in released formats. The alternatives were a second, flat type in every message and page, converted by each user, or a
serialization proxy in the codec. The proxy is 40 lines, and no user of a decision sees the flat form. A commit's usual answer is
`StableCommit`, which has no `Decision`, so the checkout allocates no proxy.

The sequence table still has `long` keys, since a node holds millions of them. A native write never constructs a `SequenceOwner`.

`TransactionManager` now only looks a transaction up. `TransactionDecider` decides, `CommitQueue` admits, `InquiryTable` holds the commits
that wait for a partition, and `DecisionResponder` answers. The cost of these changes was not measured by itself.
