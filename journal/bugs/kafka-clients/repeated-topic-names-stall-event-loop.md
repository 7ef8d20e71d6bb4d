# A request with 10,000 equal topic names stalled an event loop

- **Found by:** `KafkaProtocolIT`, whose request of 10,000 empty names was admitted once [the limit had been raised](consumer-of-many-topics-never-resumes.md).
- **Showed:** a later test got `NOT_LEADER`. The timeout of the test itself was no stall: it waited for a disconnection, and got a response.
  In the simulator, each such request took 0.35 s of CPU for Produce, AddPartitionsToTxn and OffsetForLeaderEpoch, and 0.19 s for DeleteRecords. That this caused the leader change is inferred.
- **Cause:** the request's and the response's topics are in hash tables with linear probing, which take quadratic time for equal or colliding names.
- **Fix:** `KafkaTables.appendElement` hashes those topics by their position, as Metadata already did. Nothing searches these tables. The same requests now take 4 to 9 ms.
- **Cost:** one short string for each topic of a request and of its response.
- **Test:** `CollidingKeysTest.answersARequestForTheLargestNumberOfTopics`, which now repeats each request 500 times. The path of a partial denial has the same fix, but no such test.
