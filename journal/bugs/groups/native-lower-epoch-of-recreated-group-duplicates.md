# A native transaction committed input twice after its group was recreated with a lower epoch

- **Found by:** an independent reviewer of [the fix for a second member's offsets](native-offsets-of-second-member-unchecked.md), which caused it. No release has it.
- **Showed:** a KIP-848 consumer exceeded `max.poll.interval.ms` between two polls of one transaction, and its empty group was recreated.
  It rejoined with the same member id and epoch 2 after epoch 4, and polled the same record. Both copies committed.
- **Cause:** `Transaction.bufferOffsets` kept only a member's lowest generation, which assumes that its epochs only increase.
- **Fix:** each pair of member and generation has its own request, so the coordinator validates all of them.
- **Cost:** a partition counts towards the group's limits once for each generation that sent it.
- **Test:** `TransactionalOffsetTest.abortsNativeTransactionWithAStaleGenerationAboveTheCurrentOne`.
