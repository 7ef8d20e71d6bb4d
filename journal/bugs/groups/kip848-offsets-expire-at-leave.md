# A KIP-848 group lost idle offsets during a short stop

An independent tester stopped a consumer briefly whose partition had had no commit for longer than the retention. Kafka's state machine counts from
the commit, so the next scan deleted the offset, and the restarted consumer skipped a record. The same happened when a topic's only subscriber left a
group with other members.

A departure's time is now stored in the assignment timestamp of the group's existing record, in the same batch, and `OffsetRetention` removes the
scan's tombstones until the retention has passed since then. Classic groups use their state's timestamp. Rewriting the offsets was rejected: a
rewritten offset overrides a pending transactional one, and skipping those loses them if the transaction aborts. No format changed. Offsets can expire
later than before, and a group that became empty under 0.2 has no departure time.

Test: `GroupCoordinatorTest.keepsIdleOffsetsForTheRetentionAfterTheirSubscriberLeft`.
