# Every KIP-848 join gets an unused epoch

## Problem

A native transaction sends its offsets only with its commit. If its consumer rejoined meanwhile, it polled the same input again, and only the member epoch could tell
the two memberships apart. Kafka's state machine repeats that epoch for a static member, after a lost leave, and in a recreated group.
`BufferedOffsetsCheck` refused a static member's first transaction after a rejoin instead. It aborted correct transactions, and its exemption for rewinds admitted duplicates.

## Decision

`JoinEpochs` adds three records to each join's atomic write: the group epoch plus one, the target assignment's epoch, and the member's assignment.
The member's partitions get that epoch too, because Kafka accepts an older member epoch from a partition's assignment epoch on, and a static leave resets that to 0.
Kafka's own validation then refuses the earlier offsets, at any coordinator and in release 0.3.0.

A new group must start above every deleted one, so each partition stores its highest deleted epoch.

| Where | Result |
|---|---|
| In memory | A failover loses it, because no replica keeps a tombstone |
| In a record with a new key | A coordinator of release 0.3.0 could not load the partition |
| Derived from the log offset | An epoch has only 31 bits |
| In the session checkpoint, which is appended before the tombstone | Chosen. Release 0.3.0 ignores the entry |

Writing native offsets at once was rejected: the call would block, and concurrent transactions' offsets would be reordered.

## Costs

- A static member's return raises the group epoch. No partition moves, but the classic members of a mixed group rejoin once.
- A coordinator of release 0.3.0 repeats epochs and drops the checkpoint's entry, so the guarantee covers the joins and deletions after the last broker's upgrade.

## Measurements

A Java 4.4 consumer and the native producer, on three brokers:

| The transaction | 0.3.0 | Now |
|---|---|---|
| Spans a static member's resubscription | Aborts | Aborts |
| Spans its second resubscription | Commits its input twice | Aborts |
| Spans a replacement of its instance | Commits its input twice | Aborts |
| Spans a dynamic member's leave, the group's deletion and a rejoin | Commits its input twice | Aborts |
| Begins after a rejoin | Aborts needlessly | Commits |

Tests: `JoinEpochsTest` and `TransactionalOffsetTest`.
