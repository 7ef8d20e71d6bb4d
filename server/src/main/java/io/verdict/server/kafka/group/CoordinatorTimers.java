package io.verdict.server.kafka.group;

import io.verdict.protocol.cluster.ClusterView;
import io.verdict.protocol.net.EventLoop;
import io.verdict.server.kafka.group.membership.SessionTracker;
import io.verdict.server.kafka.group.offsets.OffsetRetention;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.coordinator.common.runtime.CoordinatorRecord;
import org.apache.kafka.coordinator.common.runtime.CoordinatorResult;
import org.apache.kafka.coordinator.common.runtime.CoordinatorTimer;
import org.apache.kafka.coordinator.group.GroupCoordinatorShard;

/** Runs the timeouts of Kafka's state machine on the event loop. */
public final class CoordinatorTimers implements CoordinatorTimer<CoordinatorRecord> {
  private static final String EXPIRY_SCAN_KEY = "expire-group-metadata";
  private static final long RETRY_BACKOFF_MILLIS = 500;

  private final EventLoop loop;
  private final ClusterView cluster;
  private final SessionTracker sessions;
  private final OffsetRetention retention;
  private final OperationExecutor executor;
  private final Map<String, EventLoop.Timer> timers = new HashMap<>();
  private boolean isClosed;

  /** Runs an operation and appends its records, or reports why it did not. */
  @FunctionalInterface
  interface OperationExecutor {
    void executeOperation(
        Function<GroupCoordinatorShard, CoordinatorResult<?, CoordinatorRecord>> operation,
        Consumer<Errors> onFailure);
  }

  CoordinatorTimers(
      EventLoop loop,
      ClusterView cluster,
      SessionTracker sessions,
      OffsetRetention retention,
      OperationExecutor executor) {
    this.retention = retention;
    this.sessions = sessions;
    this.loop = loop;
    this.cluster = cluster;
    this.executor = executor;
  }

  @Override
  public void schedule(
      String key,
      long delay,
      TimeUnit unit,
      boolean retry,
      TimeoutOperation<CoordinatorRecord> operation) {
    schedule(key, delay, unit, retry, RETRY_BACKOFF_MILLIS, operation);
  }

  @Override
  public void schedule(
      String key,
      long delay,
      TimeUnit unit,
      boolean retry,
      long retryBackoffMillis,
      TimeoutOperation<CoordinatorRecord> operation) {
    cancel(key);
    if (!isClosed) {
      timers.put(
          key,
          loop.schedule(
              sessions.startTimer(key, Math.max(0, unit.toNanos(delay))),
              () ->
                  handleTimeout(
                      key, () -> runOperation(key, retry, retryBackoffMillis, operation))));
    }
  }

  @Override
  public void scheduleIfAbsent(
      String key,
      long delay,
      TimeUnit unit,
      boolean retry,
      TimeoutOperation<CoordinatorRecord> operation) {
    if (!isScheduled(key)) {
      schedule(key, delay, unit, retry, operation);
    }
  }

  @Override
  public void cancel(String key) {
    EventLoop.Timer timer = timers.remove(key);
    if (timer != null) {
      timer.cancel();
      sessions.endTimer(key);
    }
  }

  @Override
  public boolean isScheduled(String key) {
    return timers.containsKey(key);
  }

  void close() {
    isClosed = true;
    timers.values().forEach(EventLoop.Timer::cancel);
    timers.clear();
  }

  /** An expiry scan waits for confirmed metadata, since the retention may have been raised. */
  private void handleTimeout(String key, Runnable operation) {
    if (!key.equals(EXPIRY_SCAN_KEY)) {
      operation.run();
      return;
    }
    EventLoop.Timer timer = timers.get(key);
    cluster.confirmMetadata(
        isConfirmed -> {
          if (!Objects.equals(timers.get(key), timer)) {
            return; // The scan was cancelled.
          }
          if (isConfirmed) {
            operation.run();
          } else {
            handleTimeout(key, operation);
          }
        });
  }

  /**
   * An operation that the log refused has not run, so it is repeated even without {@code retry}.
   */
  private void runOperation(
      String key,
      boolean retry,
      long retryBackoffMillis,
      TimeoutOperation<CoordinatorRecord> operation) {
    timers.remove(key);
    sessions.endTimer(key);
    executor.executeOperation(
        groups -> generateRecords(key, operation),
        error -> {
          if ((retry || error == Errors.COORDINATOR_NOT_AVAILABLE) && !isScheduled(key)) {
            schedule(
                key,
                retryBackoffMillis,
                TimeUnit.MILLISECONDS,
                retry,
                retryBackoffMillis,
                operation);
          }
        });
  }

  private CoordinatorResult<Void, CoordinatorRecord> generateRecords(
      String key, TimeoutOperation<CoordinatorRecord> operation) {
    CoordinatorResult<Void, CoordinatorRecord> result = operation.generateRecords();
    return key.equals(EXPIRY_SCAN_KEY)
        ? new CoordinatorResult<>(retention.filterTombstones(result.records()), result.isAtomic())
        : result;
  }
}
