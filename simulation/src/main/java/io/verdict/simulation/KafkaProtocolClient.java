package io.verdict.simulation;

import static java.util.Objects.requireNonNull;

import io.verdict.protocol.net.EventLoop;
import io.verdict.testkit.simulator.SimulatedProcess;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.InvalidMetadataException;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.message.FindCoordinatorRequestData;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponsePartition;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.FindCoordinatorRequest.CoordinatorType;
import org.apache.kafka.common.requests.FindCoordinatorResponse;
import org.apache.kafka.common.requests.MetadataRequest;
import org.apache.kafka.common.requests.MetadataResponse;
import org.jspecify.annotations.Nullable;

/**
 * A process that speaks Kafka's protocol: its connections, metadata and routing. Like the Java
 * client, it looks for another leader or coordinator only after an error.
 */
final class KafkaProtocolClient {
  static final int NO_NODE = -1;
  private static final Duration RETRY_BACKOFF = Duration.ofMillis(200);

  /** Receives a response's first error. Without a response, that is NETWORK_EXCEPTION. */
  @FunctionalInterface
  interface Callback {
    void onResponse(Errors error, @Nullable AbstractResponse response);
  }

  final RunContext context;
  final SimulatedProcess process;
  final boolean isJava;
  Duration requestTimeout = Duration.ofSeconds(3);

  boolean usesProtocolV1;

  /** The number of connections that it has opened to transaction coordinators of protocol V1. */
  int coordinatorConnectionCount;

  /** How long the network holds back the next request of an API. */
  Function<ApiKeys, Duration> requestDelay = apiKey -> Duration.ZERO;

  /**
   * Whether the close after a timeout is delayed further than its request, as a Java client's is.
   */
  boolean delaysClose;

  private final SimulatedCluster cluster;
  private final Map<Integer, KafkaClientConnection> connectionsByNodeId = new HashMap<>();

  /** librdkafka has a connection of its own for the transaction coordinator. */
  private final Map<Integer, KafkaClientConnection> coordinatorConnections = new HashMap<>();

  private final Map<TopicPartition, MetadataResponsePartition> partitions = new HashMap<>();
  private final Map<String, Integer> coordinatorIdsByKey = new HashMap<>();
  private final List<Integer> listedBrokerIds = new ArrayList<>();
  private boolean isRefreshing;
  private int lastFailedNodeId = NO_NODE;

  KafkaProtocolClient(RunContext context, SimulatedCluster cluster, String host, boolean isJava) {
    this.context = context;
    this.cluster = cluster;
    this.isJava = isJava;
    process = context.simulator.startProcess(host, 1);
  }

  EventLoop getLoop() {
    return process.getLoops().get(0);
  }

  void runAfter(Duration delay, Runnable task) {
    getLoop().schedule(delay.toNanos(), task);
  }

  void retryLater(Runnable task) {
    runAfter(RETRY_BACKOFF, task);
  }

  /** Like the Java client, this prefers any other broker to the one that has just failed. */
  int drawBrokerId() {
    List<Integer> candidateIds =
        new ArrayList<>(
            listedBrokerIds.isEmpty()
                ? cluster.brokers.stream().map(SimulatedNode::getNodeId).toList()
                : listedBrokerIds);
    if (candidateIds.size() > 1) {
      candidateIds.remove((Integer) lastFailedNodeId);
    }
    return context.drawElement(candidateIds);
  }

  /** Returns {@link #NO_NODE}, and refreshes the metadata, if the leader is unknown. */
  int findLeaderId(TopicPartition partition) {
    MetadataResponsePartition metadata = partitions.get(partition);
    if (metadata == null || metadata.leaderId() == NO_NODE) {
      refreshMetadata();
      return NO_NODE;
    }
    return metadata.leaderId();
  }

  int getLeaderEpoch(TopicPartition partition) {
    return requireNonNull(partitions.get(partition)).leaderEpoch();
  }

  void sendToNode(int nodeId, ApiMessage request, Callback callback) {
    sendToNode(/* isDedicated= */ false, nodeId, request, callback);
  }

  private void sendToNode(boolean isDedicated, int nodeId, ApiMessage request, Callback callback) {
    var connections = isDedicated ? coordinatorConnections : connectionsByNodeId;
    if (nodeId == NO_NODE) {
      getLoop().execute(() -> callback.onResponse(Errors.NETWORK_EXCEPTION, null));
      return;
    }
    KafkaClientConnection connection = connections.get(nodeId);
    if (connection == null || connection.isClosed()) {
      connection = new KafkaClientConnection(this, cluster.nodes.get(nodeId).config.listener());
      connections.put(nodeId, connection);
      coordinatorConnectionCount += isDedicated ? 1 : 0;
    }
    connection.sendRequest(
        request,
        response -> {
          if (response == null) {
            lastFailedNodeId = nodeId;
          }
          callback.onResponse(
              response == null ? Errors.NETWORK_EXCEPTION : KafkaRequests.getError(response),
              response);
        });
  }

  void closeConnections() {
    cluster.brokers.forEach(node -> closeConnection(node.getNodeId()));
  }

  private void closeConnection(int nodeId) {
    Stream.of(connectionsByNodeId.remove(nodeId), coordinatorConnections.remove(nodeId))
        .filter(Objects::nonNull)
        .forEach(KafkaClientConnection::close);
  }

  void sendToLeader(TopicPartition partition, ApiMessage request, Callback callback) {
    sendToNode(
        findLeaderId(partition),
        request,
        (error, response) -> {
          if (error.exception() instanceof InvalidMetadataException) {
            refreshMetadata();
          }
          callback.onResponse(error, response);
        });
  }

  void sendToCoordinator(CoordinatorType type, String key, ApiMessage request, Callback callback) {
    Integer nodeId = coordinatorIdsByKey.get(key);
    if (nodeId != null) {
      boolean isDedicated = usesProtocolV1 && type == CoordinatorType.TRANSACTION;
      sendToNode(
          isDedicated,
          nodeId,
          request,
          (error, response) -> {
            if (response == null
                || error == Errors.NOT_COORDINATOR
                || error == Errors.COORDINATOR_NOT_AVAILABLE) {
              coordinatorIdsByKey.remove(key);
              if (isDedicated) {
                closeConnection(nodeId);
              }
            }
            callback.onResponse(error, response);
          });
      return;
    }
    sendToNode(
        drawBrokerId(),
        new FindCoordinatorRequestData().setKeyType(type.id()).setCoordinatorKeys(List.of(key)),
        (error, response) -> {
          if (error == Errors.NONE && response instanceof FindCoordinatorResponse found) {
            coordinatorIdsByKey.put(key, found.coordinators().get(0).nodeId());
            sendToCoordinator(type, key, request, callback);
          } else {
            callback.onResponse(Errors.COORDINATOR_NOT_AVAILABLE, null);
          }
        });
  }

  /** Repeats {@code call} until its error is not retriable. */
  void callWithRetries(Consumer<Callback> call, Callback callback) {
    call.accept(
        (error, response) -> {
          if (error.exception() instanceof RetriableException) {
            retryLater(() -> callWithRetries(call, callback));
          } else {
            callback.onResponse(error, response);
          }
        });
  }

  void refreshMetadata() {
    if (isRefreshing) {
      return;
    }
    isRefreshing = true;
    int nodeId = drawBrokerId();
    sendToNode(
        nodeId,
        new MetadataRequestData()
            .setTopics(MetadataRequest.convertToMetadataRequestTopic(Topics.PERMANENT))
            .setAllowAutoTopicCreation(false),
        (error, response) -> {
          isRefreshing = false;
          // Once every listed broker has failed, it uses the bootstrap servers again.
          listedBrokerIds.remove((Integer) nodeId);
          if (response instanceof MetadataResponse metadata) {
            listedBrokerIds.clear();
            metadata.data().brokers().forEach(broker -> listedBrokerIds.add(broker.nodeId()));
            for (var topic : metadata.data().topics()) {
              for (MetadataResponsePartition partition : topic.partitions()) {
                partitions.merge(
                    new TopicPartition(topic.name(), partition.partitionIndex()),
                    partition,
                    (known, received) ->
                        received.leaderEpoch() >= known.leaderEpoch() ? received : known);
              }
            }
          }
        });
  }
}
