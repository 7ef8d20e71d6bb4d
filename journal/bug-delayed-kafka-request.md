# A delayed Kafka request can undo later work (partly open)

A review of the known limitations listed three assumptions with which a broker dates a Kafka request.

**Fixed: the first request.** It was dated by the accept, although a proxy may open the connection much later. It now has no bound. Clients
that start with ApiVersions notice nothing; for others, a first request that changes a group or topic costs a retry or 500 ms.
Test: `GroupCoordinatorTest.refusesAFirstRequestThatMayPrecedeALaterJoin`.

**Open: a late close.** A conflicting request of an admin client other than Java's is performed if its connection stays open for 500 ms. Until
the close arrives, the broker has received the same bytes as from a client that is waiting, so the only fix is to refuse both. That was tried by
pausing a broker, which then refuses: librdkafka 2.14.1 did not retry DeleteTopics, and gave `NOT_CONTROLLER` to its caller. An idle admin
client would therefore fail whenever another client had changed its target, which breaks the promise that a waiting caller notices nothing.
Test, expected to fail: `DelayedRequestTest.delayedDeletionWithALateCloseKeepsTheRecreatedTopic`.

**Open: pipelining.** A pipelined request that arrives after its predecessor's response looks like one that was sent after that response.
