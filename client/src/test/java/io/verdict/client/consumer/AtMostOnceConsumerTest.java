package io.verdict.client.consumer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.verdict.client.MockVerdictProducer;
import io.verdict.client.OutcomeProducer;
import io.verdict.client.TopicDescription;
import io.verdict.client.Unknown;
import io.verdict.protocol.ErrorCode;
import io.verdict.protocol.metadata.TimestampedIds;
import io.verdict.protocol.transaction.AbortReason;
import io.verdict.protocol.transaction.Limits;
import java.io.EOFException;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.net.http.HttpTimeoutException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.Executor;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.MockConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.consumer.OffsetAndTimestamp;
import org.apache.kafka.common.PartitionInfo;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.InterruptException;
import org.apache.kafka.common.errors.RecordDeserializationException;
import org.apache.kafka.common.errors.RecordDeserializationException.DeserializationExceptionOrigin;
import org.apache.kafka.common.header.internals.RecordHeaders;
import org.apache.kafka.common.record.TimestampType;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class AtMostOnceConsumerTest {
  private static final TopicPartition PARTITION = new TopicPartition("orders", 0);
  private static final TopicPartition OTHER_PARTITION = new TopicPartition("orders", 1);

  private final MockVerdictProducer<String, String> cluster = new MockVerdictProducer<>();
  private final MockConsumer<String, String> rangeStore = new MockConsumer<>("earliest");
  private final List<String> calls = new ArrayList<>();
  private final List<String> failingCalls = new ArrayList<>();
  private MockConsumer<String, String> source;
  private OutcomeProducer<?, ?> producer = cluster;
  private Optional<UUID> topicId = Optional.of(createId(0));
  private UUID clusterId = createId(0);
  private final RecordHeaders headers = new RecordHeaders();
  private int leaderEpoch = 1;
  private int partitionEpoch = 1;
  private long timestamp = 1;
  private long otherFirstTimestamp = Long.MAX_VALUE;
  private Executor executor = Runnable::run;
  private Runnable afterCall = () -> {};

  @BeforeEach
  void assignRangeStore() {
    rangeStore.assign(List.of(PARTITION, OTHER_PARTITION));
  }

  @Test
  void processesOnceAfterAClaimInDoubt() {
    cluster.dropNextCommitResponse();
    cluster.dropNextCommitRequest(Unknown.Reason.TIMED_OUT);
    cluster.failNextResolve(ErrorCode.NO_QUORUM);

    finishPoll(openConsumer(0, "a", "b"));

    assertThat(calls).containsExactly("process a", "process b");
  }

  /** The cluster was founded at 100 s, and the topic was created at 200 s. */
  @ParameterizedTest
  @CsvSource({
    "99999, 200000, true",
    "190000, 200000, true",
    "200000, 99999, true",
    "199000, 200000, false"
  })
  void stopsANewGroupIfAnyPartitionIsOlderThanItsTopic(
      long firstTimestamp, long otherTimestamp, boolean isStopped) {
    foundCluster(100_000, 200_000);
    timestamp = firstTimestamp;
    otherFirstTimestamp = otherTimestamp;
    AtMostOnceConsumer<String, String> consumer = openConsumer(0, "a");

    if (isStopped) {
      for (int attempt = 0; attempt < 2; attempt++) {
        assertThatThrownBy(() -> finishPoll(consumer))
            .isInstanceOf(CutoverRequiredException.class)
            .hasMessageContaining("verdict cutover");
      }
    } else {
      finishPoll(consumer);
    }

    assertThat(calls).hasSize(isStopped ? 0 : 1);
  }

  @Test
  void stopsANewGroupDespiteATranslatedOffset() {
    foundCluster(100_000, 100_000);
    AtMostOnceConsumer<String, String> consumer = openConsumer(1, "b");
    source.commitSync(Map.of(PARTITION, new OffsetAndMetadata(1)));

    assertThatThrownBy(() -> finishPoll(consumer)).isInstanceOf(CutoverRequiredException.class);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void stopsANewGroupInAnUpgradedCluster(boolean hasCreationTime) {
    clusterId = new UUID(1, 1);
    topicId = Optional.of(hasCreationTime ? createId(200_000) : new UUID(0, 1));

    assertThatThrownBy(() -> finishPoll(openConsumer(0, "a")))
        .isInstanceOf(CutoverRequiredException.class);
  }

  @Test
  void requiresNoCutoverInAnUpgradedClusterForRecordsAfterTheConsumersStart() {
    clusterId = new UUID(1, 1);
    topicId = Optional.of(new UUID(0, 1));
    timestamp = Instant.now().plusSeconds(600).toEpochMilli();

    finishPoll(openConsumer(0, "a"));

    assertThat(calls).containsExactly("process a");
  }

  @Test
  void requiresNoCutoverInAnUpgradedClusterOfAGroupWithARangeInAnotherPartition() {
    clusterId = new UUID(1, 1);
    topicId = Optional.of(new UUID(0, 1));
    rangeStore.commitSync(Map.of(OTHER_PARTITION, new OffsetAndMetadata(3, "0")));

    finishPoll(openConsumer(0, "a"));

    assertThat(calls).containsExactly("process a");
  }

  @ParameterizedTest
  @CsvSource({"0, 'a,b,c'", "2, 'a,c'"})
  void stopsAtAMirroredRecordThatIsNewerThanItsTopic(long cutoverOffset, String expectedKeys) {
    finishPoll(openConsumer(0, "a"));
    headers.add(CutoverCheck.MIRRORED_HEADER, null);
    AtMostOnceConsumer<String, String> consumer = openConsumer(1, "b", "c");
    for (int attempt = 0; attempt < 2; attempt++) {
      assertThatThrownBy(() -> finishPoll(consumer)).isInstanceOf(CutoverRequiredException.class);
    }

    declareCutover(cutoverOffset);
    finishPoll(openConsumer(0, "a", "b"));
    finishPoll(openConsumer(2, "c"));

    assertThat(calls)
        .isEqualTo(Stream.of(expectedKeys.split(",")).map(key -> "process " + key).toList());
  }

  @Test
  void requiresNoCutoverOfAnExistingGroup() {
    foundCluster(100_000, 100_000);
    timestamp = 200_000;
    finishPoll(openConsumer(0, "a"));
    timestamp = 1;

    finishPoll(openConsumer(1, "b"));

    assertThat(calls).containsExactly("process a", "process b");
  }

  @Test
  void processesEveryRecordAfterACutoverAtZero() {
    foundCluster(100_000, 100_000);
    declareCutover(0);

    finishPoll(openConsumer(0, "a"));

    assertThat(calls).containsExactly("process a");
  }

  @Test
  void replaysNoRecordBeforeTheCutoverEvenAfterASkip() {
    foundCluster(100_000, 100_000);
    declareCutover(1);
    declareCutover(2); // A correction.

    finishPoll(openConsumer(0, "a", "b", "c"));
    finishPoll(openConsumer(4, "e"));
    finishPoll(openConsumer(0, "a", "b"));

    assertThat(calls).containsExactly("process c", "process e");
  }

  @Test
  void keepsTheCutoverOfAPartitionWithProgress() {
    foundCluster(100_000, 100_000);
    declareCutover(1);
    finishPoll(openConsumer(1, "b"));

    assertThat(declareCutover(3)).containsOnlyKeys(1);
    finishPoll(openConsumer(2, "c"));

    assertThat(calls).containsExactly("process b", "process c");
  }

  @Test
  void doesNotProcessAfterADuplicateClaimInDoubt() {
    claimKey("a");
    cluster.dropNextCommitResponse();

    finishPoll(openConsumer(0, "a"));

    assertThat(calls).containsExactly("ALREADY_CLAIMED a");
  }

  @Test
  void reportsEachCause() {
    cluster.abortNextCommit(AbortReason.KEY_CLOSED);
    cluster.dropNextCommitRequest(Unknown.Reason.EXPIRED);
    failingCalls.add("process c");

    finishPoll(openConsumer(0, "a", "b", "c", "", "d", "d"));

    assertThat(calls)
        .containsExactly(
            "KEY_CLOSED a",
            "CLAIM_UNVERIFIABLE b",
            "process c",
            "PROCESSING_FAILED c",
            "INVALID_KEY ",
            "process d",
            "ALREADY_CLAIMED d");
  }

  @Test
  void commitsNoOffsetUntilTheReconciliationSucceeds() {
    claimKey("a");
    failingCalls.add("ALREADY_CLAIMED a");
    AtMostOnceConsumer<String, String> consumer = openConsumer(0, "a", "b");

    assertThatThrownBy(() -> finishPoll(consumer)).hasMessageContaining("offset 0 of orders-0");
    assertThat(source.committed(Set.of(PARTITION))).isEmpty();
    finishPoll(consumer);

    assertThat(calls).containsExactly("ALREADY_CLAIMED a", "process b", "ALREADY_CLAIMED a");
    assertThat(source.committed(Set.of(PARTITION)).get(PARTITION).offset()).isEqualTo(2);
  }

  @Test
  void replaysCompletedRecordsWithoutCalls() {
    finishPoll(openConsumer(0, "a", "b"));
    finishPoll(openConsumer(2, "c"));
    finishPoll(openConsumer(0, "a"));
    finishPoll(openConsumer(0, "a", "b", "c", "d"));

    assertThat(calls).containsExactly("process a", "process b", "process c", "process d");
  }

  @Test
  void reconcilesAClaimedRecordThatAnOffsetResetSkipped() {
    finishPoll(openConsumer(0, "a"));
    claimKey("b");
    finishPoll(openConsumer(2, "c"));
    finishPoll(openConsumer(1, "b", "c"));

    assertThat(calls).containsExactly("process a", "process c", "ALREADY_CLAIMED b");
  }

  @Test
  void doesNotProcessAReconciledRecordInAReplay() {
    finishPoll(openConsumer(0, ""));
    finishPoll(openConsumer(0, "now valid"));

    assertThat(calls).containsExactly("INVALID_KEY ");
  }

  @Test
  void doesNotProcessACompletedRecordWhoseClaimHasExpired() {
    timestamp = Instant.now().plusSeconds(600).toEpochMilli();
    finishPoll(openConsumer(0, "a"));
    forgetEarlierKeys();
    finishPoll(openConsumer(0, "a"));

    assertThat(calls).containsExactly("process a");
  }

  @Test
  void doesNotDateAClaimByATimestampThatIsHoursAhead() {
    timestamp = Instant.now().plus(Duration.ofHours(8)).toEpochMilli();
    forgetEarlierKeys();
    finishPoll(openConsumer(0, "a"));

    assertThat(calls).containsExactly("CLAIM_UNVERIFIABLE a");
  }

  @Test
  void doesNotProcessAgainAfterARestoreIfTheTimestampWasAhead() {
    timestamp = Instant.now().plusSeconds(600).toEpochMilli();
    finishPoll(openConsumer(0, "a"));
    forgetEarlierKeys();
    rangeStore.commitSync(Map.of(PARTITION, new OffsetAndMetadata(0)));
    partitionEpoch += Limits.SKIPPED_EPOCH_COUNT;
    finishPoll(openConsumer(0, "a"));
    leaderEpoch = partitionEpoch;
    finishPoll(openConsumer(1, "b"));

    assertThat(calls).containsExactly("process a", "CLAIM_UNVERIFIABLE a", "process b");
  }

  @Test
  void detectsARestoreBetweenTwoAttemptsOfAClaim() {
    timestamp = Instant.now().plusSeconds(600).toEpochMilli();
    forgetEarlierKeys().abortNextCommit(AbortReason.TIMED_OUT);
    AtMostOnceConsumer<String, String> consumer = openConsumer(0, "a");
    assertThat(consumer.processRecords(Duration.ZERO)).isZero();
    partitionEpoch += Limits.SKIPPED_EPOCH_COUNT;

    finishPoll(consumer);

    assertThat(calls).containsExactly("CLAIM_UNVERIFIABLE a");
  }

  @ParameterizedTest
  @CsvSource({"1, 1, 1", "0, 2, 1", "0, 1, 2"})
  void handlesOtherRecordsAtCompletedOffsets(long newTopicId, int newEpoch, long newTimestamp) {
    finishPoll(openConsumer(0, "a", "b", "c"));
    calls.clear();
    topicId = Optional.of(createId(newTopicId));
    leaderEpoch = newEpoch;
    timestamp = newTimestamp;
    claimKey("e");

    finishPoll(openConsumer(0, "d"));
    finishPoll(openConsumer(1, "e", "f"));

    assertThat(calls).containsExactly("process d", "ALREADY_CLAIMED e", "process f");
  }

  @Test
  void commitsNothingForATopicThatWasDeletedDuringAPoll() {
    afterCall = () -> topicId = Optional.empty();

    finishPoll(openConsumer(0, "a"));

    assertThat(source.committed(Set.of(PARTITION))).isEmpty();
    assertThat(rangeStore.committed(Set.of(PARTITION))).isEmpty();
  }

  @Test
  void readsARecreatedTopicFromItsBeginning() {
    AtMostOnceConsumer<String, String> consumer = openConsumer(0, "a");
    finishPoll(consumer);
    topicId = Optional.of(createId(1));
    addRecords(1, "c");
    assertThat(consumer.processRecords(Duration.ZERO)).isZero();

    addRecords(0, "b", "c");
    finishPoll(consumer);

    assertThat(calls).containsExactly("process a", "process b", "process c");
  }

  @Test
  void rewindsARecreatedTopicThatEndsAtTheFormerPosition() {
    AtMostOnceConsumer<String, String> consumer = openConsumer(0, "a");
    finishPoll(consumer);
    topicId = Optional.of(createId(1));

    assertThat(consumer.processRecords(Duration.ZERO)).isZero();

    assertThat(source.position(PARTITION)).isZero();
    addRecords(0, "b");
    finishPoll(consumer);
    assertThat(calls).containsExactly("process a", "process b");
  }

  @Test
  void keepsTheRangeOfASuccessorWhenAPausedConsumerResumes() {
    afterCall =
        () -> {
          afterCall = () -> {};
          finishPoll(openConsumer(0, "a", "b", "c"));
        };
    finishPoll(openConsumer(0, "a"));
    calls.clear();

    finishPoll(openConsumer(0, "a", "b", "c"));

    assertThat(calls).isEmpty();
  }

  @Test
  void repairsAnOverwrittenRangeFromTheGroupsOffset() {
    finishPoll(openConsumer(0, "a"));
    Map<TopicPartition, OffsetAndMetadata> staleRange = rangeStore.committed(Set.of(PARTITION));
    finishPoll(openConsumer(1, "b"));
    Map<TopicPartition, OffsetAndMetadata> groupOffset = source.committed(Set.of(PARTITION));
    rangeStore.commitSync(staleRange);
    AtMostOnceConsumer<String, String> successor = openConsumer(2, "c");
    source.commitSync(groupOffset);
    finishPoll(successor);
    calls.clear();

    finishPoll(openConsumer(0, "a", "b", "c"));

    assertThat(calls).isEmpty();
  }

  @Test
  void reconcilesARecordThatCannotBeDeserialized() {
    AtMostOnceConsumer<String, String> consumer = openConsumer(0);
    failDeserialization(new IOException("Malformed"));

    finishPoll(consumer);

    assertThat(source.position(PARTITION)).isEqualTo(1);
    finishPoll(openConsumer(0, "readable in the replay"));
    assertThat(calls).containsExactly("INVALID_KEY null");
  }

  static List<Exception> listNetworkErrors() {
    return List.of(
        new HttpTimeoutException("Injected"),
        setOrigin(new EOFException(), "java.net.http", "Receiver"),
        setOrigin(new IOException(), "java.base", "sun.net.www.http.ChunkedInputStream"));
  }

  private static Exception setOrigin(Exception failure, String moduleName, String className) {
    failure.setStackTrace(
        new StackTraceElement[] {
          new StackTraceElement(null, moduleName, null, className, "read", null, 1)
        });
    return failure;
  }

  @Test
  void reconcilesARecordWithAnInvalidSchemaUri() {
    AtMostOnceConsumer<String, String> consumer = openConsumer(0);
    failDeserialization(setOrigin(new IllegalArgumentException(), "java.net.http", "Builder"));

    finishPoll(consumer);

    assertThat(calls).containsExactly("INVALID_KEY null");
  }

  @ParameterizedTest
  @MethodSource("listNetworkErrors")
  void retriesADeserializersNetworkError(Exception failure) {
    AtMostOnceConsumer<String, String> consumer = openConsumer(0, "a");
    failDeserialization(failure);

    assertThatThrownBy(() -> finishPoll(consumer))
        .isInstanceOf(RecordDeserializationException.class);
    finishPoll(consumer);

    assertThat(calls).containsExactly("process a");
  }

  @Test
  void keepsAnOffsetThatWasCopiedFromAnotherCluster() {
    finishPoll(openConsumer(0, "a"));
    Map<TopicPartition, OffsetAndMetadata> copied = source.committed(Set.of(PARTITION));
    clusterId = createId(1);
    topicId = Optional.of(createId(1));
    AtMostOnceConsumer<String, String> consumer = openConsumer(1, "b");
    source.commitSync(copied);

    finishPoll(consumer);

    assertThat(calls).containsExactly("process a", "process b");
  }

  @Test
  @Timeout(value = 20, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void withdrawsTheCallsThatHaveNotStartedAtAnInterrupt() {
    List<Runnable> queuedTasks = new ArrayList<>();
    executor =
        task -> {
          if (queuedTasks.isEmpty()) {
            queuedTasks.add(task);
            Thread.currentThread().interrupt();
          } else {
            task.run();
          }
        };
    AtMostOnceConsumer<String, String> consumer = openConsumer(0, "a");

    assertThatThrownBy(() -> finishPoll(consumer)).isInstanceOf(InterruptException.class);
    assertThat(Thread.interrupted()).isTrue();
    queuedTasks.get(0).run();
    assertThat(calls).isEmpty();

    finishPoll(consumer);
    assertThat(calls).containsExactly("process a");
  }

  @Test
  void claimsTheRecordsOfARangeWithoutAnIdentity() {
    rangeStore.commitSync(Map.of(PARTITION, new OffsetAndMetadata(3, "0")));
    claimKey("a");
    claimKey("c");

    finishPoll(openConsumer(0, "a"));
    timestamp++;
    finishPoll(openConsumer(1, "b", "c"));

    assertThat(calls).containsExactly("process b");
  }

  @ParameterizedTest
  @CsvSource({"enable.auto.commit, true", "auto.offset.reset, latest"})
  void refusesAPropertyThatCouldSkipRecords(String name, String value) {
    assertThatThrownBy(
            () ->
                AtMostOnceConsumer.open(
                    Map.of("group.id", "charges", name, value),
                    List.of("orders"),
                    new Handler(),
                    Runnable::run))
        .hasMessageContaining(name);
  }

  private void failDeserialization(Exception cause) {
    source.setPollException(
        new RecordDeserializationException(
            DeserializationExceptionOrigin.VALUE,
            PARTITION,
            0,
            timestamp,
            TimestampType.CREATE_TIME,
            null,
            null,
            new RecordHeaders(),
            "Injected",
            cause));
  }

  private void claimKey(String key) {
    cluster.commitTransaction(cluster.beginTransaction(key));
  }

  private static void finishPoll(AtMostOnceConsumer<String, String> consumer) {
    assertThat(
            IntStream.range(0, 10).anyMatch(attempt -> consumer.processRecords(Duration.ZERO) > 0))
        .isTrue();
  }

  private AtMostOnceConsumer<String, String> openConsumer(long startOffset, String... keys) {
    source = createGroup();
    var consumer =
        new AtMostOnceConsumer<>(
            source,
            rangeStore,
            producer,
            cluster,
            clusterId,
            topic -> topicId.map(this::describeTopic),
            List.of("orders"),
            new Handler(),
            executor);
    source.rebalance(List.of(PARTITION));
    source.updateBeginningOffsets(Map.of(PARTITION, 0L));
    source.seek(PARTITION, startOffset);
    addRecords(startOffset, keys);
    return consumer;
  }

  /** Partition 0 has the records, and partition 1 begins with {@link #otherFirstTimestamp}. */
  private MockConsumer<String, String> createGroup() {
    MockConsumer<String, String> group =
        new MockConsumer<>("earliest") {
          @Override
          public synchronized Map<TopicPartition, OffsetAndTimestamp> offsetsForTimes(
              Map<TopicPartition, Long> timestamps) {
            return timestamps.keySet().stream()
                .collect(
                    Collectors.toMap(
                        partition -> partition,
                        partition ->
                            new OffsetAndTimestamp(
                                0, partition.equals(PARTITION) ? timestamp : otherFirstTimestamp)));
          }
        };
    group.updatePartitions(
        "orders",
        IntStream.range(0, 2)
            .mapToObj(index -> new PartitionInfo("orders", index, null, null, null))
            .toList());
    return group;
  }

  private Map<Integer, Long> declareCutover(long offset) {
    MockConsumer<String, String> group = createGroup();
    group.updateBeginningOffsets(Map.of(PARTITION, 0L, OTHER_PARTITION, 0L));
    group.updateEndOffsets(Map.of(PARTITION, offset, OTHER_PARTITION, 0L));
    return Cutover.storeCutover(
        group, rangeStore, clusterId, "orders", topicId.orElseThrow(), endOffsets -> endOffsets);
  }

  private void foundCluster(long foundingMillis, long topicCreationMillis) {
    clusterId = createId(foundingMillis);
    topicId = Optional.of(createId(topicCreationMillis));
  }

  private static UUID createId(long creationMillis) {
    return TimestampedIds.createId(creationMillis, new Random(1));
  }

  private TopicDescription describeTopic(UUID id) {
    return new TopicDescription(
        "orders",
        id,
        Map.of(),
        List.of(
            new TopicDescription.Partition(0, 0, 1, partitionEpoch, List.of(1), true, List.of())));
  }

  private void addRecords(long startOffset, String... keys) {
    for (int index = 0; index < keys.length; index++) {
      source.addRecord(
          new ConsumerRecord<>(
              "orders",
              0,
              startOffset + index,
              timestamp,
              TimestampType.CREATE_TIME,
              0,
              0,
              keys[index],
              "",
              new RecordHeaders(headers.toArray()),
              Optional.of(leaderEpoch)));
    }
  }

  /** Models a cluster that has forgotten every key that was created before now. */
  private MockVerdictProducer<String, String> forgetEarlierKeys() {
    Instant horizon = Instant.now();
    MockVerdictProducer<String, String> empty = new MockVerdictProducer<>();
    producer =
        (OutcomeProducer<?, ?>)
            Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {OutcomeProducer.class},
                (proxy, method, arguments) -> {
                  if (arguments[arguments.length - 1] instanceof Instant creationTime
                      && creationTime.isBefore(horizon)) {
                    empty.dropNextCommitRequest(Unknown.Reason.EXPIRED);
                  }
                  return method.invoke(empty, arguments);
                });
    return empty;
  }

  private final class Handler implements RecordHandler<String, String> {
    @Override
    public String getIdempotencyKey(ConsumerRecord<String, String> record) {
      return record.key();
    }

    @Override
    public void processRecord(ConsumerRecord<String, String> record) throws IOException {
      recordCall("process " + record.key());
    }

    @Override
    public void reconcileRecord(ConsumerRecord<String, String> record, ReconciliationCause cause)
        throws IOException {
      recordCall(cause.reason() + " " + record.key());
    }

    private void recordCall(String call) throws IOException {
      calls.add(call);
      afterCall.run();
      if (failingCalls.remove(call)) {
        throw new IOException("Injected");
      }
    }
  }
}
