package io.verdict.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Throwables;
import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import com.google.common.collect.Streams;
import com.google.common.primitives.Ints;
import io.verdict.client.Committed;
import io.verdict.client.KeyStatus;
import io.verdict.client.VerdictException;
import io.verdict.protocol.ErrorCode;
import io.verdict.protocol.transaction.KeyState;
import io.verdict.protocol.transaction.TransactionHandle;
import io.verdict.server.backup.archive.GroupCopy;
import io.verdict.server.backup.archive.Promotion;
import io.verdict.server.runtime.Futures;
import io.verdict.testkit.history.CheckResult;
import io.verdict.testkit.history.Event;
import io.verdict.testkit.history.Event.Delivery;
import io.verdict.testkit.history.HistoryChecker;
import io.verdict.testkit.history.MemoryHistory;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Backs up the cluster of a seed under its faults, with a failing archiver and store, and starts
 * clusters from random restore points. {@code -Dbackup.seed} and {@code -Dbackup.seeds} select
 * other seeds.
 */
@Execution(ExecutionMode.CONCURRENT)
class BackupCutTest {
  private static final int RESTORE_COUNT = 3;
  private static final int RESTORED_READER = 1_000_000;
  private static final Duration READ_TIMEOUT = Duration.ofSeconds(40);

  private final MemoryArchiveStore store = new MemoryArchiveStore();
  private RunContext context;
  private ClusterSimulation original;

  static LongStream listSeeds() {
    long firstSeed = Long.getLong("backup.seed", 1);
    return LongStream.range(firstSeed, firstSeed + Long.getLong("backup.seeds", 3));
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("listSeeds")
  void restoresAConsistentPrefixOfTheHistory(long seed) {
    startCluster(seed);
    List<SimulatedArchiver.Point> points = backUpUnderFaults(/* retention= */ null);

    for (int count = 0; count < RESTORE_COUNT; count++) {
      SimulatedArchiver.Point point = context.drawElement(points);
      context.writeTrace("restoring %s", point);
      checkCluster(
          RestoredBackup.startCopy(context, original.cluster.plan, store, point.manifest()),
          point.earliestNanos());
    }
  }

  /** The standby's nodes lose power at random, and the archiver starts a new chain every 15 s. */
  @ParameterizedTest(name = "seed {0}")
  @MethodSource("listSeeds")
  void promotesAStandbyWithTheWholeHistory(long seed) {
    startCluster(-seed);
    SimulatedStandby standby = new SimulatedStandby(context, original.cluster, store, "standby");
    context.scheduleRepeating(
        Duration.ofSeconds(2),
        () -> {
          if (context.drawEvent(0.5)) {
            standby.crashNode(context.drawElement(original.cluster.nodes));
          }
          standby.startNodes();
        });
    backUpUnderFaults(Duration.ofSeconds(15));
    boolean isPlanned = context.random.nextBoolean();

    Promotion promotion = standby.promoteStandby(isPlanned);

    assertThat(promotion.isLossless()).isEqualTo(isPlanned);
    Set<Resolution> resolutions =
        checkCluster(standby.startCluster(), isPlanned ? context.getNowNanos() : 0);
    assertThat(isPlanned && resolutions.contains(Resolution.LOST)).isFalse();
  }

  private void startCluster(long seed) {
    context = new RunContext(seed, Boolean.getBoolean("backup.trace") ? System.out::println : null);
    original = new ClusterSimulation(context, ClusterPlan.drawPlan(context));
  }

  /** Returns the kinds of answer that the handles get. */
  private Set<Resolution> checkCluster(Scenario restored, long earliestCutNanos) {
    List<Delivery> deliveries = readCheckouts(restored);
    checkHistory(earliestCutNanos, deliveries);
    Set<Resolution> resolutions = checkOutcomes(restored, deliveries);
    checkCompactedTopic(restored);
    restored.commitTransaction(restored.openProducer());
    return resolutions;
  }

  /** Returns the restore points that have the topics. */
  private List<SimulatedArchiver.Point> backUpUnderFaults(@Nullable Duration retention) {
    SimulatedArchiver archiver =
        new SimulatedArchiver(context, original.cluster, store, "archiver");
    store.failsBeforeWrite = name -> context.drawEvent(0.01);
    store.failsAfterWrite = name -> context.drawEvent(0.01);
    Runnable restartArchiver =
        () ->
            context.handleCompletion(
                archiver.startRun(context.drawDuration(100, 1_000), retention),
                (unused, failure) -> {
                  if (!String.valueOf(failure).contains("is now fenced")) {
                    throw new AssertionError("The archiver has stopped: " + failure, failure);
                  }
                });
    restartArchiver.run();
    context.scheduleRepeating(
        Duration.ofSeconds(3),
        () -> {
          if (context.drawEvent(0.15)) {
            restartArchiver.run();
          } else if (context.drawEvent(0.1)) {
            archiver.getProcess().pauseFor(context.drawDuration(10, 15_000));
          }
        });

    original.runFaults(/* tracesMessages= */ false);
    original.checkRecovery();
    int pointCount = archiver.points.size();
    context.waitUntil(
        "the archiver catches up",
        Duration.ofSeconds(60),
        () -> archiver.points.size() > pointCount);
    List<SimulatedArchiver.Point> points = List.copyOf(archiver.points);
    original.auditAnswers();
    original.checkHistory();
    store.failsBeforeWrite = name -> false;
    store.failsAfterWrite = name -> false;

    int[] groupIds =
        Topics.PERMANENT.stream()
            .flatMapToInt(
                topic -> Arrays.stream(original.cluster.getMetadata().getTopic(topic).groupIds()))
            .toArray();
    return points.stream()
        .filter(
            point ->
                point.manifest().groups().stream()
                    .map(GroupCopy::groupId)
                    .toList()
                    .containsAll(Ints.asList(groupIds)))
        .toList();
  }

  private static List<Delivery> readCheckouts(Scenario restored) {
    List<Delivery> deliveries = new ArrayList<>();
    SimulatedReader reader =
        new SimulatedReader(
            restored.context,
            restored.cluster,
            Topics.PERMANENT,
            /* readsFollowers= */ true,
            (topic, partition, record) ->
                deliveries.add(
                    Topics.parseDelivery(
                        restored.context,
                        RESTORED_READER,
                        topic,
                        partition,
                        record.offset(),
                        record.value())));
    restored.waitUntil(READ_TIMEOUT, reader::hasReachedEnd);
    return List.copyOf(deliveries);
  }

  /**
   * Adds the restored cluster's reader to the original history, without the checkouts that it may
   * have lost. It must have those that were answered before the cut was requested, or before the
   * commit call of a transaction that it has.
   */
  private void checkHistory(long earliestCutNanos, List<Delivery> deliveries) {
    List<Event> events = context.history.getEvents();
    Set<List<Long>> keptAttempts = listAttempts(deliveries);
    Set<Long> batchIds =
        events.stream()
            .filter(
                event -> event instanceof Event.Begin begin && begin.api() == Event.Api.KAFKA_BATCH)
            .map(Event::checkoutId)
            .collect(Collectors.toSet());
    long boundNanos =
        events.stream()
            .filter(
                event ->
                    event instanceof Event.CommitCall
                        && keptAttempts.contains(getAttempt(event))
                        && !batchIds.contains(event.checkoutId()))
            .mapToLong(Event::timeNanos)
            .reduce(earliestCutNanos, Math::max);
    Set<Long> keptIds =
        Stream.concat(
                deliveries.stream(),
                events.stream()
                    .filter(
                        event ->
                            event.timeNanos() < boundNanos
                                && (event instanceof Delivery
                                    || (event instanceof Event.Answer answer
                                        && answer.result().isCheckoutCommitted()))))
            .map(Event::checkoutId)
            .collect(Collectors.toSet());
    if (keptIds.isEmpty()) {
      return;
    }

    MemoryHistory history = new MemoryHistory();
    events.stream()
        .filter(
            event ->
                event.checkoutId() == Event.NO_CHECKOUT || keptIds.contains(event.checkoutId()))
        .forEach(history);
    history.accept(
        new Event.Subscription(
            deliveries.isEmpty() ? 0 : deliveries.get(0).timeNanos(), RESTORED_READER));
    deliveries.forEach(history);
    CheckResult result = HistoryChecker.checkHistory(history);
    assertThat(result.isPassed()).as(result.formatText()).isTrue();
  }

  private Set<Resolution> checkOutcomes(Scenario restored, List<Delivery> deliveries) {
    Set<List<Long>> keptAttempts = listAttempts(deliveries);
    Set<List<Long>> committedAttempts =
        listAttempts(
            context.history.getEvents().stream().filter(Delivery.class::isInstance).toList());
    OutcomeClients clients = new OutcomeClients(restored);
    Map<List<Long>, TransactionHandle> handles = new LinkedHashMap<>();
    for (Checkout checkout : original.workload.getCheckouts()) {
      for (int index = 0; index < checkout.attempts.size(); index++) {
        CheckoutAttempt attempt = checkout.attempts.get(index);
        // The handle of a one-call commit can be another attempt's.
        if (attempt.getHandle() instanceof TransactionHandle handle && !attempt.api.isOneCall()) {
          handles.put(List.of(checkout.id, (long) index), handle);
        }
      }
    }
    Map<List<Long>, Resolution> resolutions = resolveHandles(restored, handles);
    resolutions.forEach(
        (attempt, outcome) ->
            assertThat(outcome)
                .as("attempt %s", attempt)
                .isIn(
                    keptAttempts.contains(attempt)
                        ? Set.of(Resolution.COMMITTED)
                        : committedAttempts.contains(attempt)
                            ? Set.of(Resolution.LOST)
                            : Set.of(Resolution.ABORTED, Resolution.LOST)));

    if (original.cluster.plan.components().coordinator().hasPermanentKeys()) {
      Set<Long> keptIds = deliveries.stream().map(Event::checkoutId).collect(Collectors.toSet());
      for (List<Checkout> batch :
          Iterables.partition(
              Iterables.filter(original.workload.getCheckouts(), checkout -> checkout.isKeyed),
              20)) {
        List<CompletableFuture<KeyStatus>> lookups =
            batch.stream()
                .map(checkout -> clients.admin.lookupKeyAsync(checkout.getKey()))
                .toList();
        Streams.forEachPair(
            batch.stream(),
            clients.waitFor(Futures.collectResults(lookups)).stream(),
            (checkout, status) ->
                assertThat(status.state() == KeyState.COMMITTED)
                    .as(checkout.getKey())
                    .isEqualTo(keptIds.contains(checkout.id)));
      }
    }
    return Set.copyOf(resolutions.values());
  }

  private void checkCompactedTopic(Scenario restored) {
    Map<TransactionHandle, List<ProducerRecord<byte[], byte[]>>> transactions =
        original.compaction.recordsByHandle;
    Map<ByteBuffer, ByteBuffer> expectedValues = new HashMap<>();
    resolveHandles(restored, Maps.toMap(transactions.keySet(), handle -> handle))
        .forEach(
            (handle, outcome) -> {
              if (outcome == Resolution.COMMITTED) {
                transactions
                    .get(handle)
                    .forEach(
                        record ->
                            expectedValues.compute(
                                ByteBuffer.wrap(record.key()),
                                (key, previous) ->
                                    record.value() == null
                                        ? null
                                        : ByteBuffer.wrap(record.value())));
              }
            });

    Map<ByteBuffer, ByteBuffer> values = new HashMap<>();
    SimulatedReader reader =
        new SimulatedReader(
            restored.context,
            restored.cluster,
            List.of(Topics.COMPACTED),
            /* readsFollowers= */ false,
            (topic, partition, record) ->
                values.compute(record.key(), (key, previous) -> record.value()));
    restored.waitUntil(READ_TIMEOUT, reader::hasReachedEnd);
    assertThat(values).as("the compacted topic").isEqualTo(expectedValues);
  }

  private enum Resolution {
    COMMITTED,
    ABORTED,
    LOST
  }

  private static <K> Map<K, Resolution> resolveHandles(
      Scenario restored, Map<K, TransactionHandle> handles) {
    OutcomeClients clients = new OutcomeClients(restored);
    Map<K, Resolution> resolutions = new LinkedHashMap<>();
    for (List<K> batch : Iterables.partition(handles.keySet(), 20)) {
      List<CompletableFuture<Resolution>> calls =
          batch.stream()
              .map(
                  key ->
                      clients
                          .admin
                          .resolveOutcomeAsync(handles.get(key))
                          .handle(
                              (outcome, failure) -> {
                                if (failure != null) {
                                  assertThat(
                                          ((VerdictException) Throwables.getRootCause(failure))
                                              .getErrorCode())
                                      .isEqualTo(ErrorCode.OUTCOME_LOST);
                                  return Resolution.LOST;
                                }
                                return outcome instanceof Committed
                                    ? Resolution.COMMITTED
                                    : Resolution.ABORTED;
                              }))
              .toList();
      Streams.forEachPair(
          batch.stream(),
          clients.waitFor(Futures.collectResults(calls)).stream(),
          resolutions::put);
    }
    return resolutions;
  }

  private static Set<List<Long>> listAttempts(List<? extends Event> events) {
    return events.stream().map(BackupCutTest::getAttempt).collect(Collectors.toSet());
  }

  private static List<Long> getAttempt(Event event) {
    return List.of(event.checkoutId(), (long) event.attempt());
  }
}
