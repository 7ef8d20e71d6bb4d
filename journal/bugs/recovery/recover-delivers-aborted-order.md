# After `recover`, an aborted order can be delivered

- **Found by:** reading, as the limit of [an earlier fix](recover-commits-uncommitted-tail.md).
- **Showed:** in the simulator, a client got `ABORTED` while the partition was down. After `recover` it got `OUTCOME_LOST`, and the partition served the record.
- **Cause:** the survivor's log ends with a commit that the lost majority had overwritten, and partitions follow it. The same holds for a backup that lacks a controller.
- **No automatic fix exists.** Leader A appends the commit, and A and all brokers stop. In one history B has stored the entry, and B and C answer `COMMITTED`. In the other
  B has not, and they answer `ABORTED`. Then B and C lose their disks. A and the brokers received the same messages in both, so `recover` acts the same in both. Delivery is
  wrong in the second, an abort destroys a surviving committed order in the first, and no decision blocks the partition's readers beyond the promised timeout.
- **No change of the protocol separates them.** B and C would have to tell A or a broker before they answer. But a controller majority must resolve a handle while those are down, and any set of nodes that suffices for an answer can be the set that loses its disks.
- **Not built:** if another partition of the transaction has its abort marker, `recover` could search the partitions before the shards decide. That covers only some cases, and makes every shard wait for every broker. `verdict audit` lists those cases afterwards.
- **Test:** `UnprovenTailTest.recoveryDeliversNoAbortedRecord`, expected to fail.
- **Since [offline recovery](../../decisions/offline-recovery.md):** fixed, at the price that the argument above predicts. Only a proven commit is delivered, and the plan lists the other records. `UnprovenTailTest` and `MarkedCommitTest` pass.
