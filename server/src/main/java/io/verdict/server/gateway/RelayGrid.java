package io.verdict.server.gateway;

import static io.verdict.protocol.net.NodeIdentity.NO_NODE;

import com.google.common.base.Strings;
import com.google.common.math.IntMath;
import io.verdict.protocol.metadata.BrokerMetadata;
import io.verdict.protocol.metadata.ClusterMetadata;
import java.math.RoundingMode;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.agrona.collections.Int2IntHashMap;

/**
 * The relay through which one gateway reaches each broker. The brokers form a square grid, and a
 * request travels along the gateway's row and then along the leader's column. Each of N brokers so
 * exchanges requests with 2√N others, often enough for them to share packets. See
 * journal/experiments/large-clusters.md.
 */
record RelayGrid(Int2IntHashMap relayIdsByLeaderId) {
  static final RelayGrid NONE = new RelayGrid(new Int2IntHashMap(NO_NODE));

  /** A failed broker keeps its position, so that only the routes through it change. */
  static RelayGrid createGrid(int gatewayId, ClusterMetadata metadata) {
    // Sorting by rack keeps most first hops within the gateway's rack.
    List<Integer> nodeIds =
        metadata.getBrokers().stream()
            .sorted(
                Comparator.comparing((BrokerMetadata broker) -> Strings.nullToEmpty(broker.rack()))
                    .thenComparingInt(BrokerMetadata::nodeId))
            .map(BrokerMetadata::nodeId)
            .toList();
    return createGrid(gatewayId, nodeIds, metadata::isInService);
  }

  /** Fills the rows with {@code nodeIds} in order. */
  static RelayGrid createGrid(int gatewayId, List<Integer> nodeIds, IntPredicate canRelay) {
    int gatewayIndex = nodeIds.indexOf(gatewayId);
    if (gatewayIndex < 0) {
      return NONE;
    }
    int width = IntMath.sqrt(nodeIds.size(), RoundingMode.CEILING);
    Int2IntHashMap relayIds = new Int2IntHashMap(NO_NODE);
    for (int leaderIndex = 0; leaderIndex < nodeIds.size(); leaderIndex++) {
      int leaderId = nodeIds.get(leaderIndex);
      int columnDelta = leaderIndex % width - gatewayIndex % width;
      if (columnDelta != 0 && leaderIndex / width != gatewayIndex / width) {
        // The two other corners of the rectangle that the gateway and the leader span.
        IntStream.of(gatewayIndex + columnDelta, leaderIndex - columnDelta)
            .filter(index -> index < nodeIds.size())
            .map(nodeIds::get)
            .filter(canRelay)
            .findFirst()
            .ifPresent(relayId -> relayIds.put(leaderId, relayId));
      }
    }
    return new RelayGrid(relayIds);
  }

  /** Returns NO_NODE if requests go directly to {@code leaderId}. */
  int getRelayId(int leaderId) {
    return relayIdsByLeaderId.get(leaderId);
  }
}
