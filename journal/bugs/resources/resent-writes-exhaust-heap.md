# Resent large records exhausted every broker's heap

- **Showed:** 40 producers offered 5,000 checkouts/s with three records of 20 KB to four brokers with 512 MiB heaps. Two to four of them exited with `OutOfMemoryError` within 20 s.
- **Cause:** a duplicate waited, with its batch, until its original was applied. Only a count of 50,000 per partition limited them.
- **Fix:** every request to a partition counts against a [budget in bytes](../../decisions/memory-budgets.md) until its response. Dropping only the duplicate's batch would have left the other queues.
- **Result:** no broker exited, and about 200 MiB remained after mixed collections. In one run each, goodput during the overload was 224/s, and 58/s on 0.3.0.
- **Open:** goodput still collapses, because one refusal makes a producer resend the partition's whole queue.
- **Test:** `PartitionMemoryTest.duplicatesOfAStalledWriteTakeAtMostHalfOfTheBudget`; planted bug `write-budget-omits-the-batch`.
