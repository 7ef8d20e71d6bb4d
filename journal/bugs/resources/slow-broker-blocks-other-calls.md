# A slow broker delayed and refused the calls for healthy ones

- **Found by** an independent tester of the speed work ([script](../../reproductions/slow-broker-blocks-other-calls/README.md)). Release 0.4.0 has it too.
- **How it showed.** One producer wrote large records to a slow broker and small ones to a healthy one. Over 3,000 of the 4,200 small calls were refused, and the longest took 4.6 s.
- **Cause.** The slow broker's work is also charged to the account of all work and to the shards' accounts, and exhausted them.
- **Fix.** While seven eighths of the work in flight need one broker, a call that does not need it requires only its own brokers' credit (`DominantBrokerDetector`).
  That bounds the excess to a seventh, without an estimate of any latency. It does not apply under a quota, or while the shards grant reduced credit. The script then had no refusal, and its longest call took 292 ms.
- **Rejected.** Blaming that broker for every shortage would hide a surge from a producer that writes to one partition. Exempting any call whose brokers have little in flight would exempt every call on a large cluster.
- **Limits.** Two slow brokers that each hold half of the work still exhaust the credit. One still delays other calls behind 128 waiting ones, or behind an overdue flush.
- **Test:** `CongestionTest.admitsCallsForOtherPartitionsIfASlowBrokerHasMostOfTheBytes`.
