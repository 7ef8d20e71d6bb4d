package io.verdict.server.coordinator;

import io.verdict.protocol.message.GatewayMessage.BacklogReport;
import io.verdict.protocol.message.GatewayMessage.ProbeBacklog;
import io.verdict.protocol.timing.TransactionTiming;
import io.verdict.server.runtime.LoopContext;

/** Tells brokers what this event loop has processed, and whether its iterations are too long. */
final class BacklogReporter {
  private static final int TICKS_PER_CONGESTION_DELAY = 5;
  private static final int MIN_CPU_DIVISOR = 5;

  private final LoopContext context;
  private final long congestionDelayNanos;
  private long lastTickNanos;
  private long lastTickCpuNanos;
  private boolean wasIntervalCongested;

  BacklogReporter(LoopContext context) {
    this.context = context;
    congestionDelayNanos =
        new TransactionTiming(context.cluster().getTiming()).getCongestionDelayNanos();
    lastTickNanos = context.loop().getMonotonicNanos();
  }

  void registerHandlers() {
    context
        .dispatcher()
        .register(
            ProbeBacklog.class,
            (broker, probe) -> broker.send(new BacklogReport(probe.messageCount(), isCongested())));
    context
        .loop()
        .scheduleRepeating(congestionDelayNanos / TICKS_PER_CONGESTION_DELAY, this::recordTick);
  }

  private void recordTick() {
    wasIntervalCongested = isIntervalCongested();
    lastTickNanos = context.loop().getMonotonicNanos();
    lastTickCpuNanos = context.loop().getCpuNanos();
  }

  /** The previous interval counts too, since a probe may be first in a long iteration. */
  private boolean isCongested() {
    return wasIntervalCongested || isIntervalCongested();
  }

  /** A loop that only waited for a processor or a collection gains nothing from smaller batches. */
  private boolean isIntervalCongested() {
    return context.loop().getMonotonicNanos() - lastTickNanos > congestionDelayNanos
        && context.loop().getCpuNanos() - lastTickCpuNanos > congestionDelayNanos / MIN_CPU_DIVISOR;
  }
}
