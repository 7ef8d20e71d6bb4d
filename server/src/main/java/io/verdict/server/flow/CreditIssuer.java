package io.verdict.server.flow;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.verdict.protocol.cluster.ClusterClient;
import io.verdict.protocol.timing.CreditTiming;
import io.verdict.server.raft.LogStore;
import io.verdict.server.raft.health.PeerMonitor;
import io.verdict.server.runtime.LoopContext;
import io.verdict.server.runtime.MemoryUse;
import java.util.Arrays;
import java.util.function.LongSupplier;

/**
 * Decides the credit time that one event loop grants, and reports a reduced one to every
 * controller. It follows only the loop's own load, so neither a slow network nor a failover reduces
 * it. See journal/decisions/credits.md.
 */
public final class CreditIssuer {
  private static final int CHECKS_PER_REPORT = 4;

  /** Doubles the credit in about a second. A faster return would let the queue oscillate. */
  private static final double MAX_GROWTH_PER_CHECK = 1.04;

  /**
   * The CPU time of the work that waits for a saturated loop. The wait itself is no measure, since
   * loops that share cores wait long for little work, and gain nothing from less of it.
   */
  private static final double SATURATED_WORK_NANOS = (double) MILLISECONDS.toNanos(4);

  /** The lasting wait for syncs on a saturated disk. */
  private static final double SATURATED_SYNC_NANOS = (double) MILLISECONDS.toNanos(40);

  /** Limits what one stall adds to the mean wait for syncs. */
  private static final long MAX_SYNC_SAMPLE_NANOS = MILLISECONDS.toNanos(60);

  private static final int SYNC_SAMPLE_COUNT = 20;

  /** A longer sync per byte of pending writes is the disk's latency, and no queue. */
  private static final long MAX_SYNC_NANOS_PER_BYTE = 20;

  /** Each end of a round trip waits to read a message, and then until its flush. */
  private static final int WAITS_PER_ROUND_TRIP = 4;

  /** A round trip with this much waiting has half the weight of one without. */
  private static final double PRECISE_WAIT_NANOS = (double) MILLISECONDS.toNanos(25);

  /** Above it, the node's code is cold. */
  private static final double MAX_COMPILER_UTILIZATION = 0.25;

  private static final double COMPILER_SMOOTHING_NANOS = (double) MILLISECONDS.toNanos(1_000);

  private final LoopContext context;
  private final ClusterClient cluster;
  private final LogStore logStore;
  private final PeerMonitor peers;
  private final LongSupplier compilationClock;
  private final CreditTiming timing;
  private long queueCreditNanos;
  private long reportedCreditNanos;
  private int checksSinceReport;

  private long networkDelayNanos;
  private double syncDelayNanos;
  private long checkNanos;
  private long compilationNanos;

  /** The recent fraction of the time in which the JIT compiler had work. */
  private double compilerUtilization;

  private CreditIssuer(
      LoopContext context,
      ClusterClient cluster,
      LogStore logStore,
      PeerMonitor peers,
      LongSupplier compilationClock) {
    this.context = context;
    this.cluster = cluster;
    this.logStore = logStore;
    this.peers = peers;
    this.compilationClock = compilationClock;
    compilationNanos = compilationClock.getAsLong();
    checkNanos = context.loop().getMonotonicNanos();
    timing = new CreditTiming(cluster.getTiming());
    queueCreditNanos = timing.getMaxCreditNanos();
    reportedCreditNanos = queueCreditNanos;
  }

  public static void startIssuer(
      LoopContext context,
      ClusterClient cluster,
      LogStore logStore,
      PeerMonitor peers,
      LongSupplier compilationClock) {
    CreditIssuer issuer = new CreditIssuer(context, cluster, logStore, peers, compilationClock);
    context
        .loop()
        .scheduleRepeating(
            issuer.timing.getReportIntervalNanos() / CHECKS_PER_REPORT, issuer::updateCredit);
  }

  private void updateCredit() {
    sampleSyncDelay();
    sampleNetworkDelay();
    sampleCompiler();
    queueCreditNanos =
        Math.min(computeQueueCreditNanos(), (long) (queueCreditNanos * MAX_GROWTH_PER_CHECK));
    long creditNanos =
        Math.min(
            timing.getMaxCreditNanos(),
            queueCreditNanos + timing.getPathCreditNanos(networkDelayNanos));
    // Cold code is slow even without a queue, and only more work gets it compiled.
    if (compilerUtilization > MAX_COMPILER_UTILIZATION && !isBacklogged()) {
      creditNanos = Math.max(creditNanos, timing.getRecoveryCreditNanos());
    }
    checksSinceReport++;
    if (creditNanos == timing.getMaxCreditNanos()) {
      reportedCreditNanos = creditNanos;
      cluster.setCreditMillis(0);
    } else if (checksSinceReport >= CHECKS_PER_REPORT || creditNanos < reportedCreditNanos / 2) {
      checksSinceReport = 0;
      reportedCreditNanos = creditNanos;
      cluster.setCreditMillis((int) NANOSECONDS.toMillis(creditNanos));
      cluster.pollControllers();
    }
  }

  /**
   * Averages the latest round trips without their waits in both event loops. The error of that
   * subtraction grows with the wait, so the estimate hardly changes during a long queue.
   */
  private void sampleNetworkDelay() {
    long[] roundTripsNanos = new long[peers.getPeerIds().size()];
    int index = 0;
    for (int nodeId : peers.getPeerIds()) {
      roundTripsNanos[index++] = peers.getLatestRoundTripNanos(nodeId);
    }
    Arrays.sort(roundTripsNanos);
    long medianNanos = index == 0 ? 0 : roundTripsNanos[(index - 1) / 2];
    long waitNanos = WAITS_PER_ROUND_TRIP * context.load().getQueueDelayNanos();
    double relativeError = waitNanos / PRECISE_WAIT_NANOS;
    double weight = 0.5 / (1 + relativeError * relativeError);
    networkDelayNanos += (long) (weight * (medianNanos - waitNanos - networkDelayNanos));
    networkDelayNanos = Math.max(0, networkDelayNanos);
  }

  private void sampleCompiler() {
    long elapsedNanos = context.loop().getMonotonicNanos() - checkNanos;
    long busyNanos = compilationClock.getAsLong() - compilationNanos;
    checkNanos += elapsedNanos;
    compilationNanos += busyNanos;
    compilerUtilization =
        (compilerUtilization * COMPILER_SMOOTHING_NANOS + (double) busyNanos)
            / (COMPILER_SMOOTHING_NANOS + (double) elapsedNanos);
  }

  private void sampleSyncDelay() {
    long maxNanos = MAX_SYNC_NANOS_PER_BYTE * context.getBudget(MemoryUse.WRITES).getUsedBytes();
    long sampleNanos =
        Math.min(logStore.getStallNanos(), Math.min(maxNanos, MAX_SYNC_SAMPLE_NANOS));
    syncDelayNanos += (sampleNanos - syncDelayNanos) / SYNC_SAMPLE_COUNT;
  }

  private boolean isBacklogged() {
    return logStore.isBacklogged()
        || context.getBudget(MemoryUse.WRITES).isHalfUsed()
        || context.getBudget(MemoryUse.COMMITS).isHalfUsed();
  }

  private long computeQueueCreditNanos() {
    if (isBacklogged()) {
      return timing.getMinCreditNanos();
    }
    double workNanos = context.load().getQueueDelayNanos() * context.load().getUtilization();
    double saturation =
        Math.min(
            1, Math.max(workNanos / SATURATED_WORK_NANOS, syncDelayNanos / SATURATED_SYNC_NANOS));
    // The cube leaves the full credit to a loop below 40% of the saturation.
    long creditNanos = (long) (timing.getMinCreditNanos() / (saturation * saturation * saturation));
    return Math.min(timing.getMaxCreditNanos(), creditNanos);
  }
}
