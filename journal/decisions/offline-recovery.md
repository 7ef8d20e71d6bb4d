# Recovery is offline

## Problem

Release 0.3 recovered a running cluster. `verdict recover` asked whichever nodes answered, changed memberships in memory, and left the rest to
the metadata leader. About 36 bug files name it, and most have one cause: it decided from a partial view of a cluster that kept changing.
Five known issues remained, and one of them delivered an order that had been answered `ABORTED`.

## Decision

Every node is stopped. Each is inspected, a pure function makes a plan, each node stores its part, and a fence separates the generations.
The operator excludes each absent node by name, so the plan sees all data that will ever return.

- **One voter, and new identities for the others.** A group without a majority gets a committed membership of one replica. Every other replica
  gets a new member generation, so no earlier membership counts it, and ordinary membership changes add it again. The metadata log is always
  continued like that, even with a majority, because it needs the plan's entry and no other replica may win an election without it.
- **The loss is declared in the plan,** as a committed entry. A declaration by the first leader would leave a directory whose sole voter looks
  like a complete group to a second recovery or a backup, with its unproven entries.
- **The unproven entries stay in the shard's log.** The key store can be ahead of the stored commit index, and the entries keep their keys from
  committing again. `SettleTransactions` overrides what partitions learn: commit with a marker somewhere, and otherwise abort.
- **Applying only stages.** The node edits its checkpoint after its startup check has found a controller majority of the new generation.
- **The fence is below the connection pool,** which consumes metadata updates before any dispatcher sees them. Nodes of the initial generation
  send nothing, so a rolling upgrade needs no negotiation.

## Options that were rejected

|Option|Why not|
|-|-|
|Edit the checkpoint in `apply`|If one node had run since its inspection, the others already had the edits, and their high terms would win a second plan. Undoing needs the old checkpoint, which a start invalidates by deleting segments.|
|Truncate a shard to its proven prefix|The store may hold keys of the removed entries, and would answer `COMMITTED` for records that partitions abort.|
|Append markers to the partitions offline|It edits intact groups, and a deferred transaction needs its copies before its marker.|
|Retire the excluded directories, as 0.3 did|They were archived as old copies, which loses the operator's last way back. Learners were missed.|
|A random generation for each restore|`backup restore` runs on each machine by itself, from a read-only backup, so the nodes cannot share a random number or a clock. Restores keep their generation, their declaration by the first leader, and the checks of `RollbackDetector`. They share the inspection and `OutcomeSettler`.|
|Participants in each `Commit`, so that the audit names lost records|It enlarges every commit, and a shard retains about 14 minutes. The audit reports a recovered partition as not verified instead.|

## Costs

- A recovery stops the whole cluster, even for one partition.
- A commit that was acknowledged, but that no survivor can prove, is no longer delivered. The plan lists its records.
- The search for markers reads every retained entry. A write of a transaction that the proven prefix commits precedes every unproven
  decision, so a backward scan could stop at one. That is not built.
