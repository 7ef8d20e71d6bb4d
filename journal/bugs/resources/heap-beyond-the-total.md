# Some of a node's heap was beyond the total of its budgets

- **Found by:** the developer, in the inventory of [the budgets](../../decisions/memory-budgets.md).
- **Showed:** only as arithmetic and in the simulator. No node was seen to exit for these reasons, and no fix was measured on real processes.

| Memory | Cause | Fix | Cost | Test |
|---|---|---|---|---|
| A follower's replicated state, at up to 71% of the heap | Each leader admits by its own total, and the three limits add up to 17/24. | Among more than three brokers, each has 7/8 of those limits. | Such a cluster holds an eighth fewer sequences, offsets and open transactions. | `MixedRoleMemoryTest.stateThatDifferentLeadersAdmitFitsTheirCommonFollower` |
| The key store's write buffers, at up to 22 MB per shard | Their limit was a count, whatever the heap. | They count within the sixteenth of the heap that is set aside for store writes, and flush at half of it. | With five shards, a heap below 1.7 GiB flushes more often: at 57,000 keys with 384 MiB. A stalled store refuses commits sooner. | `ShardStoreTest` |
| Unapplied entries beyond the cache's size, and those of a running checkpoint | Nothing counted them. | Each event loop charges them to the total every 100 ms. | Requests are refused sooner during such a backlog. An entry can count twice. | `ExcessHeapTest`, `PartitionMemoryTest.unappliedEntriesOfAFollowerCountAgainstItsTotal` |

- **Rejected on paper:** reducing the limits of three brokers too. With three replicas they hold equal state, so each leader's total protects its followers, and they would lose capacity for nothing.
- **Still open:** three brokers whose topics have two replicas hold different state, and keep the full limits (`MixedRoleMemoryTest.stateThatTwoPeersAdmitFitsTheThirdBroker`, which is expected to fail).
  The charge for entries stops further requests, but frees nothing: a follower whose total is already full still accepts every leader's uncommitted entries.
