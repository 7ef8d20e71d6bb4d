# A recovered link aborted a healthy producer's transactions

An independent tester cut the link between a producer and one broker for 6 s. After it recovered, commits returned `Aborted(PRODUCER_LOST)`.
TCP delivered an old request on the abandoned connection, and then its close. `ProducerRegistry` kept only the connection of the latest request.

It now keeps up to eight connections per producer, direct or through gateways, and reports a loss only if each is closed or silent. Numbering the
producer's paths was rejected, because it needs a new message and would not help released clients.

Cost: a producer that dies within 2 s of changing its gateway is detected by silence, not at once.

Test: `ProducerRegistryTest.lateRequestAndCloseOfAnAbandonedConnectionAbortNothing`.
