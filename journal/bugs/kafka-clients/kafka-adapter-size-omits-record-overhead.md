# `VerdictKafkaProducer` aborted a large commit of small records after 9 s

- **Found by:** an independent tester of the clients.
- **Showed:** at 4 Mbit/s with `max.block.ms=240000`, 470,000 values of 2 bytes aborted after 9 s, while values of 3 bytes committed.
- **Cause:** the size that selects the longer wait omitted the framing of records and headers, and counted header keys in UTF-16 characters.
- **Fix:** `PendingSends.estimateEncodedBytes` is an upper bound of a record's encoded size.
- **Test:** `VerdictKafkaProducerTest.countsFramingAndEncodedHeaderKeysInTheSizeOfATransaction`.
