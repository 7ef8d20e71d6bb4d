package io.verdict.simulation;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.verdict.protocol.metadata.TopicMetadata;
import io.verdict.server.partition.Partition;
import io.verdict.testkit.history.Event;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.apache.kafka.clients.FetchSessionHandler;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.requests.FetchRequest;
import org.apache.kafka.common.requests.FetchResponse;
import org.apache.kafka.common.utils.internals.LogContext;
import org.jspecify.annotations.Nullable;

/** Reads the permanent topics like the Java consumer, whose own class keeps its fetch sessions. */
final class KafkaReader {
  private static final int MAX_WAIT_MILLIS = 500;
  private static final Duration POLL_INTERVAL = Duration.ofMillis(200);

  private final RunContext context;
  private final KafkaProtocolClient client;
  private final int readerId;
  private final int partitionMaxBytes;
  private final boolean fetchesAfterProgress;
  private final Consumer<Event.Delivery> listener;
  private final Map<TopicPartition, Long> positions = new LinkedHashMap<>();
  private final Map<Integer, FetchSessionHandler> sessionsByNodeId = new HashMap<>();
  private final Set<Integer> fetchingNodeIds = new HashSet<>();
  private final Multiset<Long> deliveredCheckoutIds = HashMultiset.create();

  KafkaReader(KafkaProtocolClient client, int readerId, List<TopicPartition> partitions) {
    this(client, readerId, partitions, null, delivery -> {});
  }

  /** With a {@code fetchInterval}, it fetches only that often, and as much as a stock consumer. */
  KafkaReader(
      KafkaProtocolClient client,
      int readerId,
      List<TopicPartition> partitions,
      @Nullable Duration fetchInterval,
      Consumer<Event.Delivery> listener) {
    this.listener = listener;
    fetchesAfterProgress = fetchInterval == null;
    this.context = client.context;
    this.client = client;
    this.readerId = readerId;
    partitionMaxBytes =
        fetchInterval != null ? 1 << 20 : context.drawElement(List.of(20_000, 1 << 20));
    partitions.forEach(partition -> positions.put(partition, 0L));
    context.recordEvent(new Event.Subscription(context.createTimestamp(), readerId));
    client
        .getLoop()
        .scheduleRepeating(
            Objects.requireNonNullElse(fetchInterval, POLL_INTERVAL).toNanos(), this::sendFetches);
  }

  int countRecords(long checkoutId) {
    return deliveredCheckoutIds.count(checkoutId);
  }

  boolean hasReachedEnd(SimulatedCluster cluster) {
    return getLaggingPositions(cluster).isEmpty();
  }

  /** Returns the positions that are below the log end offset of their partition's leader. */
  Map<TopicPartition, Long> getLaggingPositions(SimulatedCluster cluster) {
    Map<TopicPartition, Long> lagging = new HashMap<>();
    for (Map.Entry<TopicPartition, Long> position : positions.entrySet()) {
      TopicMetadata topic =
          requireNonNull(cluster.getMetadata().getTopic(position.getKey().topic()));
      int groupId = topic.groupIds()[position.getKey().partition()];
      SimulatedNode leader = cluster.findLeader(groupId);
      Partition partition = leader == null ? null : leader.findPartition(groupId);
      if (partition == null || position.getValue() < partition.getLogEndOffset()) {
        lagging.put(position.getKey(), position.getValue());
      }
    }
    return lagging;
  }

  private void sendFetches() {
    Map<Integer, List<TopicPartition>> partitionsByNodeId =
        positions.keySet().stream()
            .collect(
                Collectors.groupingBy(client::findLeaderId, TreeMap::new, Collectors.toList()));
    partitionsByNodeId.forEach(
        (nodeId, partitions) -> {
          if (nodeId != KafkaProtocolClient.NO_NODE && fetchingNodeIds.add(nodeId)) {
            sendFetch(nodeId, partitions);
          }
        });
  }

  private void sendFetch(int nodeId, List<TopicPartition> partitions) {
    FetchSessionHandler session =
        sessionsByNodeId.computeIfAbsent(
            nodeId, id -> new FetchSessionHandler(new LogContext(), id));
    FetchSessionHandler.Builder builder = session.newBuilder();
    Map<TopicPartition, Long> fetchOffsets = new HashMap<>();
    for (TopicPartition partition : partitions) {
      fetchOffsets.put(partition, positions.get(partition));
      builder.add(
          partition,
          new FetchRequest.PartitionData(
              Uuid.ZERO_UUID,
              requireNonNull(positions.get(partition)),
              -1,
              partitionMaxBytes,
              Optional.of(client.getLeaderEpoch(partition))));
    }
    FetchSessionHandler.FetchRequestData data = builder.build();
    short version = KafkaRequests.getVersion(ApiKeys.FETCH, client.usesProtocolV1);
    FetchRequest request =
        FetchRequest.Builder.forConsumer(version, MAX_WAIT_MILLIS, 1, data.toSend())
            .metadata(data.metadata())
            .removed(data.toForget())
            .build(version);
    client.sendToNode(
        nodeId,
        request.data(),
        (error, response) -> {
          fetchingNodeIds.remove(nodeId);
          if (error != Errors.NONE) {
            if (!(error.exception() instanceof RetriableException)) {
              throw new AssertionError(
                  "A fetch at %s failed with %s".formatted(fetchOffsets, error));
            }
            client.refreshMetadata();
          }
          if (!(response instanceof FetchResponse fetched)) {
            session.handleError(error.exception());
          } else if (session.handleResponse(fetched, version)) {
            fetched
                .responseData(Map.of(), version)
                .forEach(
                    (partition, result) -> {
                      // Another broker may have answered first.
                      if (Objects.equals(positions.get(partition), fetchOffsets.get(partition))) {
                        FetchResponse.recordsOrFail(result)
                            .batches()
                            .forEach(batch -> deliverBatch(partition, batch));
                      }
                    });
            if (fetchesAfterProgress
                && error == Errors.NONE
                && !positions.entrySet().containsAll(fetchOffsets.entrySet())) {
              sendFetches();
            }
          }
        });
  }

  private void deliverBatch(TopicPartition partition, RecordBatch batch) {
    long position = requireNonNull(positions.get(partition));
    for (var record : batch) {
      if (record.offset() >= position && !batch.isControlBatch()) {
        Event.Delivery delivery =
            Topics.parseDelivery(
                context,
                readerId,
                Topics.PERMANENT.indexOf(partition.topic()),
                partition.partition(),
                record.offset(),
                record.value());
        deliveredCheckoutIds.add(delivery.checkoutId());
        context.recordEvent(delivery);
        listener.accept(delivery);
      }
    }
    positions.put(partition, batch.nextOffset());
  }
}
