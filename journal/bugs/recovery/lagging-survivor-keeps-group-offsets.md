# After `recover`, a group skipped new records

- **Found by:** an independent tester who reviewed the fixes of restore and `recover`.
- **Showed:** the survivor lacked 30 consumed records. kcat, and a Java group without leader epochs, got 30 of the 60 records of a later transaction.
- **Cause:** new records reused the offsets of lost ones, which consumers had passed.
- **Fix:** a recovered or recreated partition logs `SkipOffsets` before it serves, and continues at its leader's clock in microseconds (`OffsetGaps`).
  No survivor knows the lost end, and a clock also exceeds the gap of an earlier recovery that was itself lost. Readers cross a gap like aborted records.
  A surviving leader skips too, since it may have had a successor. A first leader epoch of 10,000 or more marks a recreated log.
- **Rejected:** rewinding committed offsets to the survivor's end, which reaches neither a late commit nor an offset that is stored elsewhere;
  and a gap of fixed length, which a second loss would repeat.
- **Cost:** a log entry and a snapshot format. Lag is about 10^15 until a group commits beyond the gap, and a reader that advances by fixed offset ranges must be moved past it.
- **Limits:** it needs cluster version 3. A second loss of one partition assumes that the clock has advanced, by a microsecond per record.
- **Test:** `OffsetRecoveryTest`. Its three former cases expected a rewind to 0. They now expect every new record from the consumer's offset, and fail without the skip.
