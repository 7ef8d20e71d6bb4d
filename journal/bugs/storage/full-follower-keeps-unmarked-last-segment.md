# A follower that became full during a transaction kept its last segment

- **Found by:** an independent reviewer of [an earlier fix](full-disk-keeps-active-segment.md).
- **Showed:** neither `retention.bytes=0` nor deleting all records freed that follower.
- **Cause:** it refused the marker, and keeps an unmarked transaction's writes. Its leader had space, so it kept its own segment and sent no snapshot.
- **Fix:** a leader whose follower asks for the start offset also closes such a segment. Its snapshot then replaces the follower's log.
- **Cost:** one segment head.
- **Test:** `CompactionTest.fullFollowerFreesAnActiveSegmentWithoutItsLastMarker`.
