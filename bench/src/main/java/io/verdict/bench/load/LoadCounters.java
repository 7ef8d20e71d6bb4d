package io.verdict.bench.load;

import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.atomic.LongAdder;
import org.HdrHistogram.Recorder;
import org.jspecify.annotations.Nullable;

/** The live state of one process's generators and consumers. Reports come from the history. */
final class LoadCounters {
  final LongAdder arrivedCheckouts = new LongAdder();
  final LongAdder committedCheckouts = new LongAdder();
  final LongAdder failedCheckouts = new LongAdder();
  final LongAdder runningGenerators = new LongAdder();
  final LongAdder pendingRequests = new LongAdder();
  final LongAdder committedRecords = new LongAdder();
  final LongAdder deliveredRecords = new LongAdder();
  final Recorder commitMicros = new Recorder(2);

  private final Map<String, LongAdder> reasonCounts = new ConcurrentHashMap<>();
  private final AtomicReference<@Nullable Throwable> failure = new AtomicReference<>();

  void countReason(String reason) {
    reasonCounts.computeIfAbsent(reason, key -> new LongAdder()).increment();
  }

  /** Returns how often each answer other than a commit was given, and each client error. */
  Map<String, Long> getReasonCounts() {
    Map<String, Long> counts = new TreeMap<>();
    reasonCounts.forEach((reason, count) -> counts.put(reason, count.sum()));
    return counts;
  }

  /** Records an error of the load generator itself, which ends the run. */
  void reportFailure(Throwable cause) {
    failure.compareAndSet(null, cause);
  }

  void throwIfFailed() {
    Throwable cause = failure.get();
    if (cause != null) {
      throw new IllegalStateException("The load generator failed", cause);
    }
  }
}
