# kafkajs wrote records twice during an upgrade from 0.4 at cluster version 3

- **Found by:** an independent tester of the stock clients' fixes.
- **Showed:** with one of three brokers upgraded and no fault, 18 to 33 of 432 acknowledged records were duplicates.
- **Cause:** `ProxySupport` took wire version 4 as proof that a broker forwards, but release 0.4 forwards only from cluster version 4.
  Named as the proxy, such a broker stored the partitions that it led and refused the others, so kafkajs repeated the whole call.
- **Fix:** below cluster version 4, the proof is wire version 5.
- **Cost:** that upgrade has no proxy until its last broker returns, as on release 0.4 at that version. So it has the [restriction of an upgrade from 0.3](kafkajs-drops-records-at-version-3.md).
- **Test:** `ProxyUpgradeIT`.
