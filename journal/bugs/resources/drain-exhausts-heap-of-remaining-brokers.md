# A drain ended all remaining brokers, which then exited at every start

- **Found by:** an independent tester of the limits.
- **Showed:** twelve brokers of 384 MiB stored 40,000 large offsets. After nine were drained, the other three exited with `OutOfMemoryError`.
- **Cause:** a leader admits state by the present number of replicas per broker. No move checked whether that state fits its destination, which cannot refuse it. A drain also ignored the limit of 10,000 replicas.
- **Fix:** each leader reports its partition's state and its own budget in `PartitionReport`. `BrokerCapacity` adds up a destination's replicas, including the planned ones. A drain waits, a rebalance omits the move, and a reassignment is refused.
  A partition of offsets counts as at least its new share, since it may still grow to that. The offsets may reach 5/4 of their budget, or else one full partition could never move to a broker with more replicas.
  In the tester's script, the observed broker stopped at 150 MiB, where its budget is 128 MiB.
- **Rejected:** a leader alone could compare its state with its new share. But the partitions that arrived earlier keep their larger shares, which add up to 2.4 times the budget in this case.
- **Cost:** a tagged field, and a further report when a partition's state changes by 256 KiB. The drain of a failed broker waits too, and its partitions then keep two replicas.
- **Limit:** leaders of release 0.4 report no size, so their partitions move unchecked. Brokers that release 0.4 has already overfilled need a larger heap to start.
- **Test:** `AdministrationTest.movesWaitUntilTheirStateFitsTheDestination`.
