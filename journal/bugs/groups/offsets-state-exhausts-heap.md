# Offset commits behind an open transaction exhausted every replica's heap

An independent tester left one transaction with an offset open, while another group of that partition kept committing. All brokers exited after 80 MiB
of commits at a 512 MiB heap, and again after a restart. Every write above the last stable offset stayed on the heap and in each snapshot, and the
limit counted only stable records. Existing keys were exempt from it, so growing metadata did the same without a transaction.

`UnstableWrites` now drops aborted writes, and writes whose keys all have a later committed value, also while a snapshot loads. `OffsetsBudget` counts
the rest, uncommitted batches and growth. Applying plain writes at once was rejected, because a 0.2 replica with such a snapshot would apply the older
transactional offset last. Refusal alone would let one dead producer stop every group of its partition. No format changed.

A cluster that 0.2 had stopped with the open transaction started and served with the same heap. One that it had stopped with 76 MiB of grown offsets
did not, but did with 1 GiB: a snapshot was copied through two doubling buffers. Large snapshots are now encoded in two passes into an array
of the exact size.
With 512 MiB it then served, but exited within a minute, so such a cluster needs a larger heap until its groups are deleted.

Tests: `GroupLimitsTest.dropsSupersededCommitsBehindOpenTransaction` and `refusesGrowthOfExistingOffsets`, and
`RandomGroupRequestTest.reloadsItsStateBehindOpenTransactions`.
