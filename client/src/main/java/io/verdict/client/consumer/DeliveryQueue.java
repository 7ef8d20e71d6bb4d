package io.verdict.client.consumer;

import static java.util.Comparator.comparingLong;
import static java.util.Objects.requireNonNull;

import io.verdict.client.consumer.Delivery.Result;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.InterruptException;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * Starts deliveries in the order of their arrival, one at a time per partition and record key. A
 * delivery is in flight from its start until its completion is stored, so the limit on those also
 * limits what a crash leaves to reconciliation. Only the polling thread uses this class.
 */
final class DeliveryQueue<K, V> {
  private static final Duration RETRY_BACKOFF = Duration.ofMillis(10);
  private static final Duration FIRST_RELEASE_BACKOFF = Duration.ofMillis(200);
  private static final Duration MAX_RELEASE_BACKOFF = Duration.ofSeconds(10);

  /** The limit on all ready deliveries, and on each partition's that wait for their key. */
  private static final int MAX_WAITING_COUNT = 1_000;

  private record OrderingKey(TopicPartition partition, Object recordKey) {}

  private final class PartitionState {
    final CompletionWindow window = new CompletionWindow();

    /** The deliveries that the window has not admitted. */
    final Queue<Entry> backlog = new ArrayDeque<>();

    /** The ready deliveries that wait for {@link #blocker}. */
    final List<Entry> blocked = new ArrayList<>();

    /** A synchronous executor's unsent call, which no later record may pass. */
    @Nullable Entry blocker;

    int successorCount;

    boolean isFull() {
      return !backlog.isEmpty() || successorCount + blocked.size() >= MAX_WAITING_COUNT;
    }
  }

  private final class Entry {
    final Delivery<K, V> delivery;
    final Runnable markCompleted;
    final TopicPartition partition;
    final PartitionState partitionState;
    final OrderingKey orderingKey;
    final long sequence = nextSequence++;
    boolean isInFlight;
    boolean isWritten;
    long retryNanos;
    long releaseBackoffNanos = FIRST_RELEASE_BACKOFF.toNanos();

    Entry(Delivery<K, V> delivery, Runnable markCompleted) {
      this.delivery = delivery;
      this.markCompleted = markCompleted;
      partition = new TopicPartition(delivery.record.topic(), delivery.record.partition());
      partitionState = partitionStates.computeIfAbsent(partition, unused -> new PartitionState());
      ByteBuffer key = KeyBytes.takeBytes(delivery.record);
      orderingKey = new OrderingKey(partition, key == null ? this : key);
    }
  }

  private final int maxInFlightCount;
  private final Function<Delivery<K, V>, DeliveryTask> createTask;
  private final LongSupplier monotonicClock;

  /** For each key with an incomplete delivery, the later ones. */
  private final Map<OrderingKey, Queue<Entry>> successors = new HashMap<>();

  private final Map<TopicPartition, PartitionState> partitionStates = new HashMap<>();
  private final Queue<Entry> ready = new PriorityQueue<>(comparingLong(entry -> entry.sequence));

  /** No new delivery starts before these, which keeps the order of a synchronous executor. */
  private final Queue<Entry> retries = new ArrayDeque<>();

  private final Queue<Entry> released =
      new PriorityQueue<>((first, second) -> Long.signum(first.retryNanos - second.retryNanos));

  private final Map<Entry, DeliveryTask> tasks = new HashMap<>();

  /** The tasks' threads add to it. */
  private final BlockingQueue<Entry> ended = new LinkedBlockingQueue<>();

  private final List<Entry> unstored = new ArrayList<>();
  private int inFlightCount;
  private long nextSequence;

  DeliveryQueue(
      int maxInFlightCount,
      Function<Delivery<K, V>, DeliveryTask> createTask,
      LongSupplier monotonicClock) {
    this.maxInFlightCount = maxInFlightCount;
    this.createTask = createTask;
    this.monotonicClock = monotonicClock;
  }

  void addDelivery(Delivery<K, V> delivery, Runnable markCompleted) {
    Entry entry = new Entry(delivery, markCompleted);
    entry.partitionState.backlog.add(entry);
    admitBacklog(entry.partitionState);
  }

  /** Returns false if no delivery may start now. */
  boolean startDelivery() {
    Entry entry = pollDueEntry(retries);
    if (entry == null && retries.isEmpty()) {
      entry = pollDueEntry(released);
      if (entry == null && inFlightCount < maxInFlightCount) {
        entry = pollReadyEntry();
      }
    }
    if (entry != null) {
      startTask(entry);
    }
    return entry != null;
  }

  /** Throws the failure of a task, whose delivery is retried. */
  void collectResults() {
    for (Entry entry = ended.poll(); entry != null; entry = ended.poll()) {
      applyResult(entry);
    }
  }

  boolean isEmpty() {
    return successors.isEmpty() && unstored.isEmpty();
  }

  boolean hasTasks() {
    return !tasks.isEmpty();
  }

  /** Returns whether storing the completions later would delay other records. */
  boolean hasManyUnstored() {
    return unstored.size() > maxInFlightCount / 4;
  }

  /** Notes that a write with every current completion has started. */
  void markCompletionsWritten() {
    unstored.forEach(entry -> entry.isWritten = true);
  }

  /** Ends the deliveries of a write that has succeeded, and returns their number. */
  int removeStored() {
    int earlierCount = unstored.size();
    removeEntries(unstored, entry -> entry.isWritten);
    return earlierCount - unstored.size();
  }

  /** Returns those of {@code partitions} from which no further records should be fetched. */
  Set<TopicPartition> selectFullPartitions(Set<TopicPartition> partitions) {
    if (ready.size() >= MAX_WAITING_COUNT) {
      return partitions;
    }
    Set<TopicPartition> full = new HashSet<>();
    partitionStates.forEach(
        (partition, state) -> {
          if (state.isFull() && partitions.contains(partition)) {
            full.add(partition);
          }
        });
    return full;
  }

  /** The deliveries of tasks that have not started are retried. */
  void withdrawTasks() {
    tasks.values().forEach(DeliveryTask::withdrawTask);
  }

  /**
   * Waits until no delivery of {@code partitions} runs or may hold a claim. It starts no other
   * delivery.
   *
   * @return false once {@code deadlineNanos} has passed
   * @throws InterruptException after which another call continues
   */
  boolean drainPartitions(Collection<TopicPartition> partitions, long deadlineNanos) {
    Predicate<Entry> isDrained = entry -> partitions.contains(entry.partition);
    Predicate<Entry> needsRetry = isDrained.and(entry -> entry.delivery.mayHoldClaim());
    tasks.forEach(
        (entry, task) -> {
          if (isDrained.test(entry)) {
            task.withdrawTask();
          }
        });
    while (tasks.keySet().stream().anyMatch(isDrained) || retries.stream().anyMatch(needsRetry)) {
      if (monotonicClock.getAsLong() - deadlineNanos >= 0) {
        return false;
      }
      Entry entry;
      try {
        entry = ended.poll(RETRY_BACKOFF.toNanos(), TimeUnit.NANOSECONDS);
      } catch (InterruptedException interrupt) {
        throw new InterruptException(interrupt);
      }
      if (entry == null) {
        List<Entry> due = retries.stream().filter(needsRetry).toList();
        retries.removeIf(needsRetry);
        due.forEach(this::startTask);
        continue;
      }
      try {
        applyResult(entry);
      } catch (RuntimeException failure) {
        LoggerFactory.getLogger(AtMostOnceConsumer.class)
            .warn("A record of {} failed during a rebalance or close", entry.partition, failure);
      }
    }
    return true;
  }

  /** Forgets every delivery of {@code partitions}. A running one continues untracked. */
  void removePartitions(Collection<TopicPartition> partitions) {
    for (Collection<Entry> entries : List.of(ready, retries, released, tasks.keySet(), unstored)) {
      removeEntries(entries, entry -> partitions.contains(entry.partition));
    }
    successors.keySet().removeIf(key -> partitions.contains(key.partition()));
    partitions.forEach(partitionStates::remove);
  }

  private void admitBacklog(PartitionState state) {
    while (!state.backlog.isEmpty()
        && state.window.tryAddRecord(state.backlog.element().delivery.record.offset())) {
      Entry entry = state.backlog.remove();
      if (entry.delivery.isCompleted()) {
        markCompleted(entry);
        continue;
      }
      Queue<Entry> waiting = successors.putIfAbsent(entry.orderingKey, new ArrayDeque<>(1));
      if (waiting == null) {
        ready.add(entry);
      } else {
        waiting.add(entry);
        state.successorCount++;
      }
    }
  }

  private void markCompleted(Entry entry) {
    entry.markCompleted.run();
    entry.partitionState.window.removeRecord(entry.delivery.record.offset());
    unstored.add(entry);
  }

  private @Nullable Entry pollReadyEntry() {
    Entry entry = ready.poll();
    while (entry != null && entry.partitionState.blocker != null) {
      entry.partitionState.blocked.add(entry);
      entry = ready.poll();
    }
    return entry;
  }

  private void removeEntries(Collection<Entry> entries, Predicate<Entry> isRemoved) {
    inFlightCount -=
        (int) entries.stream().filter(isRemoved.and(entry -> entry.isInFlight)).count();
    entries.removeIf(isRemoved);
  }

  private @Nullable Entry pollDueEntry(Queue<Entry> entries) {
    Entry first = entries.peek();
    return first != null && monotonicClock.getAsLong() - first.retryNanos >= 0
        ? entries.poll()
        : null;
  }

  @SuppressWarnings("FutureReturnValueIgnored") // applyResult reads the task's own future.
  private void startTask(Entry entry) {
    if (!entry.isInFlight) {
      entry.isInFlight = true;
      inFlightCount++;
    }
    DeliveryTask task = createTask.apply(entry.delivery);
    tasks.put(entry, task);
    task.future.whenComplete((result, failure) -> ended.add(entry));
    task.submitTask();
  }

  private void applyResult(Entry entry) {
    DeliveryTask task = tasks.remove(entry);
    if (task == null) {
      return;
    }
    Result result;
    try {
      result = task.future.join();
    } catch (RuntimeException failure) {
      scheduleRetry(retries, entry, RETRY_BACKOFF.toNanos());
      throw Delivery.unwrapFailure(failure) instanceof RuntimeException cause ? cause : failure;
    }
    switch (result) {
      case NEXT_STEP, RETRY -> scheduleRetry(retries, entry, RETRY_BACKOFF.toNanos());
      case RELEASED -> {
        if (task.isSynchronous()) {
          entry.partitionState.blocker = entry;
        }
        long backoffNanos = entry.releaseBackoffNanos;
        entry.releaseBackoffNanos = Math.min(2 * backoffNanos, MAX_RELEASE_BACKOFF.toNanos());
        scheduleRetry(
            released, entry, ThreadLocalRandom.current().nextLong(backoffNanos / 2, backoffNanos));
      }
      case COMPLETED -> completeEntry(entry);
    }
  }

  private void completeEntry(Entry entry) {
    markCompleted(entry);
    PartitionState state = entry.partitionState;
    if (entry.equals(state.blocker)) {
      state.blocker = null;
      ready.addAll(state.blocked);
      state.blocked.clear();
    }
    Entry successor = requireNonNull(successors.get(entry.orderingKey)).poll();
    if (successor == null) {
      successors.remove(entry.orderingKey);
    } else {
      ready.add(successor);
      state.successorCount--;
    }
    admitBacklog(state);
  }

  private void scheduleRetry(Queue<Entry> entries, Entry entry, long backoffNanos) {
    entry.retryNanos = monotonicClock.getAsLong() + backoffNanos;
    entries.add(entry);
  }
}
