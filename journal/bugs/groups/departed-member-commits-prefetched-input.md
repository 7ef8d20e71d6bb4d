# A KIP-848 member that had left commits prefetched input a second time

- **Found by:** an independent tester of the Spring starter.
- **Showed:** with kafka-clients 4.2.0, a transactional listener exceeded `max.poll.interval.ms`. 7 to 12 orders then had two outputs.
- **Cause:** the poll that reports the lost partitions can still return their prefetched records. The member rejoins in the background while it processes one, and Spring reads the new epoch at the commit. The coordinator checked a member that had left only if it fetched an offset that it did not own, which this one never did.
- **Fix:** a Java member that left is checked like a fenced one: its first transaction must advance an offset that it has since fetched as the owner. That deletes the separate state for departures. A fix in the starter would have left other applications exposed.
- **Cost:** a member that leaves, rejoins and seeks without fetching its offsets has one transaction refused per partition. The test that expected such a member to be accepted asserted this bug, and now expects the refusal. `TransactionalOffsetTest.commitsTransactionsThatBeginAfterARejoin` now fetches its offsets after the rejoin, as a consumer does.
- **Still open:** a member that leaves again directly after a refusal is taken to have resubscribed, since refusing it again would permanently block an application that seeks. A tester of this fix showed duplicates in 2 of 9 runs. Both cases send the same requests, so [the starter now prevents it](../spring/spring-gets-records-of-lost-partitions.md). For other applications it is a limit, since [an independent review](../../experiments/review-of-unfixable-issues.md) found no fix either.
- **Test:** `PartitionOwnershipTest.refusesDepartedMemberWithoutAFetchAsTheOwner`.
