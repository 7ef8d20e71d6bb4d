package io.verdict.server.kafka.group;

import com.google.common.base.Ascii;
import com.google.common.primitives.Ints;
import io.verdict.protocol.cluster.ClusterView;
import io.verdict.protocol.message.BrokerMessage.ConsumerGroupSummary;
import io.verdict.protocol.metadata.ClusterMetadata;
import io.verdict.protocol.metadata.OffsetsTopic;
import io.verdict.protocol.metadata.PartitionMetadata;
import io.verdict.protocol.metadata.TopicMetadata;
import io.verdict.protocol.security.Operation;
import io.verdict.protocol.security.ResourceType;
import io.verdict.protocol.timing.NodeTiming;
import io.verdict.server.kafka.connection.KafkaConnection;
import io.verdict.server.kafka.connection.KafkaRequest;
import io.verdict.server.kafka.metadata.Reachability;
import io.verdict.server.runtime.LoopContext;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.apache.kafka.common.message.ListGroupsRequestData;
import org.apache.kafka.common.message.ListGroupsResponseData;
import org.apache.kafka.common.protocol.Errors;

/**
 * Serves one event loop's ListGroups requests. A client asks each broker that it knows, at
 * different times, so a partition's successive leaders could both omit its groups. Clients that
 * remove duplicates therefore also get other brokers' groups, and the others get an error.
 */
final class GroupLister implements ClusterView.Listener {
  /** The error that clients retry on the same broker. */
  private static final Errors INCOMPLETE_LIST = Errors.COORDINATOR_LOAD_IN_PROGRESS;

  /** This many brokers give the Java client all groups, which bounds the size of a listing. */
  private static final int COMPLETE_RESPONSE_COUNT = 3;

  /** librdkafka asks the brokers of its cached metadata, which it refreshes at this interval. */
  private static final long LIBRDKAFKA_REFRESH_NANOS = TimeUnit.MINUTES.toNanos(5);

  private record LeadershipLoss(long monotonicNanos, long activeNanos) {}

  private final LoopContext context;
  private final GroupDirectory directory;
  private final Set<Integer> ledGroupIds = new HashSet<>();
  private final Map<Integer, LeadershipLoss> lossesByGroupId = new HashMap<>();

  GroupLister(LoopContext context, GroupDirectory directory) {
    this.context = context;
    this.directory = directory;
    context.cluster().addListener(this);
    trackLeaderships();
  }

  @Override
  public void onMetadataChange(int[] changedGroupIds) {
    trackLeaderships();
  }

  void listGroups(KafkaRequest request, ListGroupsRequestData data) {
    KafkaConnection connection = request.getConnection();
    // rd_kafka_list_groups drops a broker's error with its groups if another broker succeeds.
    boolean ignoresErrors = connection.isLibrdkafka() && request.getVersion() == 0;
    boolean prefersErrors =
        !ignoresErrors && (connection.isLibrdkafka() || connection.mayBeKafkajs());
    boolean listsAllGroups =
        connection.isJavaClient() && countPrecedingBrokers() < COMPLETE_RESPONSE_COUNT;
    int[] groupIds = getOffsetsGroupIds();
    ListGroupsResponseData response = new ListGroupsResponseData();
    ResponseCollector<List<ConsumerGroupSummary>> collector =
        new ResponseCollector<>(
            groupIds.length,
            parts -> {
              boolean mayLackBroker =
                  prefersErrors
                      && lossesByGroupId.keySet().stream()
                          .anyMatch(groupId -> mayLackNewCoordinator(connection, groupId));
              if (mayLackBroker
                  || (prefersErrors
                      && lossesByGroupId.keySet().stream().anyMatch(this::wasLedDuringListing))) {
                response.setErrorCode(INCOMPLETE_LIST.code());
              }
              parts.stream()
                  .flatMap(List::stream)
                  .filter(createFilter(request, data))
                  .map(GroupLister::convertGroup)
                  .forEach(response.groups()::add);
              request.sendResponse(response);
              if (mayLackBroker) {
                connection.closeAfterFlush(); // This makes the client refresh its metadata.
              }
            });
    for (int groupId : groupIds) {
      directory.listGroups(
          groupId,
          listsAllGroups
              || (!prefersErrors && wasLedDuringListing(groupId))
              || (ignoresErrors && mayLackNewCoordinator(connection, groupId)),
          collector.addPart(
              error -> {
                response.setErrorCode(INCOMPLETE_LIST.code());
                return List.of();
              }));
    }
  }

  private void trackLeaderships() {
    ClusterMetadata metadata = context.cluster().getMetadata();
    int nodeId = context.identity().nodeId();
    for (int groupId : getOffsetsGroupIds()) {
      PartitionMetadata partition = Objects.requireNonNull(metadata.getPartition(groupId));
      // This node's previous process may have led any of its replicas.
      boolean mayHaveLed =
          !context.cluster().isMetadataCaughtUp()
              && Ints.contains(partition.replicaNodeIds(), nodeId);
      if (partition.leaderId() == nodeId) {
        ledGroupIds.add(groupId);
        lossesByGroupId.remove(groupId);
      } else if (ledGroupIds.remove(groupId) || mayHaveLed) {
        lossesByGroupId.put(
            groupId,
            new LeadershipLoss(
                context.loop().getMonotonicNanos(), context.loop().getActiveNanos()));
      }
    }
  }

  private boolean wasLedDuringListing(int groupId) {
    LeadershipLoss loss = lossesByGroupId.get(groupId);
    long maxListingNanos = new NodeTiming(context.cluster().getTiming()).getMaxGroupListingNanos();
    return ledGroupIds.contains(groupId) || (loss != null && getAgeNanos(loss) < maxListingNanos);
  }

  private boolean mayLackNewCoordinator(KafkaConnection connection, int groupId) {
    LeadershipLoss loss = lossesByGroupId.get(groupId);
    return connection.isLibrdkafka()
        && loss != null
        && loss.monotonicNanos() > connection.getSendTime().getAcceptNanos()
        && getAgeNanos(loss) < LIBRDKAFKA_REFRESH_NANOS;
  }

  private long getAgeNanos(LeadershipLoss loss) {
    return context.loop().getActiveNanos() - loss.activeNanos();
  }

  private long countPrecedingBrokers() {
    return Reachability.listReachableBrokers(context.cluster().getMetadata()).stream()
        .filter(nodeId -> nodeId < context.identity().nodeId())
        .count();
  }

  private int[] getOffsetsGroupIds() {
    TopicMetadata topic = context.cluster().getMetadata().getTopic(OffsetsTopic.NAME);
    return topic == null ? new int[0] : topic.groupIds();
  }

  private Predicate<ConsumerGroupSummary> createFilter(
      KafkaRequest request, ListGroupsRequestData data) {
    var validator = new RequestValidator(context, request.getConnection().getPrincipal());
    boolean mayListAll =
        validator.isAllowed(Operation.DESCRIBE, ResourceType.CLUSTER, ResourceType.CLUSTER_NAME);
    Predicate<String> stateFilter = createNameFilter(data.statesFilter());
    Predicate<String> typeFilter = createNameFilter(data.typesFilter());
    return group ->
        stateFilter.test(group.state())
            && typeFilter.test(group.type())
            && (mayListAll
                || validator.isAllowed(Operation.DESCRIBE, ResourceType.GROUP, group.name()));
  }

  private static Predicate<String> createNameFilter(List<String> names) {
    Set<String> normalizedNames =
        names.stream().map(name -> Ascii.toLowerCase(name.trim())).collect(Collectors.toSet());
    return name -> names.isEmpty() || normalizedNames.contains(Ascii.toLowerCase(name));
  }

  private static ListGroupsResponseData.ListedGroup convertGroup(ConsumerGroupSummary group) {
    return new ListGroupsResponseData.ListedGroup()
        .setGroupId(group.name())
        .setProtocolType(group.protocolType())
        .setGroupState(group.state())
        .setGroupType(group.type());
  }
}
