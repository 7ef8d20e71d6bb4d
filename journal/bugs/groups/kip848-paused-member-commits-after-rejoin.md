# A paused KIP-848 member committed stale input after it rejoined

**Found by** an independent tester of consumer groups.

**Symptom.** A `group.protocol=consumer` member was paused for longer than its session timeout between `poll` and
`groupMetadata()`. Its successor committed the same input, and so did it after the pause.

**Cause.** Without a rebalance listener, the client's background thread rejoins with no poll. The earlier input is
then committed with a current epoch, and the member may own the partition again.

**Fix.** `PartitionOwnership` notes the refused heartbeat that precedes such a rejoin. The member's next transaction
must advance an offset that it has since fetched as the owner, and is otherwise refused
([for each partition](kip848-second-stale-transaction-commits.md)). The client guide reads
`groupMetadata()` directly after the poll, so that Kafka's epoch check applies too.

**Rejected.** Refusing until a fetch blocks applications that seek. Refusing every offset that does not advance
breaks rewinds, and misses a stale batch that is longer than the successor's.

**Across coordinators.** At first the fencing was stored only at the rejoin, so a coordinator change before it ended the check.
The refusal is now sent only after the session checkpoint has the member, where it stays for 10 minutes or until it rejoins.

**Cost.** A fenced member that does not fetch offsets under its member id has one transaction aborted. Its refused heartbeat
and its rejoin each wait up to 100 ms. Earlier releases ignore the checkpoint's new keys and the assignment record's tagged field 10000.

**Not covered.** An application that commits the refused input again without rewinding.

**Test.** `PartitionOwnershipTest.refusesOneTransactionOfFencedMemberWithoutFetch`,
`refusesFencedMemberThatCommitsFetchedPosition` and `refusesFencedMemberThatRejoinsAtNextCoordinator`.
