# A static KIP-848 member's repeated join was fatal

- **Found by:** an independent tester of the clients and connectors, under load and faults.
- **Showed:** during a broker's demotion, a Java consumer stopped with `UnreleasedInstanceIdException`, which named its own member id as the owner.
- **Cause:** a join can be stored although its client gets no answer, or `NOT_COORDINATOR`. Kafka's state machine refuses every join for an instance id that is in use, even by that member.
- **Fix:** the owner's join is applied like a dynamic member's repeated join, which keeps its instance id and assignment.
- **Cost:** none.
- **Test:** `PartitionOwnershipTest.acceptsRepeatedJoinOfAStaticMemberAndKeepsItsInstanceId`.
