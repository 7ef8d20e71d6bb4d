package io.verdict.protocol.net;

import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/** One client's view of a shared loop. A subclass opens the connections. */
public abstract class ForwardingLoop<L extends EventLoop> implements EventLoop {
  protected final L loop;

  protected ForwardingLoop(L loop) {
    this.loop = loop;
  }

  @Override
  public void execute(Runnable task) {
    loop.execute(task);
  }

  @Override
  public void executeUrgently(Runnable task) {
    loop.executeUrgently(task);
  }

  @Override
  public Timer schedule(long delayNanos, Runnable task) {
    return loop.schedule(delayNanos, task);
  }

  @Override
  public Timer scheduleRepeating(long delayNanos, Runnable task) {
    return loop.scheduleRepeating(delayNanos, task);
  }

  @Override
  public ResettableTimer createTimer(Runnable task) {
    return loop.createTimer(task);
  }

  @Override
  public void runBeforeFlush(Runnable task) {
    loop.runBeforeFlush(task);
  }

  @Override
  public void recordArrival() {
    loop.recordArrival();
  }

  @Override
  public void recordRoundTrip(long durationNanos) {
    loop.recordRoundTrip(durationNanos);
  }

  @Override
  public long getTickDelayNanos() {
    return loop.getTickDelayNanos();
  }

  @Override
  public long getLoadIntervalNanos() {
    return loop.getLoadIntervalNanos();
  }

  @Override
  public <T> T getSharedInstance(Class<T> type, Supplier<T> createInstance) {
    return loop.getSharedInstance(type, createInstance);
  }

  @Override
  public RandomGenerator getRandom() {
    return loop.getRandom();
  }

  @Override
  public long getCpuNanos() {
    return loop.getCpuNanos();
  }

  @Override
  public long getMonotonicNanos() {
    return loop.getMonotonicNanos();
  }

  @Override
  public long getRecentNanos() {
    return loop.getRecentNanos();
  }

  @Override
  public long getActiveNanos() {
    return loop.getActiveNanos();
  }

  @Override
  public long getWallClockMillis() {
    return loop.getWallClockMillis();
  }
}
