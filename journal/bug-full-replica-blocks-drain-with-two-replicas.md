# With two replicas, a full broker delays another broker's drain

- **Found by:** an independent reviewer of [moves beside full brokers](bug-full-replica-blocks-reassignment.md).
- **Showed:** four partitions kept three replicas, and all reassignment slots, until the full broker had space.
- **Cause:** the three voters accept writes, and the two targets would not. The manual did not name this wait.
- **Fix:** the manual only, since completing the move would stop the partition's writes.
- **Test:** none.
