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

Joins, leaves and a non-Java client's DeleteRecords follow the same rule: `pipelinedJoinDoesNotFenceAStaticMember`, `pipelinedRequestKeepsTheRecordsOfARecreatedTopic`.

**Fixed for DeleteRecords with an offset: a late close.** A non-Java client's request is refused if the broker has learned of a deletion of that topic since the connection's
previous response, over 500 ms earlier. Cost: an idle librdkafka admin client gets `LEADER_NOT_AVAILABLE` once after a recreation.
Test: `DelayedDeleteRecordsTest.lateCloseOfANonJavaClientKeepsTheRecordsOfARecreatedTopic`.

**Open: a late close of the other requests.** These are pipelined requests, a non-Java client's group and offset deletions and commits without a membership,
and DeleteRecords with offset -1 from a non-Java client or as a Java client's prompt retry.

- **Tried:** refusing a non-Java client's group requests like its topic requests. A conflict is their normal case: a consumer committed and closed, and 1 s later
  a connected confluent-kafka admin client deleted its group or reset its offsets. All 10 calls failed, without any fault. The change was reverted.
- **Why no broker can keep the whole promise:** in one run a request is sent, abandoned, and arrives after later work, with its close still in transit. In another
  it is sent after that work and its caller waits. The broker receives the same bytes at the same times, for as long as it waits. Performing the request undoes the
  work in the first run, and an error or a disconnection fails the caller in the second, since librdkafka's admin client never retries. Probing the socket would not help:
  that client keeps its connection when a call times out. For a pipelined request a retry proves nothing either, because the next request may have been sent before the refusal.

Test, expected to fail: `delayedGroupDeletionWithALateCloseKeepsALaterOffset`.

The open case is now a [documented limit](../../decisions/stock-client-limits.md), which names the test that replaced the expected failure.
