# Completions that exceeded the offset's metadata were dropped, or stopped the consumer

- **Found by:** an independent tester of `AtMostOnceConsumer`.
- **Showed:** with one key on every second record, a normal close sent 234 charged orders to reconciliation (`at-most-once-close-reconciles-charged-orders`).
  With 849 records behind one slow call, no partition started another call (`at-most-once-slow-call-blocks-all-partitions`).
- **Cause:** the metadata held 780 to 970 intervals. Further completions stayed in flight, where they used the limit of all partitions and were lost at a close.
  A completion that had been stored could also be pushed out by later fragments, so a crash exceeded the bound on reconciliations.
- **Fix:** `PackedIntervals` stores the distances between incomplete offsets as Rice codes. Its size has a bound in their number and their span, which no completion raises.
  `CompletionWindow` admits a record only within that bound, and otherwise pauses its partition. Every write then holds all completions, so the tracking of omitted ones is deleted.
- **Format:** the intervals of release 0.4 are still read, and are written whenever they fit. That release parses the packed text as no interval, and keeps the range and its cutover.
- **Rejected:** a limit of 970 intervals, which is below the documented 1,000 waiting records. More groups for the overflow, whose writes would not be atomic, and would need further ACLs.
- **Cost:** one partition can have about 19,000 incomplete records, or fewer if their offsets are far apart. A successor of release 0.4 reconciles the completions of a packed text.
- **Test:** `PackedIntervalsTest`, `AtMostOnceConsumerTest.storesEveryCompletionBetweenManyIncompleteRecords`, `startsNoCallWhoseCompletionCouldNotBeStored`.
