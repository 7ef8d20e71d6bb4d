# After `recover`, a new topic served a lost topic's records

**Found by** an independent tester of the operator's tools. A new topic `charges` delivered the 6 records of the lost topic `refunds`.

**Cause.** The recovered metadata issued the lost group ids again, and brokers adopted their stored replicas.

**Fix.** The recovery gives those replicas a topic of their own, and continues above every stored id. Skipping ids alone would have made the brokers delete intact records. See [the recovery of the metadata log](recover-empties-moved-partition.md), also for the cost.

**Test.** `MetadataRecoveryTest.keepsLostTopicApartFromNewTopics`.
