package io.verdict.client.consumer;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.verdict.client.Committed;
import io.verdict.client.KeyCoverage;
import io.verdict.client.KeyStatus;
import io.verdict.client.MockVerdictProducer;
import io.verdict.client.OutcomeProducer;
import io.verdict.client.OutcomeResolver;
import io.verdict.client.TopicDescription;
import io.verdict.client.Transaction;
import io.verdict.client.Unknown;
import io.verdict.protocol.ErrorCode;
import io.verdict.protocol.metadata.TimestampedIds;
import io.verdict.protocol.transaction.AbortReason;
import io.verdict.protocol.transaction.Handle;
import io.verdict.protocol.transaction.KeyState;
import io.verdict.protocol.transaction.Limits;
import java.io.EOFException;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.net.http.HttpTimeoutException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Random;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.MockConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.consumer.OffsetAndTimestamp;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.PartitionInfo;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.InterruptException;
import org.apache.kafka.common.errors.RecordDeserializationException;
import org.apache.kafka.common.errors.RecordDeserializationException.DeserializationExceptionOrigin;
import org.apache.kafka.common.header.internals.RecordHeaders;
import org.apache.kafka.common.record.TimestampType;
import org.jspecify.annotations.Nullable;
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

  private MockVerdictProducer<String, String> cluster = new MockVerdictProducer<>();
  private final MockConsumer<String, String> rangeStore =
      new MockConsumer<>("earliest") {
        @Override
        public void close() {} // The next consumer reads the same offsets.

        @Override
        public synchronized void commitSync(Map<TopicPartition, OffsetAndMetadata> offsets) {
          beforeRangeWrite.run();
          super.commitSync(offsets);
        }
      };
  private final List<String> calls = new CopyOnWriteArrayList<>();
  private final List<String> failingCalls = new ArrayList<>();
  private MockConsumer<String, String> source;
  private final List<String> unsentCalls = new ArrayList<>();
  private final Queue<Map.Entry<String, Handle>> attempts = new ConcurrentLinkedQueue<>();
  private final Map<Long, CompletableFuture<Boolean>> callResults = new ConcurrentHashMap<>();
  private Instant keyHorizon = Instant.MIN;
  private long nowNanos;
  private int finishedCount;
  private Optional<UUID> topicId = Optional.of(createId(0));
  private UUID clusterId = createId(0);
  private final RecordHeaders headers = new RecordHeaders();
  private int leaderEpoch = 1;
  private int partitionEpoch = 1;
  private long timestamp = 1;
  private long otherFirstTimestamp = Long.MAX_VALUE;
  private Executor executor = Runnable::run;
  private volatile Runnable beforeRangeWrite = () -> {};
  private Runnable afterCall = () -> {};
  private long beginningOffset;
  private ConsumerRecords<String, String> prefetchedRecords = ConsumerRecords.empty();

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

  /** The topic was created at 200 s. */
  @ParameterizedTest
  @CsvSource({"1, true", "200000, false"})
  void comparesTimestampsInAnUpgradedCluster(long firstTimestamp, boolean isStopped) {
    clusterId = new UUID(1, 1);
    topicId = Optional.of(createId(200_000));
    timestamp = firstTimestamp;

    assertThat(isStoppedForACutover(openConsumer(0, "a"))).isEqualTo(isStopped);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void stopsANewGroupIfTheTopicsOriginIsUnknown(boolean hasDeletedRecords) {
    if (hasDeletedRecords) {
      beginningOffset = 5;
    } else {
      clusterId = new UUID(1, 1);
      topicId = Optional.of(new UUID(0, 1));
    }

    assertThat(isStoppedForACutover(openConsumer(beginningOffset, "a"))).isTrue();
    declareCutover(beginningOffset);
    assertThat(isStoppedForACutover(openConsumer(beginningOffset, "a"))).isFalse();
  }

  @Test
  void refusesToDeclareThatAGroupWithOffsetsHasProcessedNothing() {
    MockConsumer<String, String> group = createGroup();
    group.assign(Set.of(PARTITION));
    checkNothingProcessed(group);

    group.commitSync(Map.of(PARTITION, new OffsetAndMetadata(10)));

    assertThatThrownBy(() -> checkNothingProcessed(group))
        .hasMessageContaining("--offsets 0=10,1=0");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void refusesToDeclareThatAGroupWithACutoverHasProcessedNothing(boolean wasReset) {
    MockConsumer<String, String> group = createGroup();
    group.assign(Set.of(PARTITION));
    declareCutover(10);
    if (!wasReset) {
      group.commitSync(rangeStore.committed(Set.of(PARTITION)));
    }

    assertThatThrownBy(() -> checkNothingProcessed(group))
        .hasMessageContaining("--offsets 0=10,1=0");
  }

  private void checkNothingProcessed(MockConsumer<String, String> group) {
    Cutover.checkNothingProcessed(group, rangeStore, clusterId, "orders", topicId.orElseThrow());
  }

  @Test
  void requiresNoCutoverOfAGroupWithProgressInAnotherPartition() {
    clusterId = new UUID(1, 1);
    topicId = Optional.of(new UUID(0, 1));
    rangeStore.commitSync(Map.of(OTHER_PARTITION, new OffsetAndMetadata(3, "0")));

    assertThat(isStoppedForACutover(openConsumer(0, "a"))).isFalse();
  }

  /** A limit: without the header, such a record equals one of an application's producer. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void stopsANewGroupAtANewerMirroredRecordOnlyIfItHasTheHeader(boolean hasHeader) {
    foundCluster(100_000, 200_000);
    timestamp = 300_000;
    if (hasHeader) {
      headers.add(CutoverCheck.MIRRORED_HEADER, null);
    }

    assertThat(isStoppedForACutover(openConsumer(0, "mirrored"))).isEqualTo(hasHeader);
  }

  @Test
  void skipsANewerMirroredRecordWithoutTheHeaderAfterADeclaration() {
    foundCluster(100_000, 200_000);
    timestamp = 300_000;
    declareCutover(1);

    finishPoll(openConsumer(0, "mirrored", "new"));

    assertThat(calls).containsExactly("process new");
  }

  @Test
  void takesNoNumericMetadataOfTheGroupsOffsetForARange() {
    foundCluster(100_000, 100_000);
    AtMostOnceConsumer<String, String> consumer = openConsumer(1, "b");
    source.commitSync(Map.of(PARTITION, new OffsetAndMetadata(1, "0")));

    assertThat(isStoppedForACutover(consumer)).isTrue();
  }

  @Test
  void stopsAtAMirroredRecordInAnUpgradedCluster() {
    clusterId = new UUID(1, 1);
    headers.add(CutoverCheck.MIRRORED_HEADER, null);

    assertThatThrownBy(() -> finishPoll(openConsumer(0, "a")))
        .isInstanceOf(CutoverRequiredException.class)
        .hasMessageContaining(CutoverCheck.MIRRORED_HEADER);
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

    assertThat(calls).containsExactly("ALREADY_CLAIMED a", "ALREADY_CLAIMED a", "process b");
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
    cluster.abortNextCommit(AbortReason.TIMED_OUT);
    AtMostOnceConsumer<String, String> consumer = openConsumer(0, "a");
    assertThat(consumer.processRecords(Duration.ZERO)).isZero();
    forgetEarlierKeys();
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
    nowNanos += Duration.ofSeconds(5).toNanos();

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

  @Test
  void claimsARecordOnlyWhenTheExecutorRunsItsTask() {
    List<Runnable> queuedTasks = new ArrayList<>();
    executor = queuedTasks::add;
    openConsumer(0, "a", "b").processRecords(Duration.ZERO);
    queuedTasks.get(0).run();

    executor = Runnable::run;
    finishPoll(openConsumer(0, "a", "b"));

    assertThat(calls).containsExactly("process a", "ALREADY_CLAIMED a", "process b");
  }

  @Test
  void storesEachSlowSynchronousCallBeforeTheNext() {
    afterCall = () -> nowNanos += Duration.ofMillis(200).toNanos();

    assertThat(openConsumer(0, "a", "b").processRecords(Duration.ZERO)).isOne();

    assertThat(calls).containsExactly("process a");
    assertThat(getGroupOffset()).isOne();
  }

  @Test
  void passesASlowCallExceptWithItsKeyAndStoresTheLaterCompletions() {
    List.of(1L, 2L, 3L).forEach(offset -> getCallResult(offset).complete(true));
    var consumer = openAsyncConsumer(10, "a", "b", "a", "c");
    waitUntil(consumer, () -> assertThat(finishedCount).isEqualTo(2));
    assertThat(calls).containsExactlyInAnyOrder("process a0", "process b1", "process c3");
    assertThat(getGroupOffset()).isZero();
    calls.clear();

    // The first consumer has crashed.
    waitUntil(
        openAsyncConsumer(10, "a", "b", "a", "c"), () -> assertThat(finishedCount).isEqualTo(6));

    assertThat(calls).containsExactly("ALREADY_CLAIMED a0", "process a2");
    assertThat(getGroupOffset()).isEqualTo(4);
  }

  @Test
  void claimsNoMoreRecordsThanTheLimitUntilACompletionIsStored() {
    var consumer = openAsyncConsumer(2, "a", "b", "c", "d");
    waitForCalls(consumer, "process a0", "process b1");
    assertThat(attempts).hasSize(2);

    getCallResult(1).complete(true);
    waitForCalls(consumer, "process a0", "process b1", "process c2");

    assertThat(finishedCount).isOne();
    assertThat(attempts).hasSize(3);
  }

  @Test
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void startsCallsDuringAWriteAndReportsOnlyItsCompletions() {
    Semaphore writePermits = new Semaphore(0);
    beforeRangeWrite = writePermits::acquireUninterruptibly;
    getCallResult(1).complete(true);
    var consumer = openAsyncConsumer(10, "a", "b");
    waitUntil(consumer, () -> assertThat(writePermits.hasQueuedThreads()).isTrue());

    getCallResult(2).complete(true);
    addRecords(2, "c", "c");
    waitForCalls(consumer, "process a0", "process b1", "process c2", "process c3");
    assertThat(finishedCount).isZero();

    writePermits.release();
    waitUntil(consumer, () -> assertThat(finishedCount).isPositive());
    assertThat(finishedCount).isOne();
    writePermits.release();
    waitUntil(consumer, () -> assertThat(finishedCount).isEqualTo(2));
  }

  @Test
  void throwsTheFailureOfABackgroundWriteAndRepeatsIt() {
    beforeRangeWrite =
        () -> {
          beforeRangeWrite = () -> {};
          throw new KafkaException("Injected");
        };
    getCallResult(1).complete(true);
    var consumer = openAsyncConsumer(10, "a", "b");

    assertThatThrownBy(() -> waitUntil(consumer, () -> assertThat(finishedCount).isOne()))
        .hasMessage("Injected");

    waitUntil(consumer, () -> assertThat(finishedCount).isOne());
    assertThat(rangeStore.committed(Set.of(PARTITION)).get(PARTITION).metadata()).endsWith("+1,1");
  }

  @Test
  void storesEveryCompletionBetweenManyIncompleteRecords() {
    String[] keys = IntStream.range(0, 2_400).mapToObj(index -> index + "-").toArray(String[]::new);
    LongStream.range(0, 1_200).forEach(index -> getCallResult(2 * index + 1).complete(true));
    waitUntil(
        openAsyncConsumer(keys.length, keys), () -> assertThat(finishedCount).isEqualTo(1_200));
    assertThat(source.committed(Set.of(PARTITION)).get(PARTITION).metadata())
        .hasSizeLessThan(4_097);
    calls.clear();

    // The first consumer has crashed.
    waitUntil(
        openAsyncConsumer(keys.length, keys), () -> assertThat(finishedCount).isEqualTo(3_600));

    assertThat(calls)
        .containsExactlyInAnyOrderElementsOf(
            IntStream.range(0, 1_200)
                .mapToObj(index -> "ALREADY_CLAIMED %d-%<d".formatted(2 * index))
                .toList());
  }

  @Test
  void startsNoCallWhoseCompletionCouldNotBeStored() {
    var consumer = openAsyncConsumer(5_000);
    // The offsets between these records belong to aborted transactions.
    long distance = 1L << 30;
    for (int index = 0; index < 900; index++) {
      addRecords(index * distance, index + "-");
    }
    waitUntil(consumer, () -> assertThat(source.paused()).containsExactly(PARTITION));
    waitUntil(consumer, () -> assertThat(calls).hasSizeGreaterThan(500));
    assertThat(calls).hasSizeLessThan(700);

    LongStream.range(0, 450)
        .forEach(index -> getCallResult((2 * index + 1) * distance).complete(true));
    waitUntil(consumer, () -> assertThat(finishedCount).isEqualTo(450));

    CompletedRange range =
        CompletedRange.decodeRange(
                clusterId, rangeStore.committed(Set.of(PARTITION)).get(PARTITION))
            .orElseThrow();
    for (int index = 0; index < 900; index++) {
      assertThat(range.containsOffset(index * distance)).isEqualTo(index % 2 == 1);
    }
  }

  @Test
  void ordersRecordsByTheBytesOfTheirKeys() {
    var consumer = openAsyncConsumer(10);
    List<ConsumerRecord<String, String>> records =
        List.of(
            createRecord(0, "a", "same"), createRecord(1, "b", "same"), createRecord(2, "c", "c"));
    records.forEach(source::addRecord);
    getCallResult(2).complete(true);

    waitUntil(consumer, () -> assertThat(finishedCount).isOne());

    assertThat(calls).containsExactlyInAnyOrder("process a0", "process c2");
    assertThat(records).allSatisfy(record -> assertThat(record.headers().toArray()).isEmpty());
  }

  @Test
  void ignoresThePrefetchedRecordsOfALostPartition() {
    var consumer = openConsumer(0);
    source.rebalance(List.of());
    prefetchedRecords =
        new ConsumerRecords<>(Map.of(PARTITION, List.of(createRecord(2, "c", "c"))), Map.of());
    consumer.processRecords(Duration.ZERO);

    source.rebalance(List.of(PARTITION));
    addRecords(0, "a", "b", "c");
    finishPoll(consumer);

    assertThat(calls).containsExactly("process a", "process b", "process c");
  }

  @Test
  void pausesAPartitionWhoseRecordsWaitForOneKey() {
    var consumer = openAsyncConsumer(10, Collections.nCopies(1_001, "a").toArray(String[]::new));
    waitUntil(consumer, () -> assertThat(source.paused()).containsExactly(PARTITION));

    getCallResult(0).complete(true);

    waitUntil(consumer, () -> assertThat(source.paused()).isEmpty());
  }

  @Test
  void handlesARecordThatReplacedOneBeyondAnIncompleteRecord() {
    getCallResult(1).complete(true);
    waitUntil(openAsyncConsumer(10, "a", "b"), () -> assertThat(finishedCount).isOne());
    calls.clear();
    leaderEpoch++;

    finishPoll(openConsumer(0, "c", "d"));

    assertThat(calls).containsExactly("process c", "process d");
  }

  @ParameterizedTest
  @CsvSource({"true, false", "false, false", "true, true", "false, true"})
  void waitsForTheCallsInFlightBeforeItReleasesAPartition(
      boolean isClosing, boolean isInterrupted) {
    var consumer = openAsyncConsumer(1, "a", "b");
    waitForCalls(consumer, "process a0");
    CompletableFuture.delayedExecutor(50, TimeUnit.MILLISECONDS)
        .execute(() -> getCallResult(0).complete(true));

    if (isInterrupted) {
      Thread.currentThread().interrupt();
    }
    if (isClosing) {
      consumer.close();
    } else {
      source.rebalance(List.of());
    }

    assertThat(Thread.interrupted()).isEqualTo(isInterrupted);
    assertThat(attempts).hasSize(1);
    waitForCalls(openAsyncConsumer(1, "a", "b"), "process a0", "process b1");
  }

  @Test
  void retriesAnUnsentCallInOrderAfterABackoffAlsoWithTheLongestKey() {
    String key = "\uD83D\uDCB3".repeat(63) + "abc";
    unsentCalls.addAll(List.of("process " + key, "process " + key));
    var consumer = openConsumer(0, key, "b");

    assertThat(consumer.processRecords(Duration.ZERO)).isZero();
    assertThat(calls).containsExactly("process " + key);
    finishPoll(consumer);

    assertThat(calls)
        .containsExactly("process " + key, "process " + key, "process " + key, "process b");
  }

  @Test
  void passesAnUnsentAsynchronousCall() {
    getCallResult(0).completeExceptionally(new CallNotSentException("Injected", null));
    var consumer = openAsyncConsumer(10, "a");
    waitUntil(consumer, () -> assertThat(calls).hasSizeGreaterThan(1));

    addRecords(1, "b");

    waitUntil(consumer, () -> assertThat(calls).contains("process b1"));
  }

  @Test
  void sendsOneCallIfASuccessorClaimsAReleasedKey() {
    unsentCalls.add("process a");
    afterCall = () -> cluster.dropNextCommitResponse(); // That of the release.
    var paused = openConsumer(0, "a");
    paused.processRecords(Duration.ZERO);
    afterCall = () -> {};
    nowNanos += Duration.ofMillis(50).toNanos();
    paused.processRecords(Duration.ZERO);

    finishPoll(openConsumer(0, "a"));
    finishPoll(paused);

    assertThat(calls).containsExactly("process a", "process a", "ALREADY_CLAIMED a");
  }

  @Test
  void reconcilesAnUnsentCallWhoseReleaseDidNotCommit() {
    unsentCalls.add("process a");
    afterCall = () -> cluster.dropNextCommitRequest(Unknown.Reason.TIMED_OUT);
    openConsumer(0, "a").processRecords(Duration.ZERO);
    afterCall = () -> {};

    finishPoll(openConsumer(0, "a"));

    assertThat(calls).containsExactly("process a", "ALREADY_CLAIMED a");
  }

  @Test
  void reconcilesACallThatTimedOut() {
    getCallResult(0).completeExceptionally(new HttpTimeoutException("Injected"));

    waitForCalls(openAsyncConsumer(1, "a"), "process a0", "PROCESSING_FAILED a0");

    assertThat(attempts).hasSize(1);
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

  private boolean isStoppedForACutover(AtMostOnceConsumer<String, String> consumer) {
    try {
      finishPoll(consumer);
      return false;
    } catch (CutoverRequiredException required) {
      assertThat(calls).isEmpty();
      return true;
    }
  }

  private void claimKey(String key) {
    cluster.commitTransaction(cluster.beginTransaction(key));
  }

  /** Runs the consumer until it has finished what needs no further result of the handler. */
  private void finishPoll(AtMostOnceConsumer<String, String> consumer) {
    int recordCount = 0;
    for (int attempt = 0; attempt < 20; attempt++) {
      nowNanos += Duration.ofMillis(50).toNanos();
      recordCount += consumer.processRecords(Duration.ZERO);
    }
    assertThat(recordCount).isPositive();
  }

  private void waitForCalls(AtMostOnceConsumer<String, String> consumer, String... expectedCalls) {
    waitUntil(consumer, () -> assertThat(calls).containsExactlyInAnyOrder(expectedCalls));
  }

  private void waitUntil(AtMostOnceConsumer<String, String> consumer, Runnable assertion) {
    await()
        .pollInSameThread()
        .pollInterval(Duration.ofMillis(1))
        .atMost(Duration.ofMinutes(1))
        .untilAsserted(
            () -> {
              nowNanos += Duration.ofMillis(50).toNanos();
              finishedCount += consumer.processRecords(Duration.ZERO);
              assertion.run();
            });
  }

  private long getGroupOffset() {
    return source.committed(Set.of(PARTITION)).get(PARTITION).offset();
  }

  private AtMostOnceConsumer<String, String> openConsumer(long startOffset, String... keys) {
    return openConsumer(new BlockingHandler<>(new Handler()), executor, 500, startOffset, keys);
  }

  private AtMostOnceConsumer<String, String> openAsyncConsumer(
      int maxInFlightCount, String... keys) {
    return openConsumer(new AsyncHandler(), null, maxInFlightCount, 0, keys);
  }

  private AtMostOnceConsumer<String, String> openConsumer(
      AsyncRecordHandler<String, String> handler,
      @Nullable Executor blockingExecutor,
      int maxInFlightCount,
      long startOffset,
      String... keys) {
    source = createGroup();
    var consumer =
        new AtMostOnceConsumer<>(
            new AtMostOnceConsumer.Clients<>(
                source,
                rangeStore,
                new Claims(createProducer(), createResolver(), this::lookupKey),
                clusterId,
                topic -> topicId.map(this::describeTopic)),
            List.of("orders"),
            handler,
            blockingExecutor,
            maxInFlightCount,
            () -> nowNanos);
    source.rebalance(List.of(PARTITION));
    source.seek(PARTITION, startOffset);
    addRecords(startOffset, keys);
    return consumer;
  }

  /** Partition 0 has the records, and partition 1 begins with {@link #otherFirstTimestamp}. */
  private MockConsumer<String, String> createGroup() {
    MockConsumer<String, String> group =
        new MockConsumer<>("earliest") {
          @Override
          public synchronized ConsumerRecords<String, String> poll(Duration timeout) {
            ConsumerRecords<String, String> records = prefetchedRecords;
            prefetchedRecords = ConsumerRecords.empty();
            return records.isEmpty() ? super.poll(timeout) : records;
          }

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
    group.updateBeginningOffsets(Map.of(PARTITION, beginningOffset, OTHER_PARTITION, 0L));
    group.updatePartitions(
        "orders",
        IntStream.range(0, 2)
            .mapToObj(index -> new PartitionInfo("orders", index, null, null, null))
            .toList());
    return group;
  }

  private Map<Integer, Long> declareCutover(long offset) {
    MockConsumer<String, String> group = createGroup();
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
      source.addRecord(createRecord(startOffset + index, keys[index], keys[index]));
    }
  }

  private ConsumerRecord<String, String> createRecord(long offset, String key, String keyBytes) {
    RecordHeaders recordHeaders = new RecordHeaders(headers.toArray());
    KeyBytes.attachBytes(recordHeaders, UTF_8.encode(keyBytes));
    return new ConsumerRecord<>(
        "orders",
        0,
        offset,
        timestamp,
        TimestampType.CREATE_TIME,
        0,
        0,
        key,
        "",
        recordHeaders,
        Optional.of(leaderEpoch));
  }

  /** Models a cluster that has forgotten every key that was created before now. */
  private void forgetEarlierKeys() {
    keyHorizon = Instant.now();
    cluster = new MockVerdictProducer<>();
    attempts.clear();
  }

  /** Records each key's attempts, and leaves the cluster open for the next consumer. */
  private OutcomeProducer<?, ?> createProducer() {
    return (OutcomeProducer<?, ?>) createClient(OutcomeProducer.class);
  }

  private OutcomeResolver createResolver() {
    return (OutcomeResolver) createClient(OutcomeResolver.class);
  }

  private Object createClient(Class<?> type) {
    return Proxy.newProxyInstance(
        getClass().getClassLoader(),
        new Class<?>[] {type},
        (proxy, method, arguments) -> {
          if (method.getName().equals("close")) {
            return null;
          }
          if (!(arguments[arguments.length - 1] instanceof Instant creationTime)) {
            return method.invoke(cluster, arguments);
          }
          if (creationTime.isBefore(keyHorizon)) {
            cluster.dropNextCommitRequest(Unknown.Reason.EXPIRED);
          }
          String key = (String) arguments[0];
          Transaction transaction = cluster.beginTransaction(key);
          attempts.add(Map.entry(key, transaction.getHandle()));
          return transaction;
        });
  }

  private CompletableFuture<KeyStatus> lookupKey(String key) {
    boolean isCommitted =
        attempts.stream()
            .filter(attempt -> attempt.getKey().equals(key))
            .anyMatch(attempt -> cluster.resolveOutcome(attempt.getValue()) instanceof Committed);
    KeyState state = isCommitted ? KeyState.COMMITTED : KeyState.NOT_FOUND;
    return CompletableFuture.completedFuture(
        new KeyStatus(key, state, null, 0, 0, Duration.ZERO, KeyCoverage.COMPLETE));
  }

  /** A call ends when the test completes its entry of {@link #callResults}. */
  private final class AsyncHandler implements AsyncRecordHandler<String, String> {
    @Override
    public String getIdempotencyKey(ConsumerRecord<String, String> record) {
      return record.key() + record.offset();
    }

    @Override
    public CompletionStage<?> processRecord(ConsumerRecord<String, String> record) {
      calls.add("process " + getIdempotencyKey(record));
      return getCallResult(record.offset());
    }

    @Override
    public CompletionStage<?> reconcileRecord(
        ConsumerRecord<String, String> record, ReconciliationCause cause) {
      calls.add(cause.reason() + " " + getIdempotencyKey(record));
      return CompletableFuture.completedFuture(null);
    }
  }

  private CompletableFuture<Boolean> getCallResult(long offset) {
    return callResults.computeIfAbsent(offset, unused -> new CompletableFuture<>());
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
      if (unsentCalls.remove(call)) {
        throw new CallNotSentException("Injected", null);
      }
      if (failingCalls.remove(call)) {
        throw new IOException("Injected");
      }
    }
  }
}
