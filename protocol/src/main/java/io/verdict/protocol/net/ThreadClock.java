package io.verdict.protocol.net;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;

/** The CPU time of the calling thread. */
final class ThreadClock {
  /** Looking up this bean costs far more than reading the time. */
  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

  private ThreadClock() {}

  static long getCpuNanos() {
    return THREADS.getCurrentThreadCpuTime();
  }
}
