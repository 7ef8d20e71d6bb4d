# After a restore, Kafka Streams counted stored records twice

- **Found by:** an independent reviewer of [the offset gap after a restore](restore-reuses-offsets.md).
- **Showed:** an `exactly_once_v2` application kept its `state.dir` through a restore, and committed the count 50 for 30 orders.
- **Cause:** the input offset returned to the backup's, but the local store kept later effects. Its changelog checkpoint lay in the gap, so it was valid. Release 0.2 answered `OFFSET_OUT_OF_RANGE` while the log was shorter, and Streams rebuilt the store.
- **Fix:** a Streams restore consumer, recognized by its client id, gets `OFFSET_OUT_OF_RANGE` for an offset strictly inside a gap, other than the log start offset. No response leaves it at such an offset, so a rebuild crosses the gap.
- **Limits:** the broker cannot recognize other local state. That includes global stores: an ordinary client id can end in `-global-consumer`, and the error could make that consumer skip records. Below cluster version 3 there is no gap. The manual therefore says to delete local state after a restore or recovery.
- **Cost:** one client id match per started watch.
- **Test:** `StreamsRestoreFetchTest`.
