package io.verdict.testkit.history;

import java.util.concurrent.TimeUnit;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/** The third pass: checks order and reader progress over all records, in log order. */
final class PartitionChecker {
  private final RunFacts facts;
  private final Findings findings;
  private final long stallLimitNanos;

  // Each of these describes the records before the current one, in the current partition.
  private @Nullable CommittedRecord previous;
  private @Nullable CommittedRecord lastBegun;
  private final Int2ObjectHashMap<CommittedRecord> lastFlushedByProducer =
      new Int2ObjectHashMap<>();
  private final Int2ObjectHashMap<CommittedRecord> previousByReader = new Int2ObjectHashMap<>();

  PartitionChecker(RunFacts facts, Findings findings) {
    this.facts = facts;
    this.findings = findings;
    stallLimitNanos =
        TimeUnit.MILLISECONDS.toNanos(facts.getMaxTimeoutMillis()) + TimeLimits.ABORT_NANOS;
  }

  void checkRecord(CommittedRecord current) {
    if (previous != null && previous.getPartitionKey() != current.getPartitionKey()) {
      previous = null;
      lastBegun = null;
      lastFlushedByProducer.clear();
      previousByReader.clear();
    }
    if (previous == null || previous.offset() != current.offset()) {
      checkRealTimeOrder(current);
      checkFlushOrder(current);
    } else if (!previous.isSameRecord(current)) {
      findings.addViolation(
          Violation.OFFSET_CONFLICT, "Two records have one offset", previous, current);
    }
    checkReaderProgress(current);
    previous = current;
  }

  private void checkRealTimeOrder(CommittedRecord current) {
    if (lastBegun == null || lastBegun.beginNanos() < current.beginNanos()) {
      lastBegun = current;
    } else if (facts.isBefore(current.commitNanos(), lastBegun.beginNanos())) {
      findings.addViolation(
          Violation.REAL_TIME_ORDER,
          "The second record was committed before the first one's transaction began",
          lastBegun,
          current);
    }
  }

  private void checkFlushOrder(CommittedRecord current) {
    CommittedRecord lastFlushed = lastFlushedByProducer.get(current.producer());
    if (lastFlushed == null || lastFlushed.earliestFlushNanos() < current.earliestFlushNanos()) {
      lastFlushedByProducer.put(current.producer(), current);
    } else if (current.latestFlushNanos() < lastFlushed.earliestFlushNanos()) {
      findings.addViolation(
          Violation.FLUSH_ORDER,
          "The second record was flushed before the first",
          lastFlushed,
          current);
    }
  }

  /**
   * Whatever held back a record was written before that record committed, so it was due to be
   * aborted within the limit from then. The wait is counted from the reader's previous delivery at
   * the earliest, so that a reader that lags but advances is not a violation.
   */
  private void checkReaderProgress(CommittedRecord current) {
    CommittedRecord previousOfReader = previousByReader.put(current.reader(), current);
    long readyNanos =
        previousOfReader != null
            ? previousOfReader.deliveryNanos()
            : facts.getSubscriptionTimes().getOrDefault(current.reader(), current.deliveryNanos());
    long waitStartNanos = Math.max(readyNanos, current.commitNanos());
    if (facts.exceedsLimit(waitStartNanos, current.deliveryNanos(), stallLimitNanos)) {
      long waitMillis = TimeUnit.NANOSECONDS.toMillis(current.deliveryNanos() - waitStartNanos);
      findings.addViolation(
          Violation.STALLED_READER, "The reader waited for " + waitMillis + " ms", current);
    }
    if (previousOfReader != null
        && previousOfReader.offset() < current.offset()
        && facts.isBefore(current.deliveryNanos(), previousOfReader.deliveryNanos())) {
      findings.addViolation(
          Violation.DELIVERY_ORDER,
          "The reader received the second record before the first",
          previousOfReader,
          current);
    }
  }
}
