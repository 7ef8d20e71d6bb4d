package io.verdict.server.kafka.group.membership;

import com.google.common.base.Throwables;
import io.verdict.runtime.Worker;
import io.verdict.server.kafka.group.CoordinatorTimers;
import io.verdict.server.kafka.group.RequestValidator;
import io.verdict.server.runtime.LoopContext;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.apache.kafka.coordinator.common.runtime.CoordinatorExecutor;
import org.apache.kafka.coordinator.common.runtime.CoordinatorRecord;
import org.apache.kafka.coordinator.common.runtime.CoordinatorTimer.TimeoutOperation;
import org.apache.kafka.coordinator.group.modern.consumer.ResolvedRegularExpression;

/**
 * Runs the only background task of Kafka's state machine, which matches a group's subscription
 * patterns against all topic names. That can take seconds, so it runs on a worker. A group has at
 * most one pending task.
 */
public final class PatternResolver implements CoordinatorExecutor<CoordinatorRecord> {
  private final LoopContext context;
  private final Worker worker;
  private final CoordinatorTimers timers;
  private final Set<String> pendingKeys = ConcurrentHashMap.newKeySet();

  /** Of the running task. It is confined to the worker. */
  private String principal = "";

  public PatternResolver(LoopContext context, Worker worker, CoordinatorTimers timers) {
    this.context = context;
    this.worker = worker;
    this.timers = timers;
  }

  public TopicAuthorizer createAuthorizer() {
    return new TopicAuthorizer(name -> principal = name);
  }

  @Override
  public <R> boolean schedule(
      String key, TaskRunnable<R> task, TaskOperation<CoordinatorRecord, R> operation) {
    if (isScheduled(key)) {
      return false;
    }
    pendingKeys.add(key);
    worker.submit(
        () -> {
          if (pendingKeys.contains(key)) {
            TimeoutOperation<CoordinatorRecord> completion = runTask(task, operation);
            context.loop().execute(() -> completeTask(key, completion));
          }
        });
    return true;
  }

  @Override
  public boolean isScheduled(String key) {
    return pendingKeys.contains(key) || timers.isScheduled(key);
  }

  @Override
  public void cancel(String key) {
    pendingKeys.remove(key);
    timers.cancel(key);
  }

  public void close() {
    pendingKeys.clear();
  }

  private <R> TimeoutOperation<CoordinatorRecord> runTask(
      TaskRunnable<R> task, TaskOperation<CoordinatorRecord, R> operation) {
    try {
      R matches = task.run();
      RequestValidator validator = new RequestValidator(context, principal);
      return () -> operation.onComplete(removeDeniedTopics(matches, validator), null);
    } catch (Throwable failure) {
      Throwables.throwIfInstanceOf(failure, Error.class);
      return () -> operation.onComplete(null, failure);
    }
  }

  private void completeTask(String key, TimeoutOperation<CoordinatorRecord> completion) {
    if (pendingKeys.remove(key)) {
      timers.schedule(key, 0, TimeUnit.MILLISECONDS, /* retry= */ false, completion);
    }
  }

  @SuppressWarnings("unchecked") // The result of any other task fails the operation.
  private static <R> R removeDeniedTopics(R matches, RequestValidator validator) {
    Map<String, ResolvedRegularExpression> permitted =
        new HashMap<>((Map<String, ResolvedRegularExpression>) matches);
    permitted.replaceAll(
        (pattern, resolved) ->
            new ResolvedRegularExpression(
                resolved.topics().stream()
                    .filter(validator::mayDescribeTopic)
                    .collect(Collectors.toSet()),
                resolved.version(),
                resolved.timestamp()));
    return (R) permitted;
  }
}
