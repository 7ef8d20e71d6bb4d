package io.verdict.server.kafka.metadata;

import io.verdict.protocol.metadata.BrokerMetadata;
import io.verdict.protocol.metadata.ClusterDescription;
import io.verdict.protocol.metadata.ClusterMetadata;
import io.verdict.protocol.metadata.OffsetsTopic;
import io.verdict.protocol.metadata.PartitionMetadata;
import io.verdict.protocol.metadata.TopicConfig;
import io.verdict.protocol.metadata.TopicMetadata;
import io.verdict.protocol.net.NodeIdentity;
import io.verdict.protocol.security.Operation;
import io.verdict.protocol.security.ResourceType;
import io.verdict.server.kafka.common.FailoverQueue;
import io.verdict.server.kafka.common.KafkaTables;
import io.verdict.server.kafka.common.KafkaTypes;
import io.verdict.server.kafka.connection.ApiHandler;
import io.verdict.server.kafka.connection.AuthorizedOperations;
import io.verdict.server.kafka.connection.KafkaLoop;
import io.verdict.server.kafka.connection.KafkaRequest;
import io.verdict.server.kafka.connection.PartitionKey;
import io.verdict.server.kafka.connection.RefreshHold;
import io.verdict.server.kafka.proxy.ProxySelector;
import io.verdict.server.kafka.proxy.ProxySupport;
import java.util.HashSet;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataRequestData.MetadataRequestTopic;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseBroker;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponsePartition;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseTopic;
import org.apache.kafka.common.protocol.Errors;

/** Describes the live brokers and the requested topics. It never creates a topic. */
public final class MetadataHandler implements ApiHandler<MetadataRequestData> {
  private static final int FIRST_VERSION_WITH_TOPIC_ID_LOOKUP = 12;

  private final KafkaLoop loop;
  private final FailoverQueue failovers;
  private final ProxySupport proxySupport;
  private final MetadataCache cache = new MetadataCache();

  MetadataHandler(KafkaLoop loop, FailoverQueue failovers) {
    this.loop = loop;
    this.failovers = failovers;
    proxySupport = ProxySupport.getShared(loop.getContext());
  }

  @Override
  public void handleRequest(KafkaRequest request, MetadataRequestData data) {
    Runnable task =
        () ->
            Reachability.answerRequest(
                loop, request, reachability -> sendResponse(request, data, reachability));
    // A missing topic explains a refresh too.
    if (request.getConnection().isJavaClient() && isCacheable(data)) {
      failovers.runRefresh(RefreshHold.getAttached(request.getConnection())::tryAcquire, task);
    } else {
      failovers.runAfterFailover(task);
    }
  }

  private void sendResponse(
      KafkaRequest request, MetadataRequestData data, Reachability reachability) {
    int proxyId = ProxySelector.selectProxyId(request, proxySupport, reachability::isReachable);
    if (!isCacheable(data)) {
      MetadataResponseData response = createResponse(request, data, reachability, proxyId);
      request.sendResponse(response);
      EmptyBrokerListMonitor.recordBrokerList(
          loop, request.getConnection(), /* isEmpty= */ response.brokers().isEmpty());
      return;
    }
    // A response with topics lists failed brokers to librdkafka.
    EmptyBrokerListMonitor.recordBrokerList(loop, request.getConnection(), /* isEmpty= */ false);
    var key =
        new MetadataCache.Key(
            data,
            request.getVersion(),
            request.getConnection().isLibrdkafka(),
            proxyId,
            data.topics().stream()
                .map(MetadataRequestTopic::name)
                .filter(name -> mayDescribe(request, name))
                .toList(),
            reachability.cutOffGroupIds());
    request.sendEncodedResponse(
        cache.getResponse(
            loop.getMetadata().getVersion(),
            key,
            () -> createResponse(request, data, reachability, proxyId)));
  }

  /** Returns true for the usual request of a producer or consumer: existing topics, by name. */
  private boolean isCacheable(MetadataRequestData data) {
    return !data.includeClusterAuthorizedOperations()
        && !data.includeTopicAuthorizedOperations()
        && data.topics() != null
        && !data.topics().isEmpty()
        && data.topics().stream()
            .allMatch(
                topic -> hasTopicName(topic) && loop.getMetadata().getTopic(topic.name()) != null);
  }

  private MetadataResponseData createResponse(
      KafkaRequest request, MetadataRequestData data, Reachability reachability, int proxyId) {
    ClusterMetadata metadata = loop.getMetadata();
    MetadataResponseData response =
        new MetadataResponseData()
            .setClusterId(getClusterId(loop))
            .setControllerId(selectAdminBroker(loop));
    // A librdkafka producer never completes a TxnOffsetCommit once its cached coordinator has left
    // the list. Its admin client, which calls every listed broker, names no topic.
    boolean listsFailedBrokers =
        request.getConnection().isLibrdkafka() && data.topics() != null && !data.topics().isEmpty();
    for (BrokerMetadata broker : metadata.getBrokers()) {
      // A node that is cut off cannot learn that a failed or demoted broker has recovered.
      if (reachability.isReachable(broker.nodeId())
          || listsFailedBrokers
          || reachability.isCutOff()) {
        response
            .brokers()
            .add(
                new MetadataResponseBroker()
                    .setNodeId(broker.nodeId())
                    .setHost(broker.address().host())
                    .setPort(broker.address().port())
                    .setRack(broker.rack()));
      }
    }
    if (data.topics() == null || (request.getVersion() == 0 && data.topics().isEmpty())) {
      KafkaTables.reserveCapacity(response.topics(), metadata.getTopics().size());
      metadata.getTopics().stream()
          .filter(topic -> mayDescribe(request, topic.name()))
          .forEach(topic -> addTopic(response, describeTopic(reachability, proxyId, topic)));
    } else {
      KafkaTables.reserveCapacity(response.topics(), data.topics().size());
      // A topic is described once, so that repeating its name cannot multiply the response.
      Set<UUID> describedTopicIds = new HashSet<>();
      Set<PartitionKey> requestedKeys = new HashSet<>();
      for (MetadataRequestTopic requested : data.topics()) {
        if (!requestedKeys.add(
            new PartitionKey(
                Objects.requireNonNullElse(requested.name(), ""), requested.topicId(), 0))) {
          continue;
        }
        TopicMetadata topic =
            hasTopicName(requested)
                ? metadata.getTopic(requested.name())
                : metadata.getTopic(KafkaTypes.toJavaUuid(requested.topicId()));
        String name =
            topic != null ? topic.name() : hasTopicName(requested) ? requested.name() : null;
        if (name != null && !mayDescribe(request, name)) {
          addTopic(
              response,
              describeUnknownTopic(requested, request.getVersion())
                  .setErrorCode(Errors.TOPIC_AUTHORIZATION_FAILED.code()));
        } else if (topic == null) {
          addTopic(response, describeUnknownTopic(requested, request.getVersion()));
        } else if (describedTopicIds.add(topic.topicId())) {
          addTopic(response, describeTopic(reachability, proxyId, topic));
        }
      }
    }
    if (data.includeClusterAuthorizedOperations()) {
      response.setClusterAuthorizedOperations(AuthorizedOperations.encodeForCluster(request));
    }
    if (data.includeTopicAuthorizedOperations()) {
      response.topics().forEach(topic -> addAuthorizedOperations(request, topic));
    }
    return response;
  }

  private static void addAuthorizedOperations(KafkaRequest request, MetadataResponseTopic topic) {
    if (topic.name() != null && mayDescribe(request, topic.name())) {
      topic.setTopicAuthorizedOperations(
          AuthorizedOperations.encodeForTopic(request, topic.name()));
    }
  }

  /** A client waits for an unknown topic to be created, but gives up on an invalid name. */
  public static Errors getAbsentTopicError(String topicName) {
    return TopicConfig.isValidTopicName(topicName)
        ? Errors.UNKNOWN_TOPIC_OR_PARTITION
        : Errors.INVALID_TOPIC_EXCEPTION;
  }

  static String getClusterId(KafkaLoop loop) {
    ClusterDescription description = loop.getContext().cluster().getDescription();
    return KafkaTypes.toKafkaUuid(Objects.requireNonNull(description).clusterId()).toString();
  }

  /**
   * Returns the live broker that clients are told is the controller, or -1. Any broker forwards
   * administration, and this one is preferred because the client can reach it.
   */
  static int selectAdminBroker(KafkaLoop loop) {
    int nodeId = loop.getContext().identity().nodeId();
    return loop.getMetadata().isInService(nodeId)
        ? nodeId
        : loop.coordinators.getCandidates().stream()
            .mapToInt(BrokerMetadata::nodeId)
            .min()
            .orElse(-1);
  }

  private static boolean mayDescribe(KafkaRequest request, String topicName) {
    return request.isAllowed(Operation.DESCRIBE, ResourceType.TOPIC, topicName);
  }

  private static boolean hasTopicName(MetadataRequestTopic topic) {
    return topic.name() != null && topic.topicId().equals(Uuid.ZERO_UUID);
  }

  private static MetadataResponseTopic describeUnknownTopic(
      MetadataRequestTopic topic, short version) {
    return hasTopicName(topic)
        ? new MetadataResponseTopic()
            .setName(topic.name())
            .setErrorCode(getAbsentTopicError(topic.name()).code())
        : new MetadataResponseTopic()
            .setName(version >= FIRST_VERSION_WITH_TOPIC_ID_LOOKUP ? null : "")
            .setTopicId(topic.topicId())
            .setErrorCode(Errors.UNKNOWN_TOPIC_ID.code());
  }

  private static MetadataResponseTopic describeTopic(
      Reachability reachability, int proxyId, TopicMetadata topic) {
    MetadataResponseTopic result =
        new MetadataResponseTopic()
            .setName(topic.name())
            .setTopicId(KafkaTypes.toKafkaUuid(topic.topicId()))
            .setIsInternal(topic.name().equals(OffsetsTopic.NAME));
    for (int groupId : topic.groupIds()) {
      PartitionMetadata partition =
          Objects.requireNonNull(reachability.metadata().getPartition(groupId));
      result.partitions().add(describePartition(reachability, proxyId, partition));
    }
    return result;
  }

  /** A majority commits, so there is no in-sync set; the live replicas are reported instead. */
  private static MetadataResponsePartition describePartition(
      Reachability reachability, int proxyId, PartitionMetadata partition) {
    boolean hasLeader = reachability.hasLeader(partition);
    int leaderId = proxyId == NodeIdentity.NO_NODE ? partition.leaderId() : proxyId;
    MetadataResponsePartition result =
        new MetadataResponsePartition()
            .setPartitionIndex(partition.partitionIndex())
            .setErrorCode((hasLeader ? Errors.NONE : Errors.LEADER_NOT_AVAILABLE).code())
            .setLeaderId(hasLeader ? leaderId : -1)
            .setLeaderEpoch(partition.leaderEpoch());
    for (int nodeId : partition.replicaNodeIds()) {
      result.replicaNodes().add(nodeId);
      (reachability.isReachable(nodeId) ? result.isrNodes() : result.offlineReplicas()).add(nodeId);
    }
    return result;
  }

  private static void addTopic(MetadataResponseData response, MetadataResponseTopic topic) {
    KafkaTables.appendByName(response.topics(), topic::setName, topic.name());
  }
}
