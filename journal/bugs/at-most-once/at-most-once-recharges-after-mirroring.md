# `AtMostOnceConsumer` charged every order again after a migration

- **Found by:** an independent tester of the client fixes.
- **Showed:** on a second cluster, the consumer ignored the translated offset and processed all 20 completed orders.
- **Cause:** [an earlier fix](at-most-once-recreated-topic.md) put the topic id in the offset's metadata. MirrorMaker copies that, so the topic looked recreated.
- **Fix:** the metadata names its cluster, and that of another cluster is ignored.
- **Test:** `AtMostOnceConsumerTest.keepsAnOffsetThatWasCopiedFromAnotherCluster`.
