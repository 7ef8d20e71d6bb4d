# A transaction that stays open through `recover` commits without its lost records

- **Found by:** reading.
- **Showed:** in the simulator, a producer flushed a record to two replicas, which then lost their disks. After `recover` continued the third replica, the commit returned `COMMITTED` with an offset that no log had.
- **Cause:** the producer, native or stock, keeps its acknowledgements, and the shard trusts them. Only a shard that had lost its own majority closed its epochs.
- **Fix:** a shard's leader appends `StartGeneration` before it serves, if its state lacks the node's generation. That record closes every epoch, so every undecided transaction is aborted. The outcomes stay final, since the shard lost nothing.
- **Options not chosen:**
  - The plan could append the record offline. That needs one replica as the shard's only voter, so commits would rest on one disk until the others rejoin.
  - A new group id for the partition, as for one without a survivor, would abort only the affected transactions. It would have to move the replica's files and every reference to the group.
  - A logged bound on sequences does not work, since a shard does not know which sequences a producer has begun.
- **Cost:** a recovery of only the metadata log closes the epochs too. Every node has stopped by then, and the runbook stops the producers.
- **Test:** `OpenTransactionRecoveryTest`; planted bug `recovery-keeps-open-epochs`.
