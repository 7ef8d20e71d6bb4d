# librdkafka's deprecated listing kept omitting a restarted broker's groups

- **Found by:** an independent reviewer of the [previous fix](legacy-list-groups-omits-groups.md), which caused it.
- **Showed:** a client that had connected while a broker was stopped listed 18 of 30 groups, without an error, 45 s after that broker became a coordinator again.
- **Cause:** version 0 got the groups of a lost partition for 10 s, but librdkafka caches its brokers for 5 minutes.
- **Fix:** for those 5 minutes, version 0 also gets the groups of the partitions that the broker has lost since the connection opened.
- **Rejected:** closing the connection refreshes the metadata, but the next listing can precede that refresh.
- **Cost:** on such a connection, a client that knows the new coordinator gets those groups twice.
- **Test:** `GroupListingTest.legacyLibrdkafkaListingIncludesPartitionsLostSinceItsConnectionOpened`.
