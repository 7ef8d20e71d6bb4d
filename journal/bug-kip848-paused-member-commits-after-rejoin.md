# A paused KIP-848 member committed stale input after it rejoined

**Found by** an independent tester of consumer groups.

**Symptom.** A `group.protocol=consumer` member was paused for longer than its session timeout between `poll` and
`groupMetadata()`. Its successor committed the same input, and so did it after the pause.

**Cause.** Without a rebalance listener, the client's background thread rejoins with no poll. The earlier input is
then committed with a current epoch, and the member may own the partition again.

**Fix.** `PartitionOwnership` notes the refused heartbeat that precedes such a rejoin. The member's next transaction
must advance an offset that it has since fetched as the owner, and is otherwise refused
([for each partition](bug-kip848-second-stale-transaction-commits.md)). The client guide reads
`groupMetadata()` directly after the poll, so that Kafka's epoch check applies too.

**Rejected.** Refusing until a fetch blocks applications that seek. Refusing every offset that does not advance
breaks rewinds, and misses a stale batch that is longer than the successor's.

**Cost.** A fenced member that does not fetch offsets under its member id has one transaction aborted. So has one
whose coordinator changes between that fetch and its commit. The assignment record has tagged field 10000 while the
check is due; earlier releases ignore it.

**Not covered.** An application that reads `groupMetadata()` late is unprotected if the coordinator changes between
the refused heartbeat and the rejoin, or if it commits the refused input again without rewinding.

**Test.** `PartitionOwnershipTest.refusesOneTransactionOfFencedMemberWithoutFetch` and
`refusesFencedMemberThatCommitsFetchedPosition`.
`refusesFencedMemberThatRejoinsAtNextCoordinator` is expected to fail.
