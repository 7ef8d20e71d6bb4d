package io.verdict.client.internal.routing;

import io.verdict.protocol.net.Clock;
import io.verdict.protocol.timing.ClientTiming;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Supplier;

/**
 * Times probes that leave through both gateways at once. Only their difference counts, so a slow
 * producer, a slow leader and an overloaded cluster all leave the gateway as it is.
 */
final class PathComparisons {
  /** In place of a group id, the gateway itself. */
  static final int GATEWAY = -1;

  private static final int MAX_LEADER_COMPARISONS = 8;
  private static final int MAX_TRANSFER_DOUBLINGS = 6;
  private static final long UNANSWERED = -1;

  private static final class Comparison {
    final long requestNanos;
    final long startNanos;
    final long transferNanos;
    long activeRoundTripNanos = UNANSWERED;
    long standbyRoundTripNanos = UNANSWERED;
    boolean isStandbyFailureReported;

    Comparison(long requestNanos, long startNanos, long transferNanos) {
      this.requestNanos = requestNanos;
      this.startNanos = startNanos;
      this.transferNanos = transferNanos;
    }
  }

  private final Clock clock;
  private final Supplier<ClientTiming> timing;
  private final Map<Integer, Comparison> comparisonsByGroupId = new HashMap<>();
  private long cooldownEndNanos = Long.MIN_VALUE;

  /** One for each defeat since the last cooldown ended. */
  private int transferDoublingCount;

  PathComparisons(Clock clock, Supplier<ClientTiming> timing) {
    this.clock = clock;
    this.timing = timing;
  }

  /** Returns whether to send the probes, which must carry the monotonic {@code requestNanos}. */
  boolean startComparison(int groupId, long requestNanos, long transferNanos) {
    return (groupId == GATEWAY || comparisonsByGroupId.size() < MAX_LEADER_COMPARISONS)
        && comparisonsByGroupId.putIfAbsent(
                groupId, new Comparison(requestNanos, clock.getActiveNanos(), transferNanos))
            == null;
  }

  void recordAnswer(int groupId, long requestNanos, boolean isFromActiveGateway) {
    Comparison comparison = comparisonsByGroupId.get(groupId);
    if (comparison == null || requestNanos < comparison.requestNanos) {
      return;
    }
    if (isFromActiveGateway && comparison.activeRoundTripNanos == UNANSWERED) {
      comparison.activeRoundTripNanos = getAgeNanos(comparison);
      if (!isWonByStandby(comparison)) {
        comparisonsByGroupId.remove(groupId);
      }
    } else if (!isFromActiveGateway && comparison.standbyRoundTripNanos == UNANSWERED) {
      comparison.standbyRoundTripNanos = getAgeNanos(comparison);
    }
  }

  boolean hasComparisons() {
    return !comparisonsByGroupId.isEmpty();
  }

  boolean isStandbyFaster() {
    return !comparisonsByGroupId.isEmpty()
        && comparisonsByGroupId.values().stream().anyMatch(this::isWonByStandby);
  }

  /** Returns whether a probe has newly timed out through both gateways. */
  boolean pollStandbyFailure() {
    long timeoutNanos = timing.get().getMaxResendNanos();
    boolean hasFailed =
        comparisonsByGroupId
            .entrySet()
            .removeIf(
                entry ->
                    entry.getKey() != GATEWAY
                        && entry.getValue().standbyRoundTripNanos == UNANSWERED
                        && getAgeNanos(entry.getValue()) > timeoutNanos);
    Comparison gateway = comparisonsByGroupId.get(GATEWAY);
    if (gateway != null && gateway.standbyRoundTripNanos == UNANSWERED && isGatewaySilent()) {
      hasFailed |= !gateway.isStandbyFailureReported;
      gateway.isStandbyFailureReported = true;
    }
    return hasFailed;
  }

  /** Returns whether only the standby has answered the latest probe of the gateways. */
  boolean isStandbyAhead() {
    Comparison comparison = comparisonsByGroupId.get(GATEWAY);
    return comparison != null && comparison.standbyRoundTripNanos != UNANSWERED;
  }

  boolean isInCooldown() {
    return clock.getActiveNanos() < cooldownEndNanos;
  }

  boolean isGatewaySilent() {
    return getGatewayWaitNanos() > timing.get().base().getDurableResponseNanos();
  }

  /** Returns how long the active gateway's answer is overdue, or at most 0. */
  long getGatewayWaitNanos() {
    Comparison comparison = comparisonsByGroupId.get(GATEWAY);
    return comparison == null ? 0 : getAgeNanos(comparison) - comparison.transferNanos;
  }

  /** Forgets a probe that the active gateway may have sent to a former leader. */
  void cancelComparison(int groupId) {
    comparisonsByGroupId.remove(groupId);
  }

  /** Forgets all probes, without counting a defeat. */
  void discardComparisons() {
    comparisonsByGroupId.clear();
  }

  /** Discards the results of a standby that has failed. */
  void forgetStandby() {
    comparisonsByGroupId
        .values()
        .removeIf(comparison -> comparison.standbyRoundTripNanos != UNANSWERED);
  }

  /**
   * Forgets the probes of the former gateway. On a saturated machine either path may lose at
   * random, and each change resends everything, so a defeat widens the margin of the next
   * comparisons. On a slow uplink the path that carries the writes always loses, so each defeat
   * also doubles their transfer time.
   */
  void cancelComparisons() {
    if (isStandbyFaster()) {
      transferDoublingCount =
          isInCooldown() ? Math.min(transferDoublingCount + 1, MAX_TRANSFER_DOUBLINGS) : 1;
      cooldownEndNanos = clock.getActiveNanos() + timing.get().getGatewayCooldownNanos();
    }
    comparisonsByGroupId.clear();
  }

  private boolean isWonByStandby(Comparison comparison) {
    long activeNanos =
        comparison.activeRoundTripNanos == UNANSWERED
            ? getAgeNanos(comparison)
            : comparison.activeRoundTripNanos;
    long marginNanos =
        comparison.startNanos < cooldownEndNanos
            ? (comparison.transferNanos << transferDoublingCount)
                + timing.get().getInitialResendNanos()
            : comparison.transferNanos + timing.get().getGatewayMarginNanos();
    return comparison.standbyRoundTripNanos != UNANSWERED
        && activeNanos > 2 * comparison.standbyRoundTripNanos + marginNanos;
  }

  private long getAgeNanos(Comparison comparison) {
    return clock.getActiveNanos() - comparison.startNanos;
  }
}
