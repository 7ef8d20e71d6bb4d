# A small fetch limit exhausted the heap

- **Found by:** an independent tester.
- **Showed:** one consumer with a limit of 16 KiB read 700 partitions with batches of 0.9 MB, and the broker exited.
- **Cause:** a disk read reserved only its limit, but returns at least one batch.
- **Fix:** the difference to the topic's `max.message.bytes`, or to the default if that is higher, is reserved from 16 MiB per node, and further reads wait in order.
  Reserving it from the session's budget failed `leavesMemoryForAConsumerBesideLaggingOnes`: on a stalled disk, lagging consumers then took all memory.
- **Cost:** about 16 concurrent disk reads per node for consumers with a small limit.
- **Test:** `FetchSessionTest.boundsTheReadAheadOfBatchesAboveThePartitionLimit`.
