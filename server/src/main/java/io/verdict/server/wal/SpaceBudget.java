package io.verdict.server.wal;

import io.verdict.runtime.Disk;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Decides what may use a node's disk reserve. It subtracts from the last sample of the free space
 * all bytes that any loop has accepted and that were unwritten at that time. It is thread-safe.
 */
final class SpaceBudget {
  /**
   * @param baselineBytes the accepted bytes when the free space fell below the reserve
   */
  private record Sample(long usableBytes, long completedBytes, long baselineBytes) {}

  /**
   * @param usedBytes the bytes accepted since the free space fell below the reserve
   */
  private record Usage(long availableBytes, long usedBytes) {}

  private final long reserveBytes;
  private final List<Account> accounts = new CopyOnWriteArrayList<>();
  private volatile Sample sample;

  SpaceBudget(long reserveBytes) {
    this.reserveBytes = reserveBytes;
    this.sample = new Sample(reserveBytes, 0, 0);
  }

  /** One event loop's counters. With a single writer, an entry needs no atomic instruction. */
  static final class Account {
    private final AtomicLong acceptedBytes = new AtomicLong();
    private final AtomicLong completedBytes = new AtomicLong();

    /** Counts bytes that will be written to the WAL or to a segment. */
    void addPendingBytes(long sizeBytes) {
      acceptedBytes.setRelease(acceptedBytes.getPlain() + sizeBytes);
    }

    /** Reports that pending bytes were written or discarded. The next sample reflects it. */
    void completePendingBytes(long sizeBytes) {
      completedBytes.setRelease(completedBytes.getPlain() + sizeBytes);
    }
  }

  Account createAccount() {
    Account account = new Account();
    accounts.add(account);
    return account;
  }

  private long sumAcceptedBytes() {
    return accounts.stream().mapToLong(account -> account.acceptedBytes.get()).sum();
  }

  /** Samples and returns the usable bytes of {@code disk}. Calls must not overlap. */
  long sampleUsableBytes(Disk disk) throws IOException {
    // Read first, so that a concurrent write is counted twice rather than omitted.
    long completedBeforeSample =
        accounts.stream().mapToLong(account -> account.completedBytes.get()).sum();
    long usableBytes = disk.getUsableBytes();
    Sample previous = sample;
    long baselineBytes =
        previous.usableBytes < reserveBytes ? previous.baselineBytes : sumAcceptedBytes();
    sample = new Sample(usableBytes, completedBeforeSample, baselineBytes);
    return usableBytes;
  }

  /**
   * The last quarter of the reserve is kept for checkpoints. If other files have taken part of it,
   * all backlogs together, each in both the WAL and a segment, may use half of the remainder.
   */
  boolean hasReserveFor(long backlogBytes) {
    Usage usage = getUsage();
    return usage.availableBytes >= reserveBytes / 4
        || backlogBytes <= (usage.availableBytes - usage.usedBytes) / 4;
  }

  /**
   * Copies of deferred batches may use half of the reserve, or a quarter of the free space. They
   * stop before {@link #hasReserveFor} does, so that a follower with similar free space can store
   * them and catch up after a failover.
   */
  boolean hasReserveForCopy() {
    Usage usage = getUsage();
    return usage.availableBytes >= reserveBytes / 2 || usage.usedBytes < usage.availableBytes / 3;
  }

  private Usage getUsage() {
    Sample current = sample;
    long totalBytes = sumAcceptedBytes();
    return new Usage(
        current.usableBytes - (totalBytes - current.completedBytes),
        totalBytes - current.baselineBytes);
  }
}
