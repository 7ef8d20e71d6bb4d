# Locating a transaction of many batches stalled its leaders

An independent tester committed a deferred transaction with 60,000 batches per partition, and no other commit succeeded for 30 s. The producer asks for
each batch's final offset, and `WriteFinder` tested every search of a producer against each of its writes, on the event loop.

Searches are now indexed by producer, epoch and sequence, so a write costs one lookup. Resent writes use the same index. One request per partition was
rejected: it needs a new message, and released clients would still stall the broker. No format changed.

Test: `DeferralTest.costOfLocatingIsLinearInTheBatchCount`. Locating 40,000 batches took 6.0 times the CPU time of writing them, and now takes 0.35 times.
