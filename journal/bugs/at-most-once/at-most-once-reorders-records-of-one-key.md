# Records of one key overlapped or stalled

- **Found by:** an independent tester of `AtMostOnceConsumer`.
- **Showed:** with a key class without `equals`, 20 calls of one key ran at once. With a `ByteBuffer` that the handler read, 19 records were never handled.
- **Cause:** the queue used the deserialized key as a map key.
- **Fix:** it uses the key's bytes, which the deserializer's wrapper passes on in a temporary header (`KeyBytes`).
- **Rejected:** a wrapper type for the key, which the application's interceptors would receive. A map by the key's identity, because a deserializer may reuse one object.
- **Cost:** one copy of each key.
- **Test:** `AtMostOnceConsumerTest.ordersRecordsByTheBytesOfTheirKeys`, `UncheckedDeserializerTest.attachesTheBytesOfAKeyThatItsDeserializerConsumes`.
