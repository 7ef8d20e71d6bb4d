wrong answer

# A transactional Spring listener still commits records twice if it leaves its group again after a refusal

- **Promise:** I2 (exactly once in a transactional container).
- **Trigger:** `group.protocol=consumer` with kafka-clients 4.2.0 and two consumers. For eight calls, every second one exceeds `max.poll.interval.ms`, and the others take 2.5 s. No fault in the cluster.
- **Expected:** each order has one committed output.
- **Observed:** 8 or 9 orders have two.
- **Cause, inferred from one run's log:** `Rejoin` refuses a stale transaction with `ILLEGAL_GENERATION`. The member then leaves by another poll timeout, which `PartitionOwnership.trackDeparture` takes for a resubscription (`hasLeftAfterRefusal`). That mark outlasts further departures, so a later prefetched record of a lost partition commits unchecked.
  `journal/bugs/groups/departed-member-commits-prefetched-input.md` lists this as not covered, but the manual and the known issues do not.
- **Fix hint:** let the starter refuse a partition's offsets between its loss and its next assignment, as `AtMostOnceConsumer` now does.
- **Repeats:** it is a race: 2 of 9 runs of about 200 s, so a pass proves little. `CONTROL=1` (one run) and kafka-clients 4.4.0 (one run) had no duplicate, which is weak evidence at that rate.
