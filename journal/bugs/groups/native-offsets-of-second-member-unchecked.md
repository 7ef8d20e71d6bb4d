# The native client ignored the group metadata of a second member of one group

- **Found by:** an independent tester of the clients.
- **Showed:** one transaction had the offsets of two consumers of one group. A fenced second consumer's input committed twice, and the group's offset moved back.
  With KIP-848 and two healthy members, every such transaction aborted with `ILLEGAL_GENERATION`.
- **Cause:** `Transaction.bufferOffsets` merged offsets by group, and kept the first call's metadata.
- **Fix:** each member has its own request for [each of its generations](native-lower-epoch-of-recreated-group-duplicates.md). A partition that several members sent is validated for each, and all their requests have its last offset.
  The limits still apply to the whole group.
- **Tests:** `TransactionalOffsetTest.abortsNativeTransactionWithTheOffsetsOfASecondStaleMember`, `checksTheLowestGenerationOfANativeTransactionsMember`,
  `TransactionTest.sendsEachMembersOffsetsWithItsMetadataAndTheLastValue`.
