package io.verdict.client.internal.producer;

import static java.util.Objects.requireNonNull;

import io.verdict.client.internal.routing.GatewayClient;
import io.verdict.protocol.log.GroupIds;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Maps partitions to the destinations of the {@link AdmissionController}. Application threads may
 * not read the metadata, so the event loop publishes a copy while some broker has a limit.
 */
public final class BrokerDestinations {
  private final GatewayClient view;
  private final TransactionRegistry registry;
  private final Map<String, int[]> destinationsByTopic = new ConcurrentHashMap<>();

  BrokerDestinations(GatewayClient view, TransactionRegistry registry) {
    this.view = view;
    this.registry = registry;
  }

  /** Returns whether any of {@code records} needs a saturated broker. Any thread may call it. */
  public boolean needsSaturatedBroker(List<SerializedRecord> records) {
    return !destinationsByTopic.isEmpty() && records.stream().anyMatch(this::isRecordBlocked);
  }

  boolean isLeaderSaturated(int groupId) {
    return !destinationsByTopic.isEmpty() && registry.isSaturated(getDestination(groupId));
  }

  /** Counts {@code call} at the leaders of its first attempt's {@code writes}. */
  void addCall(CommitCall call, List<Write> writes) {
    int[] destinations = new int[writes.size()];
    Arrays.setAll(destinations, index -> getDestination(writes.get(index).groupId));
    if (registry.addDestinations(call, destinations)) {
      writes.forEach(write -> destinationsByTopic.computeIfAbsent(write.topic, this::mapTopic));
    } else {
      discardCopy();
    }
  }

  void discardCopy() {
    if (!destinationsByTopic.isEmpty()) {
      destinationsByTopic.clear();
    }
  }

  private boolean isRecordBlocked(SerializedRecord record) {
    int[] destinations = destinationsByTopic.get(record.topic());
    if (destinations == null) {
      return false;
    }
    int partition = record.selectPartition(destinations.length);
    return partition == SerializedRecord.NONE
        ? Arrays.stream(destinations).allMatch(registry::isSaturated)
        : partition < destinations.length && registry.isSaturated(destinations[partition]);
  }

  private int[] mapTopic(String topic) {
    int[] groupIds = requireNonNull(view.getMetadata().getTopic(topic)).groupIds();
    return Arrays.stream(groupIds).map(this::getDestination).toArray();
  }

  /**
   * A wrong loop count only merges or splits destinations. Partitions without a leader share one.
   */
  private int getDestination(int groupId) {
    int leaderId = requireNonNull(view.getMetadata().getPartition(groupId)).leaderId();
    int loopCount = view.getLoopCount();
    return (leaderId + 1) * loopCount + GroupIds.getLoopIndex(groupId, loopCount);
  }
}
