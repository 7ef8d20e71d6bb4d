# `AtMostOnceConsumer` did not read a recreated partition that ended at its former position

- **Found by:** an independent tester of the clients.
- **Showed:** after 5 orders, the topic was deleted and created again, and got 5 new orders between two polls. None was processed until a sixth arrived.
- **Cause:** topic ids were compared only for partitions that had returned records.
- **Fix:** after an empty poll, and at most every 5 s, the consumer compares the ids of all its partitions.
- **Cost:** one request per topic every 5 s. During an outage, that can make an idle `processRecords` wait for the admin client's timeout.
- **Test:** `AtMostOnceConsumerTest.rewindsARecreatedTopicThatEndsAtTheFormerPosition`.
