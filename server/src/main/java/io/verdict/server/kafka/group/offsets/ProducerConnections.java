package io.verdict.server.kafka.group.offsets;

import io.verdict.protocol.RequestOrder;
import io.verdict.protocol.net.Clock;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Keeps a delayed TxnOffsetCommit of protocol V1 from joining a later transaction. Its own
 * transaction can have committed only after a copy succeeded on another connection. So a request is
 * current if its producer has used no other connection here since before it was sent.
 */
public final class ProducerConnections {
  private static final int MAX_PRODUCER_COUNT = 50_000;

  private final Clock clock;

  /** By Kafka's producer id, least recently used first. */
  private final Map<Long, LatestConnection> connections =
      new LinkedHashMap<>(16, 0.75f, /* accessOrder= */ true);

  private record LatestConnection(long sessionId, long sinceNanos) {}

  public ProducerConnections(Clock clock) {
    this.clock = clock;
  }

  /**
   * Notes the connection of a request, and returns whether the request is certain to be current. If
   * it is not, its repetition on that connection will be.
   *
   * @param order by the monotonic clock
   */
  boolean recordRequest(long kafkaProducerId, RequestOrder order) {
    LatestConnection latest = connections.get(kafkaProducerId);
    if (latest != null && latest.sessionId() == order.sessionId()) {
      return order.baseVersion() >= latest.sinceNanos();
    }
    connections.put(
        kafkaProducerId, new LatestConnection(order.sessionId(), clock.getMonotonicNanos()));
    if (connections.size() > MAX_PRODUCER_COUNT) {
      connections.remove(connections.keySet().iterator().next());
    }
    return false;
  }
}
