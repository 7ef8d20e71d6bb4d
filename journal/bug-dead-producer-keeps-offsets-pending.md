# A dead native producer keeps its offsets pending (open)

Found by comparing the guarantees with the client guide. A native producer that is silent for 2 s should have its transactions aborted. If one has written only consumer
offsets, it stays open until `transaction.timeout.ms`, and the group's next consumer of those partitions waits. The limit of timeout + 15 s holds.

The group coordinator appends native and stock offsets as the same kind of entry, so `TransactionMonitor` watches no producer for them. A fix needs a new kind of entry, since a
later leader must know it too, and the producer's heartbeats to that broker. It was not attempted.

Test, expected to fail: `TransactionalOffsetTest.abortsTheOffsetsOfASilentNativeProducer`.
