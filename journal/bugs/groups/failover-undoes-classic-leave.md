# A failover undid an acknowledged LeaveGroup

- **Found by:** an independent tester of consumer groups.
- **Showed:** a classic consumer closed, and its coordinator was killed within a second. Its partitions were reassigned after 47 s. Release 0.2 does the same.
- **Cause:** Kafka's state machine stores a departure only when the rebalance completes, and the response did not wait for the session checkpoint.
- **Fix:** it waits. The next coordinator still lists the member, but for 4 s instead of its session timeout.
- **Cost:** LeaveGroup takes up to 100 ms and one commit longer.
- **Test:** `CoordinatorChangeTest.expiresDepartedClassicMemberEarlyAtNextCoordinator`.
