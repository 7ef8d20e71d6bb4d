package io.verdict.simulation;

import static java.util.Objects.requireNonNull;

import io.verdict.client.VerdictProducer;
import io.verdict.protocol.net.EventLoop;
import io.verdict.testkit.history.Event.ProducerOpen;
import io.verdict.testkit.history.Event.ProducerOutage;
import io.verdict.testkit.simulator.SimulatedProcess;
import java.time.Duration;
import java.util.Map;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.jspecify.annotations.Nullable;

/** One producer instance, in a process of its own, with its life cycle recorded in the history. */
final class SimulatedProducer {
  final int number;
  final int transactionalId;
  final int timeoutMillis;
  final SimulatedProcess process;

  private final RunContext context;
  private @Nullable VerdictProducer<byte[], byte[]> client;

  /** Whether it has learned that it will never commit again. */
  private boolean retired;

  /** Starts to open it. A negative {@code transactionalId} is not sent to the cluster. */
  SimulatedProducer(
      RunContext context,
      Map<String, Object> config,
      int number,
      int transactionalId,
      int timeoutMillis) {
    this.context = context;
    this.number = number;
    this.transactionalId = transactionalId;
    this.timeoutMillis = timeoutMillis;
    process = context.simulator.startProcess("producer" + number, 1);
    config.put("transaction.timeout.ms", timeoutMillis);
    if (number % 2 == 0) {
      // As on a large cluster, its writes pass through the gateway.
      config.put("max.leader.connections", 0);
    }
    if (transactionalId >= 0) {
      config.put("transactional.id", "instance-" + transactionalId);
    }
    long startNanos = context.createTimestamp();
    context.handleCompletion(
        VerdictProducer.openAsync(
            config, new ByteArraySerializer(), new ByteArraySerializer(), getLoop()),
        (opened, failure) -> {
          client = opened;
          retired |= opened == null;
          if (opened != null && transactionalId >= 0) {
            context.recordEvent(
                new ProducerOpen(context.createTimestamp(), startNanos, transactionalId, number));
          }
        });
  }

  EventLoop getLoop() {
    return process.getLoops().get(0);
  }

  VerdictProducer<byte[], byte[]> getClient() {
    return requireNonNull(client);
  }

  boolean isOpen() {
    return client != null && process.isAlive();
  }

  boolean isRetired() {
    return retired || !process.isAlive();
  }

  void markRetired() {
    retired = true;
  }

  void killProcess() {
    if (process.isAlive()) {
      if (context.random.nextBoolean()) {
        process.kill();
      } else {
        process.losePower();
      }
      long nowNanos = context.createTimestamp();
      context.recordEvent(new ProducerOutage(nowNanos, nowNanos, number));
    }
  }

  void pauseProcess(Duration duration) {
    if (!process.isPaused()) {
      long nowNanos = context.createTimestamp();
      // Overdue work runs shortly after the pause.
      long endNanos = nowNanos + duration.plusMillis(1).toNanos();
      context.recordEvent(new ProducerOutage(nowNanos, endNanos, number));
      process.pauseFor(duration);
    }
  }

  void closeClient() {
    if (isOpen()) {
      retired = true;
      getLoop().execute(() -> context.handleCompletion(getClient().closeAsync(), (a, b) -> {}));
    }
  }

  @Override
  public String toString() {
    return process.getHost();
  }
}
