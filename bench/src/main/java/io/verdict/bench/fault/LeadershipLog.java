package io.verdict.bench.fault;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.verdict.bench.report.FaultImpact.Moves;
import io.verdict.bench.workload.Workload;
import io.verdict.client.TopicDescription.Partition;
import io.verdict.protocol.message.FaultMessage.GetFaults;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.LongSupplier;

/** Samples the cluster's leadership changes during the measured time. Thread-safe. */
final class LeadershipLog {
  private static final long SAMPLE_INTERVAL_NANOS = SECONDS.toNanos(1);

  /** A sample precedes a fault that starts at a whole second by this much. */
  private static final long SAMPLE_LEAD_NANOS = MILLISECONDS.toNanos(200);

  private final NavigableMap<Long, Moves> totalsByTime = new ConcurrentSkipListMap<>();

  /** Returns at the end of the load. */
  void sampleLeaders(Workload workload, FaultClient client, LongSupplier runClock)
      throws InterruptedException {
    long loadEndNanos = workload.getLoadDuration().toNanos();
    for (long timeNanos = workload.warmup().toNanos();
        timeNanos <= loadEndNanos;
        timeNanos += SAMPLE_INTERVAL_NANOS) {
      NANOSECONDS.sleep(timeNanos - SAMPLE_LEAD_NANOS - runClock.getAsLong());
      CompletableFuture<?> replies =
          CompletableFuture.allOf(
              client.getControllerIds().stream()
                  .map(nodeId -> client.sendRequest(nodeId, new GetFaults()))
                  .toArray(CompletableFuture[]::new));
      // The first and last samples are complete; the others do not wait for a paused controller.
      if (totalsByTime.isEmpty() || timeNanos == loadEndNanos) {
        replies.join();
      } else {
        NANOSECONDS.sleep(SAMPLE_LEAD_NANOS / 2);
      }
      long epochSum =
          listPartitions(workload, client).stream().mapToLong(Partition::leaderEpoch).sum();
      addSample(timeNanos, new Moves(client.getElectionCount(), epochSum));
    }
  }

  void addSample(long timeNanos, Moves totals) {
    totalsByTime.put(timeNanos, totals);
  }

  /** Returns the changes between the last samples up to each time. */
  Moves countMoves(long startNanos, long endNanos) {
    Moves first = getTotals(startNanos);
    Moves last = getTotals(endNanos);
    return new Moves(
        last.electionCount() - first.electionCount(),
        last.partitionLeaderChangeCount() - first.partitionLeaderChangeCount());
  }

  static List<Partition> listPartitions(Workload workload, FaultClient client) {
    return workload.topics().stream()
        .flatMap(topic -> client.getAdmin().describeTopic(topic.name()).partitions().stream())
        .toList();
  }

  private Moves getTotals(long timeNanos) {
    if (totalsByTime.isEmpty()) {
      return new Moves(0, 0);
    }
    return Objects.requireNonNullElse(totalsByTime.floorEntry(timeNanos), totalsByTime.firstEntry())
        .getValue();
  }
}
