package io.verdict.server.liveness;

import com.google.common.primitives.Longs;
import io.verdict.protocol.message.WorkRate;
import io.verdict.protocol.metadata.Impairment.Cause;
import io.verdict.protocol.timing.ReplicationTiming;
import io.verdict.server.liveness.HealthTable.Symptom;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The highest load under which some node has recently stayed fast. A node that is slow under such a
 * load is worse than its peers. Under a higher one it may only be busy, and any successor would be
 * slow too. A slow processor raises the CPU time as a load does, so the work must have risen with
 * it. See journal/decisions/load-is-not-failure.md.
 */
public final class ProvenLoad {
  /** Loads within a fifth, and a twentieth of a core, count as equal. */
  private static final double EQUAL_RATIO = 1.2;

  private static final int EQUAL_MARGIN_PER_MILLE = 50;

  /**
   * A processor is slow if the same work takes it this many times the proven CPU time. Its queue
   * enlarges its batches, which hides much of a slowdown.
   */
  private static final double SLOW_PROCESSOR_FACTOR = 1.5;

  /** A time in which a node has had no symptom, and its lowest load in that time. */
  private record FastPeriod(
      long startNanos, int utilizationPerMille, long messageRate, long byteRate) {
    FastPeriod mergeLowest(FastPeriod later) {
      return new FastPeriod(
          startNanos,
          Math.min(utilizationPerMille, later.utilizationPerMille),
          Math.min(messageRate, later.messageRate),
          Math.min(byteRate, later.byteRate));
    }
  }

  /** The evidence that one node needs too much CPU time for its work. */
  private static final class Processor {
    long sampleNanos;

    /** The time for which it was inefficient, less the time for which it was not. */
    long inefficientNanos;

    /** Until then, its CPU time proves no load, although it may keep up without leaderships. */
    long suspicionEndNanos = Long.MIN_VALUE;

    /** Until then, the node's code may be uncompiled. */
    long coldEndNanos = Long.MIN_VALUE;
  }

  private final ReplicationTiming timing;
  private final long slowProcessorTimeoutNanos;
  private final RecentMaximum utilizationPerMille;
  private final RecentMaximum messageRate;
  private final RecentMaximum byteRate;
  private final Map<Integer, FastPeriod> periodsByNodeId = new HashMap<>();

  private final Map<Integer, Processor> processorsByNodeId = new HashMap<>();

  /** A processor counts as slow once it has been so for {@code slowProcessorTimeoutNanos}. */
  public ProvenLoad(ReplicationTiming timing, long slowProcessorTimeoutNanos) {
    this.timing = timing;
    this.slowProcessorTimeoutNanos = slowProcessorTimeoutNanos;
    utilizationPerMille = new RecentMaximum(timing.getLoadMemoryNanos());
    messageRate = new RecentMaximum(timing.getLoadMemoryNanos());
    byteRate = new RecentMaximum(timing.getLoadMemoryNanos());
  }

  /** A queue takes seconds to grow, so a load is proven only once it has lasted. */
  public void recordNode(int nodeId, HealthTable table, boolean hasSymptom, long nowNanos) {
    FastPeriod previous = periodsByNodeId.remove(nodeId);
    Processor processor = updateProcessor(nodeId, table, nowNanos);
    if (hasSymptom || processor.inefficientNanos > 0 || nowNanos < processor.suspicionEndNanos) {
      return;
    }
    WorkRate work = Objects.requireNonNullElse(table.getWorkRate(nodeId), WorkRate.ZERO);
    FastPeriod current =
        new FastPeriod(
            nowNanos,
            table.getUtilizationPerMille(nodeId),
            work.messagesPerSecond(),
            work.clientBytesPerSecond());
    FastPeriod period = previous == null ? current : previous.mergeLowest(current);
    if (nowNanos - period.startNanos >= timing.getStabilizationNanos()) {
      utilizationPerMille.addSample(period.utilizationPerMille, nowNanos);
      messageRate.addSample(period.messageRate, nowNanos);
      byteRate.addSample(period.byteRate, nowNanos);
    } else {
      periodsByNodeId.put(nodeId, period);
    }
  }

  /**
   * Excuses a node's CPU time for a while. Uncompiled code needs more of it too, first the code of
   * a follower and then that of a leader.
   */
  public void recordRestart(int nodeId, long nowNanos) {
    getProcessor(nodeId).coldEndNanos = nowNanos + timing.getLoadMemoryNanos();
  }

  private Processor getProcessor(int nodeId) {
    return processorsByNodeId.computeIfAbsent(nodeId, unused -> new Processor());
  }

  private Processor updateProcessor(int nodeId, HealthTable table, long nowNanos) {
    Processor processor = getProcessor(nodeId);
    // One sample says nothing about the time for which a node was down. But a node that judges
    // itself takes samples only as often as its queue allows.
    long elapsedNanos =
        Math.min(
            nowNanos - processor.sampleNanos,
            timing.getHeartbeatIntervalNanos() + table.getQueueDelayNanos(nodeId));
    processor.sampleNanos = nowNanos;
    processor.inefficientNanos =
        Longs.constrainToRange(
            processor.inefficientNanos
                + (isInefficient(nodeId, table) ? elapsedNanos : -elapsedNanos),
            0,
            slowProcessorTimeoutNanos * 3 / 2);
    if (processor.inefficientNanos >= slowProcessorTimeoutNanos) {
      processor.suspicionEndNanos = nowNanos + timing.getLoadMemoryNanos();
    }
    return processor;
  }

  /** Returns whether a node's load may explain that it is slow, unless its processor does. */
  public boolean isBusy(int nodeId, HealthTable table) {
    return table.isSaturated(nodeId) || exceedsProvenUtilization(nodeId, table);
  }

  /** Returns a symptom if a node has a lasting queue because its processor is slow. */
  public @Nullable Symptom findSlowProcessor(int nodeId, HealthTable table) {
    Processor processor = getProcessor(nodeId);
    if (processor.inefficientNanos < slowProcessorTimeoutNanos
        || processor.sampleNanos < processor.coldEndNanos) {
      return null;
    }
    return new Symptom(
        Cause.SLOW,
        "it uses %d%% of a core for %d messages per second, whereas %d%% have sufficed for %d"
            .formatted(
                table.getUtilizationPerMille(nodeId) / 10,
                Objects.requireNonNullElse(table.getWorkRate(nodeId), WorkRate.ZERO)
                    .messagesPerSecond(),
                utilizationPerMille.getValue() / 10,
                messageRate.getValue()));
  }

  private boolean exceedsProvenUtilization(int nodeId, HealthTable table) {
    return table.getUtilizationPerMille(nodeId)
        > EQUAL_RATIO * utilizationPerMille.getValue() + EQUAL_MARGIN_PER_MILLE;
  }

  /**
   * A higher load needs less CPU time per message and per byte, because its batches are larger.
   * That does not hold once the whole cluster is overloaded, and repeats or refuses its requests.
   */
  private boolean isInefficient(int nodeId, HealthTable table) {
    WorkRate work = table.getWorkRate(nodeId);
    long utilization = table.getUtilizationPerMille(nodeId);
    double slowUtilization = SLOW_PROCESSOR_FACTOR * utilizationPerMille.getValue();
    return work != null
        && messageRate.getValue() > 0
        && table.isSaturatedAlone(nodeId)
        && exceedsProvenUtilization(nodeId, table)
        && utilization * messageRate.getValue() >= slowUtilization * work.messagesPerSecond()
        && utilization * byteRate.getValue() >= slowUtilization * work.clientBytesPerSecond();
  }
}
