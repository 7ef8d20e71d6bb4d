package io.verdict.server.kafka.group;

import io.verdict.protocol.ErrorCode;
import io.verdict.protocol.cluster.RequestTable;
import io.verdict.protocol.cluster.RetryScheduler;
import io.verdict.protocol.message.BrokerMessage.ConsumerGroupPage;
import io.verdict.protocol.message.BrokerMessage.ConsumerGroupSummary;
import io.verdict.protocol.message.BrokerMessage.ListConsumerGroups;
import io.verdict.protocol.metadata.BrokerMetadata;
import io.verdict.protocol.net.Connection;
import io.verdict.protocol.net.EventLoop;
import io.verdict.protocol.timing.NodeTiming;
import io.verdict.server.runtime.LoopContext;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;
import org.apache.kafka.common.message.ListGroupsResponseData.ListedGroup;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.timeline.SnapshotRegistry;

/** Reads the groups of any offsets partition from its leader. It is confined to one event loop. */
final class GroupDirectory {
  /** A page ends after this many characters, far below the size limit of a message. */
  private static final int PAGE_CHARACTER_COUNT = 256 << 10;

  private record Query(
      Reply<List<ConsumerGroupSummary>> reply,
      List<ConsumerGroupSummary> groups,
      EventLoop.Timer timeout) {}

  private final GroupLoop loop;
  private final LoopContext context;
  private final RequestTable<Long, Query> queries;
  private long lastRequestId;

  GroupDirectory(GroupLoop loop, LoopContext context) {
    this.loop = loop;
    this.context = context;
    queries =
        new RequestTable<>(
            RetryScheduler.followCluster(
                context.loop(), context.cluster(), RetryScheduler.Backoff.DEFAULT),
            (request, cause) -> sendRequest((ListConsumerGroups) request.message));
    context
        .dispatcher()
        .register(
            ListConsumerGroups.class,
            (connection, request) -> readPage(request, request.includesGroups(), connection::send));
    context.dispatcher().register(ConsumerGroupPage.class, (connection, page) -> handlePage(page));
  }

  /**
   * Fails unless the partition {@code groupId} has a confirmed leader that clients are told of.
   *
   * @param includesRemoteGroups if false, a leader on another node yields no groups
   */
  void listGroups(
      int groupId, boolean includesRemoteGroups, Reply<List<ConsumerGroupSummary>> reply) {
    requestPage(groupId, includesRemoteGroups, new ArrayList<>(), reply);
  }

  private void requestPage(
      int groupId,
      boolean includesGroups,
      List<ConsumerGroupSummary> groups,
      Reply<List<ConsumerGroupSummary>> reply) {
    long requestId = ++lastRequestId;
    EventLoop.Timer timeout =
        context
            .loop()
            .schedule(
                new NodeTiming(context.cluster().getTiming()).getGroupQueryTimeoutNanos(),
                () -> {
                  queries.removeRequest(requestId);
                  reply.sendError(Errors.COORDINATOR_NOT_AVAILABLE);
                });
    String previousName = groups.isEmpty() ? null : groups.get(groups.size() - 1).name();
    queries.addRequest(
        requestId,
        groupId,
        new ListConsumerGroups(requestId, groupId, includesGroups, previousName),
        new Query(reply, groups, timeout));
  }

  private boolean sendRequest(ListConsumerGroups request) {
    int leaderId = context.cluster().getLeaderId(request.groupId());
    if (leaderId == context.identity().nodeId()) {
      readPage(request, /* includesGroups= */ true, this::handlePage);
      return true;
    }
    BrokerMetadata leader = loop.getMetadata().getBroker(leaderId);
    Connection connection =
        leader != null && leader.alive()
            ? context.cluster().getConnection(leaderId, request.groupId())
            : null;
    if (connection == null || !connection.isOpen()) {
      return false;
    }
    connection.send(request);
    return true;
  }

  private void handlePage(ConsumerGroupPage page) {
    RequestTable.Request<Query> request = queries.completeRequest(page.requestId(), page.error());
    if (request == null) {
      return;
    }
    Query query = request.state;
    query.timeout().cancel();
    query.groups().addAll(page.groups());
    if (page.hasMoreGroups()) {
      requestPage(request.getGroupId(), /* includesGroups= */ true, query.groups(), query.reply());
    } else {
      query.reply().sendResult(query.groups());
    }
  }

  private void readPage(
      ListConsumerGroups request, boolean includesGroups, Consumer<ConsumerGroupPage> sink) {
    ConsumerGroupPage emptyPage = createPage(request, List.of());
    loop.queryPartition(
        request.groupId(),
        emptyPage,
        new Reply<>(
            sink,
            error ->
                new ConsumerGroupPage(
                    request.requestId(),
                    ErrorCode.NOT_LEADER,
                    List.of(),
                    /* hasMoreGroups= */ false)),
        (coordinator, reply) ->
            coordinator.executeRead(
                groups ->
                    includesGroups
                        ? createPage(
                            request,
                            groups.listGroups(List.of(), List.of(), SnapshotRegistry.LATEST_EPOCH))
                        : emptyPage,
                reply));
  }

  private static ConsumerGroupPage createPage(
      ListConsumerGroups request, List<ListedGroup> groups) {
    String previousName = request.previousName();
    Iterator<ListedGroup> remainingGroups =
        groups.stream()
            .filter(group -> previousName == null || group.groupId().compareTo(previousName) > 0)
            .sorted(Comparator.comparing(ListedGroup::groupId))
            .iterator();
    List<ConsumerGroupSummary> summaries = new ArrayList<>();
    int characterCount = 0;
    while (remainingGroups.hasNext() && characterCount < PAGE_CHARACTER_COUNT) {
      ListedGroup group = remainingGroups.next();
      summaries.add(
          new ConsumerGroupSummary(
              group.groupId(), group.protocolType(), group.groupState(), group.groupType()));
      characterCount += group.groupId().length() + group.protocolType().length();
    }
    return new ConsumerGroupPage(
        request.requestId(), ErrorCode.NONE, summaries, remainingGroups.hasNext());
  }
}
