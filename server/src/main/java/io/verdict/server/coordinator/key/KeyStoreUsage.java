package io.verdict.server.coordinator.key;

import io.verdict.server.coordinator.CoordinatorConfig;

/**
 * The disk space of one or more shards' stores.
 *
 * @param remainingGrowthBytes the growth until expiry balances it; infinite if keys are permanent
 */
public record KeyStoreUsage(long storedBytes, double bytesPerDay, double remainingGrowthBytes) {
  public static final KeyStoreUsage NONE = new KeyStoreUsage(0, 0, 0);

  /** The size before compression. Compactions make the files' own growth too uneven to use. */
  private static final int BYTES_PER_KEY = 50;

  public static KeyStoreUsage estimateUsage(
      long storedBytes, double keysPerDay, CoordinatorConfig config) {
    double bytesPerDay = keysPerDay * BYTES_PER_KEY;
    double peakBytes = bytesPerDay == 0 ? 0 : bytesPerDay * config.getMaxStoredDays();
    return new KeyStoreUsage(storedBytes, bytesPerDay, Math.max(0, peakBytes - storedBytes));
  }

  public KeyStoreUsage addUsage(KeyStoreUsage other) {
    return new KeyStoreUsage(
        storedBytes + other.storedBytes,
        bytesPerDay + other.bytesPerDay,
        remainingGrowthBytes + other.remainingGrowthBytes);
  }

  /** Returns the days until keys have used {@code availableBytes}, which may be infinite. */
  public double computeDaysLeft(long availableBytes) {
    if (availableBytes <= 0) {
      return 0;
    }
    return remainingGrowthBytes < availableBytes
        ? Double.POSITIVE_INFINITY
        : availableBytes / bytesPerDay;
  }
}
