package io.verdict.server.node;

import java.io.IOException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Bounds the time that the process takes to end. Even {@link Runtime#halt} runs the C library's
 * exit handlers, and RocksDB's handler waits for its compactions while all Java threads are frozen.
 */
final class ProcessExit {
  private static final Logger LOG = LoggerFactory.getLogger(ProcessExit.class);

  /** Its input ends with this process. A status above 128 means that the timeout came first. */
  private static final String WATCHDOG_SCRIPT = "read -t 2; [ $? -gt 128 ] && kill -KILL $PPID";

  private final AtomicBoolean isExiting = new AtomicBoolean();
  private volatile @Nullable Runnable cancelCompactions;

  void setCompactionCanceller(Runnable canceller) {
    cancelCompactions = canceller;
  }

  /** The JVM must exit right after this call. */
  void beginExit() {
    Runnable canceller = cancelCompactions;
    if (isExiting.getAndSet(true) || canceller == null) {
      return;
    }
    try {
      // A compaction that is blocked in the disk does not notice its cancellation.
      new ProcessBuilder("bash", "-c", WATCHDOG_SCRIPT).start();
    } catch (IOException failure) {
      LOG.warn("Cannot start the exit watchdog: {}", failure.getMessage());
    }
    canceller.run();
  }

  /** Never returns. */
  void haltProcess(Throwable failure) {
    // The cancellation fails the key stores' writes, which must not change the exit status.
    while (isExiting.get()) {
      LockSupport.park();
    }
    try {
      LOG.error("Fatal error", failure);
      LOG.error("Halting: {}", failure.toString());
      beginExit();
    } finally {
      Runtime.getRuntime().halt(1);
    }
  }
}
