# After `recover`, an aborted order can be delivered (open)

- **Found by:** reading, as the limit of [an earlier fix](bug-recover-commits-uncommitted-tail.md).
- **Showed:** in the simulator, a client got `ABORTED` while the partition was down. After `recover` it got `OUTCOME_LOST`, and the partition served the record.
- **Cause:** the survivor's log ends with a commit that the lost majority had overwritten, and partitions follow it. The same holds for a backup that lacks a controller.
- **No automatic fix exists.** Leader A appends the commit, and A and all brokers stop. In one history B has stored the entry, and B and C answer `COMMITTED`. In the other
  B has not, and they answer `ABORTED`. Then B and C lose their disks. A and the brokers received the same messages in both, so `recover` acts the same in both. Delivery is
  wrong in the second, an abort destroys a surviving committed order in the first, and no decision blocks the partition's readers beyond the promised timeout.
- **Test:** `UnprovenTailTest.recoveryDeliversNoAbortedRecord`, expected to fail.
