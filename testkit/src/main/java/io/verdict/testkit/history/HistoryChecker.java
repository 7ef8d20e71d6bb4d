package io.verdict.testkit.history;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * Verifies a history against every promise, in three passes:
 *
 * <ol>
 *   <li>{@link StreamScanner} groups the events by checkout;
 *   <li>{@link CheckoutChecker} checks each checkout and groups its records by partition;
 *   <li>{@link PartitionChecker} checks each partition in offset order.
 * </ol>
 *
 * <p>The groups go through temporary files, and each thread holds one bucket at a time. So memory
 * depends neither on the length of the run nor on how far apart related events lie.
 */
public final class HistoryChecker {
  private static final int ROWS_PER_BUCKET = 100_000;
  private static final int MAX_THREADS = 16;

  /** A generous bound on the heap that a bucket and an appender take. */
  private static final long HEAP_BYTES_PER_THREAD = 64 << 20;

  private final History history;
  private final Path temporaryDirectory;
  private final int rowsPerBucket;
  private final int threadCount;
  private final RunFacts facts;
  private final Findings findings = new Findings();
  private final PartitionLayout layout = new PartitionLayout();
  private final LongAdder checkoutCount = new LongAdder();
  private final LongAdder committedCount = new LongAdder();
  private long deliveryCount;

  HistoryChecker(History history, Path temporaryDirectory, int rowsPerBucket) {
    this.history = history;
    this.temporaryDirectory = temporaryDirectory;
    this.rowsPerBucket = rowsPerBucket;
    facts = new RunFacts(history.getClockUncertaintyNanos());
    Runtime runtime = Runtime.getRuntime();
    long heapLimit = Math.max(1, runtime.maxMemory() / HEAP_BYTES_PER_THREAD);
    threadCount = (int) Math.min(heapLimit, Math.min(MAX_THREADS, runtime.availableProcessors()));
  }

  /** Checks a history on the calling thread, without files and with a deterministic result. */
  public static CheckResult checkHistory(MemoryHistory history) {
    try {
      return new HistoryChecker(history, Path.of(""), Integer.MAX_VALUE).runPasses(summary -> {});
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /**
   * Checks a history of any size.
   *
   * @param temporaryDirectory needs free space of about twice the history's size
   * @param observer receives each checkout that has an arrival, from several threads
   */
  public static CheckResult checkHistory(
      History history, Path temporaryDirectory, Consumer<CheckoutSummary> observer)
      throws IOException {
    return new HistoryChecker(history, temporaryDirectory, ROWS_PER_BUCKET).runPasses(observer);
  }

  CheckResult runPasses(Consumer<CheckoutSummary> observer) throws IOException {
    try (var events = createBuckets(history.getEventCount(), EventCodec.INSTANCE)) {
      scanStreams(events);
      deliveryCount = layout.assignRanks();
      try (var records = createBuckets(deliveryCount, CommittedRecord.CODEC)) {
        checkCheckouts(events, records, observer);
        checkPartitions(records);
      }
      if (facts.getSubscriptionTimes().isEmpty() || committedCount.sum() == 0) {
        findings.addViolation(
            Violation.INCOMPLETE_HISTORY,
            "A history needs at least one reader and one committed transaction");
      }
    } catch (DamagedHistoryException e) {
      // The remaining events would only give false reports of loss.
      findings.addViolation(Violation.INCOMPLETE_HISTORY, String.valueOf(e.getMessage()));
    }
    return new CheckResult(
        history.getEventCount(),
        checkoutCount.sum(),
        committedCount.sum(),
        deliveryCount,
        history.getClockUncertaintyNanos(),
        findings.getFindings());
  }

  private <T> Buckets<T> createBuckets(long rowCount, RowCodec<T> codec) throws IOException {
    return new Buckets<>(Math.toIntExact(rowCount / rowsPerBucket + 1), codec, temporaryDirectory);
  }

  private void scanStreams(Buckets<Event> events) throws IOException {
    int streamCount = history.getStreamCount();
    AtomicInteger nextStream = new AtomicInteger();
    runInParallel(
        Math.min(threadCount, streamCount),
        threadIndex -> {
          PartitionLayout threadLayout = new PartitionLayout();
          try (var appender = events.createAppender()) {
            for (int index; (index = nextStream.getAndIncrement()) < streamCount; ) {
              history.readStream(
                  index,
                  new StreamScanner(
                      facts, findings, appender, events.getBucketCount(), threadLayout));
            }
          }
          layout.addLayout(threadLayout);
        });
  }

  private void checkCheckouts(
      Buckets<Event> events, Buckets<CommittedRecord> records, Consumer<CheckoutSummary> observer)
      throws IOException {
    FencingChecker fencingChecker = new FencingChecker();
    AtomicInteger nextBucket = new AtomicInteger();
    runInParallel(
        Math.min(threadCount, events.getBucketCount()),
        threadIndex -> {
          try (var appender = records.createAppender()) {
            Consumer<CommittedRecord> output =
                record -> {
                  long rank = layout.estimateRank(record.getPartitionKey(), record.offset());
                  appender.appendRow((int) (rank / rowsPerBucket), record);
                };
            CheckoutChecker checker = new CheckoutChecker(facts, findings, output, observer);
            for (int index; (index = nextBucket.getAndIncrement()) < events.getBucketCount(); ) {
              checker.checkBucket(events.takeBucket(index));
            }
            checkoutCount.add(checker.getCheckoutCount());
            committedCount.add(checker.getCommittedCount());
            fencingChecker.addCommits(checker.getFencingChecker());
          }
        });
    fencingChecker.checkFencing(facts, findings);
  }

  /** Takes several buckets in parallel, and then scans in order what spans more than one. */
  private void checkPartitions(Buckets<CommittedRecord> records) throws IOException {
    PartitionChecker checker = new PartitionChecker(facts, findings);
    for (int start = 0; start < records.getBucketCount(); start += threadCount) {
      int firstBucket = start;
      int bucketCount = Math.min(threadCount, records.getBucketCount() - firstBucket);
      List<List<CommittedRecord>> remainders =
          new ArrayList<>(Collections.nCopies(bucketCount, List.of()));
      runInParallel(
          bucketCount,
          index ->
              remainders.set(index, checkInnerPartitions(records.takeBucket(firstBucket + index))));
      remainders.forEach(remainder -> remainder.forEach(checker::checkRecord));
    }
  }

  /** Returns the first and last partition's records, which may continue in adjacent buckets. */
  private List<CommittedRecord> checkInnerPartitions(List<CommittedRecord> bucket) {
    bucket.sort(CommittedRecord.LOG_ORDER);
    PartitionChecker checker = new PartitionChecker(facts, findings);
    List<CommittedRecord> remainder = new ArrayList<>();
    for (CommittedRecord record : bucket) {
      if (record.getPartitionKey() == bucket.get(0).getPartitionKey()
          || record.getPartitionKey() == bucket.get(bucket.size() - 1).getPartitionKey()) {
        remainder.add(record);
      } else {
        checker.checkRecord(record);
      }
    }
    return remainder;
  }

  private interface Task {
    void runTask(int threadIndex) throws IOException;
  }

  /** Waits for every task even if one fails, so that none outlives the temporary files. */
  private static void runInParallel(int taskCount, Task task) throws IOException {
    List<IOException> failures =
        IntStream.range(0, taskCount)
            .parallel()
            .<List<IOException>>mapToObj(
                threadIndex -> {
                  try {
                    task.runTask(threadIndex);
                    return List.of();
                  } catch (IOException e) {
                    return List.of(e);
                  } catch (UncheckedIOException e) {
                    return List.of(new IOException(e.getMessage(), e));
                  }
                })
            .flatMap(List::stream)
            .toList();
    if (!failures.isEmpty()) {
      throw failures.get(0);
    }
  }
}
