# A reused IP address stalled Kafka clients

**Problem.** When a node took another's IP address, a client with a cached address connected to the wrong node. That node refused every request, but the connection stayed open, so the
client never resolved the name again.

**Fix.** ApiVersions 5 (KIP-1242) lets the Java client 4.4 name the intended node. That helps no other client, so `MisdirectionDetector` also closes a connection whose sampled responses
were refusals four seconds in a row. It samples encoded responses, because hooks in every handler would miss the next one. In one run with librdkafka, the wrong node closed three connections,
and the producer and the consumer resumed on all six partitions.

Three defects between nodes were found by reading:

- Messages that waited for a handshake were flushed to the wrong node when the pool closed the connection. They are now dropped.
- A link probe took the wrong node's pong as proof that the direct path works.
- The JVM cached an address for 30 s, and a failed lookup for 10 s. A node now caches both for 1 s.

**Tests.** `AddressReuseIT`, `MisdirectionDetectorTest`, `NettyNetworkTest.sendsNothingToAPeerThatTheHandlerRejects`. The probe and the cache have none.

The first version decoded any response of up to 1 MiB. `CollidingKeysTest.answersDeleteRecords` then timed out: Kafka decodes some responses into hash tables, which takes cubic time if the client's keys collide.
Such responses were then sampled only up to 2 KiB, so a client without ApiVersions 5 whose Produce requests all had over about 50 partitions was not disconnected.
The detector now decodes a response with Kafka's schema, which builds arrays instead of hash tables, and has one size limit for every API.
Tests: `MisdirectionDetectorTest.detectsRefusalsOfALargeProduceRequest`, and the script `large-produce-stays-misdirected`.
