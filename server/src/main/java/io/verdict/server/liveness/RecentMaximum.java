package io.verdict.server.liveness;

/** The highest recent sample. When it expires, the next sample replaces it. */
public final class RecentMaximum {
  private final long lifetimeNanos;
  private long value;
  private long expiryNanos;

  public RecentMaximum(long lifetimeNanos) {
    this.lifetimeNanos = lifetimeNanos;
  }

  public void addSample(long sample, long nowNanos) {
    if (sample >= value || nowNanos >= expiryNanos) {
      value = sample;
      expiryNanos = nowNanos + lifetimeNanos;
    }
  }

  public long getValue() {
    return value;
  }
}
