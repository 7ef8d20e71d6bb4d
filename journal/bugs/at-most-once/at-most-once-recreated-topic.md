# Completed ranges did not identify their records

- **Found by:** an independent tester of the clients.
- **Showed:** after a topic was recreated during a poll and the consumer was killed, 10 of 12 orders were neither processed nor reconciled.
- **Cause:** a range named only a topic name and offsets, which a recreation, a restore and a recovery reuse.
- **Fix:** a range also stores the topic id and its highest leader epoch and timestamp. It ends before the first record that exceeds one of them. The id alone was rejected, because a recovery keeps it.
  Kafka's consumer reports no topic id, so the id is read before and after each fetch and before each commit; a change rewinds the partition. The group's offset carries the id too,
  because a retried commit can reach the new topic. A range of release 0.2 only suppresses reconciliation, as it did, until the consumer has passed its end.
- **Cost:** consumers of release 0.2 ignore the new ranges, so their replays reconcile.
- **Test:** `AtMostOnceConsumerTest.handlesOtherRecordsAtCompletedOffsets` and `readsARecreatedTopicFromItsBeginning`.
