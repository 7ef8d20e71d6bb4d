# A delayed Kafka request can undo later work (partly open)

A review of the known limitations listed three assumptions with which a broker dates a Kafka request.

**Fixed: the first request.** It was dated by the accept, although a proxy may open the connection much later. It now has no bound. Clients
that start with ApiVersions notice nothing; for others, a first request that changes a group or topic costs a retry or 500 ms.
Test: `GroupCoordinatorTest.refusesAFirstRequestThatMayPrecedeALaterJoin`.

**Fixed for topics, settings, ACLs and users: a late close.** A conflicting request of a non-Java client was performed if its connection stayed open
for 500 ms. Until the close arrives, the broker has the same bytes as from a waiting client, so the only fix is to refuse both. It now does, unless the
request arrived within 500 ms of the previous response. Cost: an idle librdkafka admin client, which does not retry, gets `NOT_CONTROLLER` once when another
client has changed its target. Test: `DelayedRequestTest.delayedDeletionWithALateCloseKeepsTheRecreatedTopic`.

**Fixed, if the close follows: pipelining.** A pipelined request that arrives after its predecessor's response looks like one that was sent after it.
Admin and offset requests are now first dated by the connection's first response, and on a conflict wait 500 ms for a close. Cost: that wait, typically once
after a consumer takes over partitions. Tests: `pipelinedDeletionKeepsTheRecreatedTopic`, `pipelinedCommitKeepsALaterOffset`.

**Open: a late close of the other requests.** These are pipelined requests, a non-Java client's DeleteRecords, group and offset deletions and commits without a
membership, and a Java client's prompt retry of DeleteRecords with offset -1. For the deletions a conflict is the normal case, because consumers have committed or
producers have written. Refusing would fail nearly every first call of an idle librdkafka admin client. Pipelined joins and leaves do not wait for a close.
Test, expected to fail: `delayedGroupDeletionWithALateCloseKeepsALaterOffset`.
