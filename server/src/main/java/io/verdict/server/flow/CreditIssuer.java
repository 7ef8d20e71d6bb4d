package io.verdict.server.flow;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.verdict.protocol.cluster.ClusterClient;
import io.verdict.protocol.timing.CreditTiming;
import io.verdict.server.raft.LogStore;
import io.verdict.server.runtime.LoopContext;
import io.verdict.server.runtime.MemoryUse;

/**
 * Measures the load of one event loop and its disk, and reports a reduced credit time to every
 * controller. Neither a slow network nor a failover is a load. See journal/decisions/credits.md.
 */
public final class CreditIssuer {
  private static final int CHECKS_PER_REPORT = 4;

  /**
   * The CPU time of the work that waits for a saturated loop. The wait itself is no measure, since
   * loops that share cores wait long for little work, and gain nothing from less of it.
   */
  private static final double TARGET_WORK_NANOS = (double) MICROSECONDS.toNanos(3_500);

  /** The load while a log or a memory budget is close to refusing work. */
  private static final double BACKLOG_LOAD = 2;

  private final LoopContext context;
  private final ClusterClient cluster;
  private final LogStore logStore;
  private final CreditTiming timing;
  private final CreditFeedback feedback;
  private long reportedCreditNanos;
  private int checksSinceReport;

  private CreditIssuer(LoopContext context, ClusterClient cluster, LogStore logStore) {
    this.context = context;
    this.cluster = cluster;
    this.logStore = logStore;
    timing = new CreditTiming(cluster.getTiming());
    feedback = new CreditFeedback(timing);
    reportedCreditNanos = timing.getMaxCreditNanos();
  }

  public static void startIssuer(LoopContext context, ClusterClient cluster, LogStore logStore) {
    CreditIssuer issuer = new CreditIssuer(context, cluster, logStore);
    context
        .loop()
        .scheduleRepeating(
            issuer.timing.getReportIntervalNanos() / CHECKS_PER_REPORT, issuer::updateCredit);
  }

  private void updateCredit() {
    long creditNanos = feedback.updateCreditNanos(measureLoad());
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

  /** Returns the longest queue as a multiple of its target. */
  private double measureLoad() {
    double workNanos = context.load().getQueueDelayNanos() * context.load().getUtilization();
    double load =
        Math.max(
            workNanos / TARGET_WORK_NANOS,
            (double) logStore.getQueueDelayNanos() / LogStore.TARGET_QUEUE_DELAY_NANOS);
    boolean isBacklogged =
        logStore.isBacklogged()
            || context.getBudget(MemoryUse.WRITES).isHalfUsed()
            || context.getBudget(MemoryUse.COMMITS).isHalfUsed();
    return isBacklogged ? Math.max(load, BACKLOG_LOAD) : load;
  }
}
