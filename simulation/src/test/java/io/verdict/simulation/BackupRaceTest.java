package io.verdict.simulation;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.verdict.client.Committed;
import io.verdict.client.Transaction;
import io.verdict.client.VerdictProducer;
import io.verdict.protocol.log.GroupIds;
import io.verdict.protocol.message.AuditMessage;
import io.verdict.protocol.message.BackupMessage.GetLogEnds;
import io.verdict.protocol.message.BackupMessage.HoldShard;
import io.verdict.protocol.message.BackupMessage.ReadHead;
import io.verdict.protocol.message.BackupMessage.ReadKeys;
import io.verdict.protocol.message.BackupMessage.Refusal;
import io.verdict.protocol.message.BackupMessage.ReleaseShard;
import io.verdict.protocol.message.BackupMessage.TakeCut;
import io.verdict.protocol.message.ControllerMessage.MetadataUpdate;
import io.verdict.protocol.message.CoordinatorMessage;
import io.verdict.protocol.message.GatewayMessage;
import io.verdict.protocol.message.Message;
import io.verdict.protocol.message.RaftMessage;
import io.verdict.protocol.metadata.AdminOperation;
import io.verdict.protocol.net.EventLoop;
import io.verdict.protocol.transaction.Shards;
import io.verdict.protocol.transaction.TransactionHandle;
import io.verdict.server.backup.archive.Manifest;
import io.verdict.server.backup.call.Steps;
import io.verdict.testkit.simulator.SimulatedNetwork;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.FindCoordinatorRequest.CoordinatorType;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The races between a cut and the cluster's own work. */
class BackupRaceTest extends BackupFixture {
  private static final String GROUP_ID = "readers";

  /** The next restore point then needs only one cut. */
  @BeforeEach
  void copyKeys() {
    commitKey(TOPIC, "kept");
    archiver.createPoint();
  }

  @Test
  void shardsEndTheirHoldWhenItsControllerStops() {
    List<HoldShard> holds = new ArrayList<>();
    scenario.simulation.setInterceptor(
        (source, target, message) -> {
          if (message instanceof HoldShard hold && hold.timeoutNanos() > 0) {
            holds.add(hold);
          }
          return message instanceof ReleaseShard ? SimulatedNetwork.Interceptor.DROP : 0;
        });
    CompletableFuture<Message> cut = requestCut();
    scenario.waitUntil(Duration.ofSeconds(5), () -> holds.size() == cluster.plan.shardCount());

    for (int shard = 0; shard < cluster.plan.shardCount(); shard++) {
      commitKey(TOPIC, findKey(shard, 0));
    }

    assertThat(cut).isNotDone();
    assertThat(clients.waitFor(cut)).isInstanceOf(Refusal.class);
  }

  @Test
  void cutIsVoidIfAHoldTimesOut() {
    scenario.simulation.setInterceptor(
        (source, target, message) ->
            message instanceof ReleaseShard release && release.shard() == 0
                ? MILLISECONDS.toNanos(250)
                : 0);

    assertThat(clients.waitFor(requestCut()))
        .isInstanceOfSatisfying(
            Refusal.class,
            refusal -> assertThat(refusal.detail()).contains("Shard 0 has ended its hold"));
  }

  /** Its last entry could be overwritten, and a successor could have committed others. */
  @Test
  void cutIsVoidIfAHeldLeaderHasLostItsMajority() {
    int groupId = GroupIds.getShardGroupId(0);
    String leaderHost = cluster.findLeader(groupId).getHost();
    AtomicBoolean isCutOff = new AtomicBoolean();
    scenario.simulation.setInterceptor(
        (source, target, message) -> {
          isCutOff.compareAndSet(
              false, message instanceof HoldShard hold && hold.timeoutNanos() > 0);
          return isCutOff.get() && source.equals(leaderHost) && message instanceof RaftMessage
              ? SimulatedNetwork.Interceptor.DROP
              : 0;
        });

    assertThat(clients.waitFor(requestCut())).isInstanceOf(Refusal.class);
  }

  /**
   * Each commit starts when the last one is answered, on another shard. Shard 1 is held 15 ms after
   * the others.
   */
  @Test
  void keepsNoCommitWithoutAnEarlierOneOfAnotherShard() {
    scenario.waitUntil(
        Duration.ofMinutes(2),
        () ->
            !cluster
                .findLeader(GroupIds.getShardGroupId(1))
                .equals(cluster.findLeader(GroupIds.getShardGroupId(0))));
    scenario.simulation.setInterceptor(
        (source, target, message) ->
            message instanceof HoldShard hold && hold.shard() == 1 && hold.timeoutNanos() > 0
                ? MILLISECONDS.toNanos(15)
                : 0);
    List<String> keys = new ArrayList<>();
    AtomicBoolean isRunning = new AtomicBoolean(true);
    CompletableFuture<Void> commits =
        Steps.repeatWhile(
            isRunning::get,
            () -> {
              String key = findKey(keys.size() % 2, keys.size());
              keys.add(key);
              return producer.commitRecordsAsync(key, List.of(new ProducerRecord<>(TOPIC, key)));
            });
    scenario.runFor(Duration.ofMillis(50));
    Manifest point = archiver.createPoint();
    isRunning.set(false);
    clients.waitFor(commits);

    List<String> values = List.copyOf(readRecords(startCopy(point), TOPIC).values());

    assertThat(values.subList(1, values.size()))
        .isNotEmpty()
        .hasSizeLessThan(keys.size())
        .isEqualTo(keys.subList(0, values.size() - 1));
  }

  /**
   * The partition does not learn the outcome by itself, so the copy has no offsets when the shards
   * are held.
   */
  @Test
  void keepsTheOffsetOfADeferredCommit() {
    VerdictProducer<String, String> slowProducer = clients.openProducer(null);
    Transaction slow = clients.flushTransaction(slowProducer);
    commitKey(TOPIC, "passing");
    scenario.waitUntil(
        Duration.ofSeconds(5), () -> getLeader(scenario, TOPIC).getLastStableOffset() == 3);
    scenario.simulation.setInterceptor(
        (source, target, message) ->
            target.equals(cluster.findLeader(getGroupId(scenario, TOPIC)).getHost())
                    && isOutcome(message)
                ? SimulatedNetwork.Interceptor.DROP
                : 0);
    var unused = slowProducer.commitTransactionAsync(slow);
    scenario.runFor(Duration.ofMillis(100));
    assertThat(clients.getLoggedState(slow.getHandle())).isEqualTo(AuditMessage.State.COMMITTED);
    assertThat(getLeader(scenario, TOPIC).getLogEndOffset()).isEqualTo(3);

    Manifest point = archiver.createPoint();

    scenario.simulation.setInterceptor((source, target, message) -> 0);
    assertThat(readRecords(startCopy(point), TOPIC))
        .containsEntry(3L, "order")
        .isEqualTo(readRecords(scenario, TOPIC));
  }

  private static boolean isOutcome(Message message) {
    return message instanceof GatewayMessage.OutcomeBatch
        || message instanceof CoordinatorMessage.PushOutcome
        || message instanceof CoordinatorMessage.InquireOutcome
        || message instanceof CoordinatorMessage.TransactionStatus;
  }

  /**
   * The controller that takes the cut receives the metadata late, and the former leader still
   * answers it.
   */
  @Test
  void ignoresADeposedPartitionLeader() {
    int groupId = getGroupId(scenario, TOPIC);
    SimulatedNode deposed = cluster.findLeader(groupId);
    String coordinatorHost = cluster.findLeader(GroupIds.METADATA).getHost();
    scenario.simulation.setInterceptor(
        (source, target, message) -> {
          if (message instanceof MetadataUpdate
              && (target.equals(deposed.getHost()) || target.equals(coordinatorHost))) {
            return SimulatedNetwork.Interceptor.DROP;
          }
          return message instanceof RaftMessage && target.equals(deposed.getHost())
              ? SimulatedNetwork.Interceptor.DROP
              : 0;
        });
    int[] nodeIds =
        cluster.brokers.stream()
            .sorted(Comparator.comparing(deposed::equals))
            .mapToInt(SimulatedNode::getNodeId)
            .toArray();
    scenario.performOperation(new AdminOperation.ReassignPartition(TOPIC, 0, nodeIds));
    scenario.waitUntil(
        Duration.ofSeconds(60),
        () -> cluster.findLeader(groupId) != null && !cluster.findLeader(groupId).equals(deposed));
    assertThat(deposed.findPartition(groupId).isLeader()).isTrue();

    assertThat(clients.waitFor(requestCut())).isInstanceOf(Refusal.class);
  }

  @Test
  void omitsTheMarkerAndTheGroupOffsetOfALaterCommit() {
    BlockingKafkaClient consumer = new BlockingKafkaClient(scenario, /* isJava= */ true);
    commitOffset(consumer, 1);
    archiver.createPoint();
    List<TransactionHandle> handles = new ArrayList<>();

    Scenario restored =
        startCopy(
            createPointAround(
                () -> {
                  handles.add(commitKey(TOPIC, "lost"));
                  commitOffset(consumer, 2);
                  scenario.runFor(Duration.ofMillis(500));
                }));

    assertThat(readRecords(restored, TOPIC).values()).containsExactly("kept");
    assertLost(restored, handles.get(0));
    assertThat(
            KafkaRequests.getCommittedOffset(
                new BlockingKafkaClient(restored, /* isJava= */ true)
                    .callCoordinator(
                        CoordinatorType.GROUP,
                        GROUP_ID,
                        KafkaRequests.createOffsetFetch(GROUP_ID))))
        .isEqualTo(1);
  }

  @Test
  void standbyOmitsTheMarkerOfALaterCommit() {
    SimulatedStandby standby = new SimulatedStandby(scenario.context, cluster, store, "standby");
    standby.startNodes();
    createPointAround(
        () -> {
          commitKey(TOPIC, "lost");
          scenario.runFor(Duration.ofMillis(500));
        });
    scenario.runFor(Duration.ofSeconds(3));

    standby.promoteStandby(/* isPlanned= */ false);

    assertThat(readRecords(standby.startCluster(), TOPIC).values()).containsExactly("kept");
  }

  @Test
  void keepsAValueThatALaterCommitHasCompacted() {
    scenario.performOperation(Topics.createOperation(Topics.COMPACTED, 1));
    clients.waitFor(
        producer.commitRecordsAsync(
            "first", List.of(new ProducerRecord<>(Topics.COMPACTED, "key", "kept"))));
    archiver.createPoint();
    // A follower's query postpones the leader's deletions, which would make the archiver take
    // another cut.
    int groupId = getGroupId(scenario, Topics.COMPACTED);
    cluster.brokers.forEach(
        node ->
            node.findLoop(groupId)
                .context()
                .loop()
                .execute(() -> node.findReplica(groupId).requestPeerBaseIndexes(index -> {})));
    scenario.runFor(Duration.ofSeconds(1));

    Scenario restored =
        startCopy(
            createPointAround(
                () -> {
                  clients.waitFor(
                      producer.commitRecordsAsync(
                          "second",
                          List.of(
                              new ProducerRecord<>(Topics.COMPACTED, "key", "lost".repeat(500)))));
                  scenario.waitUntil(
                      Duration.ofMillis(1_500),
                      () ->
                          getLeader(scenario, Topics.COMPACTED)
                                  .getState()
                                  .compactedLog
                                  .getEndOffset()
                              == 2);
                }));

    assertThat(readRecords(restored, Topics.COMPACTED)).isEqualTo(Map.of(0L, "kept"));
  }

  /**
   * The pass moves the record beyond the cut, and deletes the segment that precedes the snapshot.
   */
  @Test
  void keepsARecordThatIsCompactedBetweenTheCutAndTheCopyOfItsSnapshot() {
    scenario.performOperation(Topics.createOperation("moved", 1));
    scenario.performOperation(
        new AdminOperation.ConfigureTopic(
            "moved",
            Map.of(
                "cleanup.policy",
                "compact",
                "min.cleanable.dirty.ratio",
                "0",
                "min.compaction.lag.ms",
                "4000",
                "segment.ms",
                "4000"),
            List.of()));
    commitKey("moved", "value");
    scenario.runFor(Duration.ofSeconds(3));
    int groupId = getGroupId(scenario, "moved");
    long baseIndex = getLeader(scenario, "moved").getReplica().getLogReader().getBaseIndex();
    AtomicBoolean hasDelayedRead = new AtomicBoolean();
    scenario.simulation.setInterceptor(
        (source, target, message) ->
            message instanceof ReadHead read
                    && read.groupId() == groupId
                    && !hasDelayedRead.getAndSet(true)
                ? Duration.ofSeconds(4).toNanos()
                : 0);

    Manifest point = archiver.createPoint();

    assertThat(point.groups())
        .anyMatch(copy -> copy.groupId() == groupId && copy.headIndex() > baseIndex);
    assertThat(readRecords(startCopy(point), "moved").values()).containsExactly("value");
  }

  @Test
  void followsChangesOfTopicsDuringACut() {
    scenario.performOperation(Topics.createOperation("created", 1));
    List<TransactionHandle> handles = new ArrayList<>();

    Scenario restored =
        startCopy(
            createPointAround(
                () -> {
                  scenario.performOperation(new AdminOperation.DeleteTopic("created"));
                  scenario.performOperation(Topics.createOperation("created", 1));
                  scenario.performOperation(new AdminOperation.GrowTopic(TOPIC, 2));
                  handles.add(commitKey("created", "lost"));
                }));

    assertThat(getGroupId(restored, "created")).isEqualTo(getGroupId(scenario, "created"));
    assertThat(restored.cluster.getMetadata().getTopic(TOPIC).groupIds()).hasSize(2);
    assertThat(readRecords(restored, "created")).isEmpty();
    assertThat(readRecords(restored, TOPIC).values()).containsExactly("kept");
    assertLost(restored, handles.get(0));
  }

  @Test
  void abortsTheTransactionsOfEpochsThatSpanOrFollowTheCut() {
    VerdictProducer<String, String> earlier = clients.openProducer("checkout");
    List<Transaction> transactions = new ArrayList<>(List.of(clients.flushTransaction(earlier)));

    Scenario restored =
        startCopy(
            createPointAround(
                () -> {
                  assertThat(clients.waitFor(earlier.commitTransactionAsync(transactions.get(0))))
                      .isInstanceOf(Committed.class);
                  transactions.add(clients.flushTransaction(clients.openProducer("checkout")));
                  transactions.add(clients.flushTransaction(clients.openProducer(null)));
                }));

    assertThat(getLeader(restored, TOPIC).getState().abortedBatches.isAborted(3)).isTrue();
    OutcomeClients restoredClients = new OutcomeClients(restored);
    restoredClients.acknowledgeLoss(restoredClients.getLoss());
    restoredClients.commitNewKey(restoredClients.openProducer("checkout"), "later");
    assertThat(readRecords(restored, TOPIC).values()).containsExactly("kept", "order");
    transactions.forEach(transaction -> assertLost(restored, transaction.getHandle()));
  }

  @Test
  void includesTheRecordsOfKeysThatCommitDuringTheCopyOfTheKeys() {
    store.objects.clear();
    AtomicBoolean isScanning = new AtomicBoolean();
    scenario.simulation.setInterceptor(
        (source, target, message) ->
            message instanceof ReadKeys && !isScanning.getAndSet(true)
                ? MILLISECONDS.toNanos(2_000)
                : 0);
    CompletableFuture<Manifest> point = archiver.startCreation();
    scenario.waitUntil(Duration.ofSeconds(5), isScanning::get);
    IntStream.range(0, cluster.plan.shardCount())
        .forEach(shard -> commitKey(TOPIC, findKey(shard, 0)));

    assertThat(readRecords(startCopy(clients.waitFor(point)), TOPIC))
        .isEqualTo(readRecords(scenario, TOPIC));
  }

  @Test
  void pointAtTheTimeBeforeADeletionHasTheTopic() throws IOException {
    List<Instant> times = new ArrayList<>();
    createPointAround(
        () -> {
          times.add(clients.getNow());
          scenario.runFor(Duration.ofMillis(5));
          clients.waitFor(clients.admin.deleteTopicAsync(TOPIC));
        });

    Scenario restored = startCopy(catalog.findPoint(times.get(0)));

    assertThat(restored.cluster.getMetadata().getTopic(TOPIC)).isNotNull();
    assertThat(readRecords(restored, TOPIC).values()).containsExactly("kept");
  }

  /**
   * Runs {@code action} after the shards' hold, and before the partitions report their upper
   * indexes.
   */
  private Manifest createPointAround(Runnable action) {
    AtomicBoolean isWaiting = new AtomicBoolean();
    scenario.simulation.setInterceptor(
        (source, target, message) -> {
          boolean isUpperQuery =
              message instanceof GetLogEnds query && query.awaitsDeferredCommits();
          isWaiting.compareAndSet(false, isUpperQuery);
          return isUpperQuery ? SimulatedNetwork.Interceptor.DROP : 0;
        });
    CompletableFuture<Manifest> point = archiver.startCreation();
    scenario.waitUntil(Duration.ofSeconds(5), isWaiting::get);
    archiver.failures.clear();
    action.run();
    scenario.simulation.setInterceptor((source, target, message) -> 0);
    clients.waitFor(point);
    assertThat(archiver.failures).isEmpty();
    return point.join();
  }

  private CompletableFuture<Message> requestCut() {
    scenario.runFor(Duration.ofMillis(500));
    CompletableFuture<Message> response = new CompletableFuture<>();
    EventLoop loop = scenario.context.simulator.startProcess("requester", 1).getLoops().get(0);
    loop.execute(
        () ->
            loop.connect(
                    cluster.findLeader(GroupIds.METADATA).config.listener(),
                    GroupIds.METADATA,
                    (connection, message) -> response.complete(message))
                .send(new TakeCut(0)));
    return response;
  }

  private String findKey(int shard, int number) {
    return IntStream.iterate(0, suffix -> suffix + 1)
        .mapToObj(suffix -> "key-%d-%d".formatted(number, suffix))
        .filter(key -> Shards.getKeyShard(key, cluster.plan.shardCount()) == shard)
        .findFirst()
        .orElseThrow();
  }

  private static void commitOffset(BlockingKafkaClient consumer, long offset) {
    assertThat(
            KafkaRequests.getError(
                consumer.callCoordinator(
                    CoordinatorType.GROUP,
                    GROUP_ID,
                    KafkaRequests.createOffsetCommit(GROUP_ID, offset))))
        .isEqualTo(Errors.NONE);
  }
}
