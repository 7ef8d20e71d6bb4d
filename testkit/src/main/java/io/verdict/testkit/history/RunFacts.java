package io.verdict.testkit.history;

import io.verdict.testkit.history.Event.Disruption;
import io.verdict.testkit.history.Event.ProducerOpen;
import io.verdict.testkit.history.Event.ProducerOutage;
import io.verdict.testkit.history.Event.QuorumLoss;
import io.verdict.testkit.history.Event.Subscription;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The few events that concern a whole run. The checker's first pass adds them, and the later passes
 * only read them.
 */
final class RunFacts {
  private static final Comparator<ProducerOutage> OUTAGE_ORDER =
      Comparator.comparingLong(ProducerOutage::timeNanos)
          .thenComparingLong(ProducerOutage::endNanos);

  private final long clockUncertaintyNanos;
  private final Map<Integer, Long> subscriptionTimes = new TreeMap<>();
  private final Map<Integer, List<ProducerOpen>> opensByTransactionalId = new TreeMap<>();
  private final Map<Integer, Set<ProducerOutage>> outagesByProducer = new HashMap<>();
  private final Set<Disruption> disruptions =
      new TreeSet<>(
          Comparator.comparingLong(Disruption::timeNanos).thenComparingLong(Disruption::endNanos));
  private final List<QuorumLoss> quorumLosses = new ArrayList<>();
  private int maxTimeoutMillis;

  RunFacts(long clockUncertaintyNanos) {
    this.clockUncertaintyNanos = clockUncertaintyNanos;
  }

  synchronized void addEvent(Event event) {
    if (event instanceof Subscription subscription) {
      subscriptionTimes.merge(subscription.reader(), subscription.timeNanos(), Math::max);
    } else if (event instanceof ProducerOpen open) {
      opensByTransactionalId
          .computeIfAbsent(open.transactionalId(), key -> new ArrayList<>())
          .add(open);
    } else if (event instanceof ProducerOutage outage) {
      outagesByProducer
          .computeIfAbsent(outage.producer(), key -> new TreeSet<>(OUTAGE_ORDER))
          .add(outage);
    } else if (event instanceof Disruption disruption) {
      disruptions.add(disruption);
    } else if (event instanceof QuorumLoss loss) {
      quorumLosses.add(loss);
      disruptions.add(new Disruption(loss.timeNanos(), loss.endNanos()));
    } else {
      throw new IllegalArgumentException("Event does not concern the whole run: " + event);
    }
  }

  synchronized void addTimeout(int timeoutMillis) {
    maxTimeoutMillis = Math.max(maxTimeoutMillis, timeoutMillis);
  }

  int getMaxTimeoutMillis() {
    return maxTimeoutMillis;
  }

  /** Returns the start time of each reader. */
  Map<Integer, Long> getSubscriptionTimes() {
    return subscriptionTimes;
  }

  /** Returns the instances of each transactional id. */
  Collection<List<ProducerOpen>> getProducerOpens() {
    return opensByTransactionalId.values();
  }

  /** Returns whether one time precedes another for certain, whichever clocks they come from. */
  boolean isBefore(long firstNanos, long secondNanos) {
    return firstNanos < secondNanos - clockUncertaintyNanos;
  }

  /** Returns whether the producer may have been paused or killed within the interval. */
  boolean hasOutage(int producer, long startNanos, long endNanos) {
    return streamOutages(producer, startNanos, endNanos).findAny().isPresent();
  }

  /** Returns whether the producer may have been killed within the interval. */
  boolean hasKill(int producer, long startNanos, long endNanos) {
    return streamOutages(producer, startNanos, endNanos)
        .anyMatch(outage -> outage.timeNanos() == outage.endNanos());
  }

  private Stream<ProducerOutage> streamOutages(int producer, long startNanos, long endNanos) {
    return outagesByProducer.getOrDefault(producer, Set.of()).stream()
        .filter(
            outage ->
                !isBefore(outage.endNanos(), startNanos)
                    && !isBefore(endNanos, outage.timeNanos()));
  }

  /** Returns {@code startNanos} plus {@code durationNanos} in which the producer was not paused. */
  long addRunningTime(int producer, long startNanos, long durationNanos) {
    long endNanos = startNanos + durationNanos;
    for (ProducerOutage outage : outagesByProducer.getOrDefault(producer, Set.of())) {
      if (outage.timeNanos() <= endNanos && outage.endNanos() > startNanos) {
        endNanos += outage.endNanos() - Math.max(outage.timeNanos(), startNanos);
      }
    }
    return endNanos;
  }

  /** Returns whether the interval certainly has more than {@code limitNanos} without disruption. */
  boolean exceedsLimit(long startNanos, long endNanos, long limitNanos) {
    long undisruptedSinceNanos = startNanos;
    if (!isBefore(startNanos + limitNanos, endNanos)) {
      return false;
    }
    for (Disruption disruption : disruptions) {
      if (isBefore(
          undisruptedSinceNanos + limitNanos, Math.min(disruption.timeNanos(), endNanos))) {
        return true;
      }
      undisruptedSinceNanos = Math.max(undisruptedSinceNanos, disruption.endNanos());
    }
    return isBefore(undisruptedSinceNanos + limitNanos, endNanos);
  }

  /** Returns whether a disruption may overlap the interval. */
  boolean hasDisruption(long startNanos, long endNanos) {
    for (Disruption disruption : disruptions) {
      if (!isBefore(disruption.endNanos(), startNanos)
          && !isBefore(endNanos, disruption.timeNanos())) {
        return true;
      }
    }
    return false;
  }

  /** Returns a quorum loss that certainly contains the interval. */
  @Nullable QuorumLoss findQuorumLoss(long startNanos, long endNanos) {
    for (QuorumLoss loss : quorumLosses) {
      if (isBefore(loss.timeNanos(), startNanos) && isBefore(endNanos, loss.endNanos())) {
        return loss;
      }
    }
    return null;
  }
}
