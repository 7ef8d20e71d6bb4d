package io.verdict.server.liveness;

import io.verdict.protocol.timing.ReplicationTiming;
import java.util.HashMap;
import java.util.Map;

/**
 * The highest load under which some node has recently stayed fast. A node that is slow under such a
 * load is worse than its peers. Under a higher one it may only be busy, and any successor would be
 * slow too. See journal/decisions/load-is-not-failure.md.
 */
public final class ProvenLoad {
  /** Loads within a fifth, and a twentieth of a core, count as equal. */
  private static final double EQUAL_RATIO = 1.2;

  private static final int EQUAL_MARGIN_PER_MILLE = 50;

  /** A time in which a node has had no symptom, and its lowest load in that time. */
  private record FastPeriod(long startNanos, int minUtilizationPerMille) {}

  private final ReplicationTiming timing;
  private final RecentMaximum utilizationPerMille;
  private final Map<Integer, FastPeriod> periodsByNodeId = new HashMap<>();

  public ProvenLoad(ReplicationTiming timing) {
    this.timing = timing;
    utilizationPerMille = new RecentMaximum(timing.getLoadMemoryNanos());
  }

  /** A queue takes seconds to grow, so a load is proven only once it has lasted. */
  public void recordNode(int nodeId, HealthTable table, boolean hasSymptom, long nowNanos) {
    FastPeriod period = periodsByNodeId.remove(nodeId);
    if (hasSymptom) {
      return;
    }
    int current = table.getUtilizationPerMille(nodeId);
    if (period == null) {
      period = new FastPeriod(nowNanos, current);
    }
    int minimum = Math.min(current, period.minUtilizationPerMille);
    if (nowNanos - period.startNanos >= timing.getStabilizationNanos()) {
      utilizationPerMille.addSample(minimum, nowNanos);
    } else {
      periodsByNodeId.put(nodeId, new FastPeriod(period.startNanos, minimum));
    }
  }

  /** Returns whether a node's load may explain that it is slow. */
  public boolean isBusy(int nodeId, HealthTable table) {
    return table.isSaturated(nodeId)
        || table.getUtilizationPerMille(nodeId)
            > EQUAL_RATIO * utilizationPerMille.getValue() + EQUAL_MARGIN_PER_MILLE;
  }
}
