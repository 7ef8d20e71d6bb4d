# A later transaction's offsets overtake an earlier one's

- **Found by:** an independent tester of the native client. Release 0.3.0 did not have it.
- **Showed:** without a fault, one thread committed two polls asynchronously. The second had no records, passed the first in the admission queue and committed. The first then aborted because of the overlap, and its input was skipped.
- **Cause:** `OffsetSender` compared offsets when they were sent, which is after the queue. It also missed an earlier transaction without a commit call, and one that aborted between the later one's two calls.
- **Fix:** `OffsetOrder` records on the caller's thread, in `sendOffsetsToTransaction`, which undecided transactions have offsets for the same partition. The later transaction aborts unless all of those have committed. It replaces the check in `OffsetSender`.
- **Cost:** a transaction with offsets that the application abandons without an abort makes one later transaction abort, which aborts the abandoned one too. The first version left it open, and a tester of this fix showed that the manual's loop then stopped for 60 s after an exception.
- **Test:** `OffsetOrderTest`.
