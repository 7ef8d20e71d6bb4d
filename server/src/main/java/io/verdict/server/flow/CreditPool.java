package io.verdict.server.flow;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.verdict.protocol.cluster.ClusterClient;
import io.verdict.protocol.message.GatewayMessage.CreditGrant;
import io.verdict.protocol.net.Clock;
import io.verdict.protocol.timing.CreditTiming;
import io.verdict.server.runtime.LoopContext;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * Divides a gateway's fixed credit among its producers, and decides when they must hear of changed
 * grants before their next probe.
 */
public final class CreditPool {
  /** Bounds the announcements of one event loop to 1,000 messages per second. */
  private static final long NANOS_PER_ANNOUNCED_PRODUCER = MILLISECONDS.toNanos(1);

  private final Clock clock;
  private final ClusterClient cluster;
  private final CreditTiming timing;
  private final long poolBytes;

  /** The highest credit times since the last announcement. */
  private Map<Long, Integer> highestMillisByLoop = Map.of();

  private long nextAnnouncementNanos = Long.MIN_VALUE;

  public CreditPool(LoopContext context, ClusterClient cluster) {
    this.cluster = cluster;
    clock = context.loop();
    timing = new CreditTiming(cluster.getTiming());
    poolBytes = context.memory().getCreditPoolBytes();
  }

  /** About half of the connections are standbys, which use no credit. */
  public long getShareBytes(int connectionCount) {
    return Math.max(1, poolBytes / Math.max(1, connectionCount / 2));
  }

  /** Returns whether a loop has halved its credit since producers can last have heard of it. */
  public boolean takeChange(int connectionCount) {
    long nowNanos = clock.getMonotonicNanos();
    if (nowNanos < nextAnnouncementNanos) {
      return false;
    }
    List<CreditGrant> grants = cluster.getCreditGrants();
    boolean hasChange =
        grants.stream().anyMatch(grant -> 2 * grant.creditMillis() <= getHighestMillis(grant));
    highestMillisByLoop =
        grants.stream()
            .collect(
                Collectors.toMap(
                    CreditGrant::getLoopKey,
                    grant ->
                        hasChange
                            ? grant.creditMillis()
                            : Math.max(grant.creditMillis(), getHighestMillis(grant))));
    if (hasChange) {
      nextAnnouncementNanos =
          nowNanos
              + Math.max(
                  timing.getReportIntervalNanos() / 2,
                  connectionCount * NANOS_PER_ANNOUNCED_PRODUCER);
    }
    return hasChange;
  }

  private int getHighestMillis(CreditGrant grant) {
    return highestMillisByLoop.getOrDefault(
        grant.getLoopKey(), (int) NANOSECONDS.toMillis(timing.getMaxCreditNanos()));
  }
}
