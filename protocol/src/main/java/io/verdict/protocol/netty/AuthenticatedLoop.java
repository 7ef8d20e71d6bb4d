package io.verdict.protocol.netty;

import io.verdict.protocol.net.Address;
import io.verdict.protocol.net.Connection;
import io.verdict.protocol.net.ConnectionHandler;
import io.verdict.protocol.net.EventLoop;
import io.verdict.protocol.security.Credentials;
import java.util.random.RandomGenerator;

/** A view of a loop whose connections use one client's credentials, so clients can share loops. */
record AuthenticatedLoop(NettyLoop loop, Credentials credentials) implements EventLoop {
  @Override
  public Connection connect(Address address, int groupId, ConnectionHandler handler) {
    return loop.connect(address, groupId, handler, credentials);
  }

  @Override
  public void execute(Runnable task) {
    loop.execute(task);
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
  public void runBeforeFlush(Runnable task) {
    loop.runBeforeFlush(task);
  }

  @Override
  public RandomGenerator getRandom() {
    return loop.getRandom();
  }

  @Override
  public long getMonotonicNanos() {
    return loop.getMonotonicNanos();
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
