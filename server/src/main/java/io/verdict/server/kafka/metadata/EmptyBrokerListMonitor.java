package io.verdict.server.kafka.metadata;

import io.verdict.server.kafka.connection.ConnectionAttachment;
import io.verdict.server.kafka.connection.KafkaConnection;
import io.verdict.server.kafka.connection.KafkaLoop;
import java.util.concurrent.TimeUnit;

/**
 * Closes a librdkafka connection whose latest metadata had no broker. That library's admin client
 * repeats a request only when a connection changes its state.
 */
final class EmptyBrokerListMonitor implements ConnectionAttachment {
  /** Exceeds a consumer's FindCoordinator interval of 1 s, and limits the reconnection rate. */
  private static final long CHECK_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(2);

  private final KafkaLoop loop;
  private final KafkaConnection connection;
  private boolean isListEmpty;
  private boolean isCheckScheduled;
  private boolean hasRequestedCoordinator;
  private boolean hasRecentCoordinatorRequest;

  private EmptyBrokerListMonitor(KafkaLoop loop, KafkaConnection connection) {
    this.loop = loop;
    this.connection = connection;
  }

  static void recordBrokerList(KafkaLoop loop, KafkaConnection connection, boolean isEmpty) {
    if (connection.isLibrdkafka()) {
      EmptyBrokerListMonitor monitor = getAttached(loop, connection);
      monitor.isListEmpty = isEmpty;
      if (isEmpty && !monitor.isCheckScheduled) {
        monitor.scheduleCheck();
      }
    }
  }

  static void recordCoordinatorRequest(KafkaLoop loop, KafkaConnection connection) {
    if (connection.isLibrdkafka()) {
      EmptyBrokerListMonitor monitor = getAttached(loop, connection);
      monitor.hasRequestedCoordinator = true;
      monitor.hasRecentCoordinatorRequest = true;
    }
  }

  private static EmptyBrokerListMonitor getAttached(KafkaLoop loop, KafkaConnection connection) {
    return connection.getAttachment(
        EmptyBrokerListMonitor.class, () -> new EmptyBrokerListMonitor(loop, connection));
  }

  private void scheduleCheck() {
    isCheckScheduled = true;
    loop.getEventLoop().schedule(CHECK_INTERVAL_NANOS, this::checkConnection);
  }

  private void checkConnection() {
    isCheckScheduled = false;
    if (!isListEmpty || connection.isClosed()) {
      return;
    }
    // A consumer repeats FindCoordinator by itself, and kcat exits if no connection is open.
    if (hasRecentCoordinatorRequest
        || (hasRequestedCoordinator
            && Reachability.listReachableBrokers(loop.getMetadata()).isEmpty())) {
      hasRecentCoordinatorRequest = false;
      scheduleCheck();
    } else {
      connection.close();
    }
  }
}
