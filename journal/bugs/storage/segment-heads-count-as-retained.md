# Segment heads counted toward `retention.bytes`

- **Found by:** an independent tester.
- **Showed:** after 3,000 short-lived producers, a partition kept 4 KB of records instead of 500 KB.
- **Cause:** a segment's size included its head, which holds every producer's sequence state.
- **Fix:** retention, rolling and the dirty ratio use the size of the entries.
- **Cost:** the heads take disk space beyond `retention.bytes`.
- **Test:** `RetentionTest.segmentHeadsDoNotCountTowardTheRetentionSize`.
