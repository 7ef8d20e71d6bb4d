package io.verdict.server.partition.transaction;

import io.verdict.protocol.message.GatewayMessage.BacklogReport;
import io.verdict.protocol.message.GatewayMessage.ProbeBacklog;
import io.verdict.protocol.net.Clock;
import io.verdict.protocol.timing.TransactionTiming;

/**
 * Limits the messages of one connection that a controller has not processed. As with TCP's explicit
 * congestion notification, only the receiver's report shrinks it, so a slow network does not.
 */
final class CongestionWindow {
  private static final int MIN_SIZE = 16;
  private static final int INITIAL_SIZE = 64;
  private static final int MAX_SIZE = 4_096;
  private static final int PROBES_PER_WINDOW = 2;

  /** The growth per round trip after a congestion. Otherwise a full window doubles. */
  private static final int ADDITIVE_INCREASE = 8;

  private final Clock clock;
  private final long memoryNanos;
  private long congestionEndNanos = Long.MIN_VALUE;
  private double size = INITIAL_SIZE;
  private long sentCount;
  private long probedCount;
  private long processedCount;

  /** The messages up to this count do not use the window. */
  private long burstEndCount;

  /** The reports on this many messages describe the size before its latest decrease. */
  private long recoveryCount;

  /** The value of {@link #sentCount} when the window was last full. */
  private long lastFullCount;

  CongestionWindow(Clock clock, TransactionTiming timing) {
    this.clock = clock;
    memoryNanos = timing.getCongestionMemoryNanos();
  }

  boolean isFull() {
    return sentCount - Math.max(processedCount, burstEndCount) >= size;
  }

  /** Lets {@code messageCount} further messages pass before the window fills again. */
  void admitBurst(int messageCount) {
    burstEndCount = sentCount + Math.min(messageCount, MAX_SIZE);
  }

  /** Counts one message, and returns whether a probe must follow it. */
  boolean recordMessage() {
    sentCount++;
    if (isFull()) {
      lastFullCount = sentCount;
    }
    return isProbeDue();
  }

  boolean isProbeDue() {
    return sentCount - probedCount >= size / PROBES_PER_WINDOW;
  }

  ProbeBacklog createProbe() {
    probedCount = sentCount;
    return new ProbeBacklog(sentCount);
  }

  /** Returns whether the controller has reported congestion recently. */
  boolean isCongested() {
    return clock.getMonotonicNanos() < congestionEndNanos;
  }

  void applyReport(BacklogReport report) {
    long reportedCount = report.messageCount();
    if (reportedCount > Math.max(processedCount, recoveryCount)) {
      if (report.congested()) {
        size = Math.max(size / 2, MIN_SIZE);
        recoveryCount = sentCount;
        congestionEndNanos = clock.getMonotonicNanos() + memoryNanos;
      } else if (reportedCount <= lastFullCount) {
        // A commit waits for its slowest broker, and only an additive increase makes the windows
        // equal.
        double increasePerMessage = isCongested() ? ADDITIVE_INCREASE / size : 1;
        size = Math.min(size + (reportedCount - processedCount) * increasePerMessage, MAX_SIZE);
      }
    }
    processedCount = Math.max(processedCount, reportedCount);
  }
}
