package io.verdict.server.controller;

import io.verdict.protocol.metadata.BrokerMetadata;
import io.verdict.protocol.metadata.ClusterMetadata;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The racks whose nodes should lead, best first. See journal/decisions/preferred-racks.md. */
public record RackPreference(List<String> racks) {
  public static final RackPreference NONE = new RackPreference(List.of());

  /** Returns a higher number for a better rack, and 0 for one that is not listed. */
  public int getPriority(@Nullable String rack) {
    int index = rack == null ? -1 : racks.indexOf(rack);
    return index < 0 ? 0 : racks.size() - index;
  }

  int getPriority(ClusterMetadata metadata, int nodeId) {
    BrokerMetadata broker = racks.isEmpty() ? null : metadata.getBroker(nodeId);
    return broker == null ? 0 : getPriority(broker.rack());
  }

  /** Returns the index of the preferred leader: the first of the replicas with the best rack. */
  int selectLeaderIndex(ClusterMetadata metadata, int[] nodeIds) {
    int bestIndex = 0;
    for (int index = 1; index < nodeIds.length; index++) {
      if (getPriority(metadata, nodeIds[index]) > getPriority(metadata, nodeIds[bestIndex])) {
        bestIndex = index;
      }
    }
    return bestIndex;
  }
}
