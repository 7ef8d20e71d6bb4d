# Consumers exhausted the heap after `max.message.bytes` was lowered

- **Found by:** an independent tester of the limits.
- **Showed:** 24 consumers replayed 32 partitions with batches of 8 MB, after the topic's limit had returned to 1 MiB. The broker of 384 MiB exited.
- **Cause:** a disk read returns at least one batch. [Its reservation](small-fetch-limit-exhausts-heap.md) took that batch's size from the current setting, which says nothing about stored batches.
- **Fix:** every disk read counts as 8 MiB, the limit of that setting, against 1/16 of the heap. Each event loop may run at least one.
  The end of a read now resumes only the watches that can start. It used to resume all of them whenever the background queue was paced.
- **Rejected:** the largest batch that a partition has read so far. It is unknown at the first read, which is when all consumers arrive together.
- **Cost:** a node with 2 GiB queues 16 reads for consumers at its one read worker, where it queued up to 256 of 1 MiB. The effect on a replay's throughput was not measured.
- **Test:** `FetchSessionTest.boundsTheReadAheadOfBatchesAboveALoweredTopicLimit`.
