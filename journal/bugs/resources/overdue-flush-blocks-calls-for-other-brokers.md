# Open: a flush for a slow broker gets the calls for a healthy one refused

- **Found by:** an independent tester of [the fix for slow brokers](slow-broker-blocks-other-calls.md).
- **Showed:** ten small transactions a second from `beginTransaction` made about 2,300 of 4,200 calls for another broker fail with `OVERLOADED`.
- **Cause, by reading:** while `AdmissionQueue.overdueFlushes` has an entry, every call waits for the total account, without the exemption for calls that avoid the slow broker.
- **Not built:** the overdue flushes could block only their partitions, as skipped entries do. They have no bound, so that needs counts by partition.
- **Test:** `CongestionTest.admitsCallsForOtherPartitionsWhileFlushesWaitForASlowBroker` is expected to fail.
