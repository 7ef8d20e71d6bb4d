package io.verdict.protocol.cluster;

import io.verdict.protocol.log.GroupIds;
import io.verdict.protocol.message.GatewayMessage.CreditGrant;
import io.verdict.protocol.timing.CreditTiming;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The grants of the event loops that have reduced their credit. Only an update expires a grant, so
 * the silence of a saturated source lifts no limit. Confined to one event loop.
 */
public final class CreditTable {
  private record Entry(CreditGrant grant, long expiryNanos) {}

  private final Map<Long, Entry> entriesByLoop = new TreeMap<>();
  private List<CreditGrant> grants = List.of();

  /** Adds or renews {@code received}, and removes the grants that have expired. */
  public void updateGrants(List<CreditGrant> received, long nowNanos, CreditTiming timing) {
    if (received.isEmpty() && grants.isEmpty()) {
      return;
    }
    for (CreditGrant grant : received) {
      entriesByLoop.put(
          grant.getLoopKey(), new Entry(grant, nowNanos + timing.getGrantLifetimeNanos()));
    }
    entriesByLoop.values().removeIf(entry -> entry.expiryNanos <= nowNanos);
    grants = entriesByLoop.values().stream().map(Entry::grant).toList();
  }

  public List<CreditGrant> getGrants() {
    return grants;
  }

  /** Returns the credit time of the loop of {@code nodeId} that owns {@code groupId}, or 0. */
  int getCreditMillis(int nodeId, int groupId) {
    for (CreditGrant grant : grants) {
      if (grant.nodeId() == nodeId
          && grant.loopIndex() == GroupIds.getLoopIndex(groupId, grant.loopCount())) {
        return grant.creditMillis();
      }
    }
    return 0;
  }
}
