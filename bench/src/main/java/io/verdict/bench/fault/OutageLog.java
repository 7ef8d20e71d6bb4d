package io.verdict.bench.fault;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import io.verdict.testkit.history.Event;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/**
 * Derives the history's disruptions from the outages of single nodes. The loss of a minority of
 * each group gives no event, so the time limits of the promises apply during it. Thread-safe.
 */
public final class OutageLog {
  private record Outage(int nodeId, long startNanos, long endNanos) {}

  private final List<Integer> controllerIds;
  private final Set<List<Integer>> groups;
  private final List<Outage> possibleOutages = new ArrayList<>();
  private final List<Outage> certainOutages = new ArrayList<>();
  private final RangeSet<Long> clientOutages = TreeRangeSet.create();

  /** Takes the node ids of the controllers, and those of each partition's replicas. */
  public OutageLog(List<Integer> controllerIds, Collection<List<Integer>> replicaSets) {
    this.controllerIds = controllerIds;
    groups = new HashSet<>(replicaSets);
    groups.add(controllerIds);
  }

  /** Records an interval in which the node may have been unable to count towards a quorum. */
  public synchronized void addPossibleOutage(int nodeId, long startNanos, long endNanos) {
    possibleOutages.add(new Outage(nodeId, startNanos, endNanos));
  }

  /** Records an interval in which the node certainly had no process. */
  public synchronized void addCertainOutage(int nodeId, long startNanos, long endNanos) {
    certainOutages.add(new Outage(nodeId, startNanos, endNanos));
  }

  /** Records an interval in which clients could not reach a node that keeps its leaderships. */
  public synchronized void addClientOutage(long startNanos, long endNanos) {
    clientOutages.add(Range.closedOpen(startNanos, endNanos));
  }

  public synchronized List<Event> createEvents() {
    RangeSet<Long> disruptions = findMajorityOutages(possibleOutages, groups);
    disruptions.addAll(clientOutages);
    List<Event> events = new ArrayList<>();
    for (Range<Long> range : disruptions.asRanges()) {
      events.add(new Event.Disruption(range.lowerEndpoint(), range.upperEndpoint()));
    }
    for (Range<Long> range :
        findMajorityOutages(certainOutages, Set.of(controllerIds)).asRanges()) {
      events.add(new Event.QuorumLoss(range.lowerEndpoint(), range.upperEndpoint()));
    }
    return events;
  }

  private static RangeSet<Long> findMajorityOutages(
      List<Outage> outages, Set<List<Integer>> groups) {
    TreeSet<Long> boundaries = new TreeSet<>();
    outages.forEach(outage -> boundaries.addAll(List.of(outage.startNanos(), outage.endNanos())));
    RangeSet<Long> ranges = TreeRangeSet.create();
    for (long timeNanos : boundaries) {
      Set<Integer> downIds = new HashSet<>();
      for (Outage outage : outages) {
        if (outage.startNanos() <= timeNanos && timeNanos < outage.endNanos()) {
          downIds.add(outage.nodeId());
        }
      }
      Long nextNanos = boundaries.higher(timeNanos);
      if (nextNanos != null && groups.stream().anyMatch(group -> lacksMajority(group, downIds))) {
        ranges.add(Range.closedOpen(timeNanos, nextNanos));
      }
    }
    return ranges;
  }

  private static boolean lacksMajority(List<Integer> group, Set<Integer> downIds) {
    return group.stream().filter(nodeId -> !downIds.contains(nodeId)).count() <= group.size() / 2;
  }
}
