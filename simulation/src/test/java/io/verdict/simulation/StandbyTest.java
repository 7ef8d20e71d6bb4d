package io.verdict.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assertions.assertAll;

import com.google.common.collect.Iterables;
import io.verdict.client.Aborted;
import io.verdict.client.Committed;
import io.verdict.client.Outcome;
import io.verdict.client.ToolRequests;
import io.verdict.client.Transaction;
import io.verdict.client.VerdictProducer;
import io.verdict.protocol.ErrorCode;
import io.verdict.protocol.message.ControllerMessage.MetadataUpdate;
import io.verdict.protocol.transaction.TransactionHandle;
import io.verdict.server.backup.archive.Promotion;
import io.verdict.testkit.simulator.SimulatedNetwork;
import java.time.Duration;
import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.FindCoordinatorRequest.CoordinatorType;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

/** The promotion of a standby, and the fence of its primary. */
class StandbyTest extends BackupFixture {
  private static final String GROUP_ID = "readers";

  private SimulatedStandby standby;
  private CompletableFuture<Void> archiverRun;
  private TransactionHandle kept;

  @BeforeEach
  void startStandby() {
    kept = commitKey(TOPIC, "kept");
    archiverRun = archiver.startRun(Duration.ofSeconds(1), null);
    scenario.runFor(Duration.ofSeconds(2));
    standby = new SimulatedStandby(scenario.context, cluster, store, "standby");
    standby.startNodes();
    scenario.runFor(Duration.ofSeconds(3));
  }

  /** The clients keep running, and then find the standby at the primary's addresses. */
  @Test
  void plannedPromotionUnderLoadKeepsEveryAnswer() {
    Transaction open = clients.flushTransaction(clients.openProducer(null));
    Map<String, CompletableFuture<Outcome>> calls = new LinkedHashMap<>();
    BlockingKafkaClient consumer = new BlockingKafkaClient(scenario, /* isJava= */ true);
    long committedOffset = 0;
    CompletableFuture<Promotion> promotion = null;
    for (int index = 1; promotion == null || !promotion.isDone(); index++) {
      promotion =
          index == 10
              ? new SimulatedArchiver(scenario.context, cluster, store, "operator")
                  .startPromotion("standby", /* isPlanned= */ true)
              : promotion;
      String key = "order-" + index;
      calls.put(key, producer.commitRecordsAsync(key, List.of(new ProducerRecord<>(TOPIC, key))));
      if (!cluster.getMetadata().isFenced()
          && KafkaRequests.getError(
                  consumer.callCoordinator(
                      CoordinatorType.GROUP,
                      GROUP_ID,
                      KafkaRequests.createOffsetCommit(GROUP_ID, index)))
              == Errors.NONE) {
        committedOffset = index;
      }
      scenario.runFor(Duration.ofMillis(10));
    }
    assertThat(clients.waitFor(promotion).isLossless()).isTrue();
    calls.values().forEach(clients::waitFor);
    assertThat(calls.values())
        .anyMatch(call -> call.join() instanceof Committed)
        .anyMatch(call -> !(call.join() instanceof Committed));
    assertThatThrownBy(() -> clients.waitFor(archiverRun)).hasMessageContaining("is now fenced");

    standby.waitForPromotion();
    standby.replaceCluster(scenario);

    assertThat(clients.getLoss().lossesByShard()).isEmpty();
    assertThat(clients.resolveHandle(open.getHandle())).isInstanceOf(Aborted.class);
    assertThat(
            KafkaRequests.getCommittedOffset(
                new BlockingKafkaClient(scenario, /* isJava= */ true)
                    .callCoordinator(
                        CoordinatorType.GROUP,
                        GROUP_ID,
                        KafkaRequests.createOffsetFetch(GROUP_ID))))
        .isPositive()
        .isGreaterThanOrEqualTo(committedOffset);
    Map<Long, String> records = readRecords(scenario, TOPIC);
    calls.forEach(
        (key, call) -> {
          if (call.join() instanceof Committed committed) {
            assertThat(records).containsEntry(committed.positions().get(0).offset(), key);
            assertThat(commitKey(TOPIC, key)).isEqualTo(committed.handle());
          } else {
            commitKey(TOPIC, key);
          }
        });
    assertThat(readRecords(scenario, TOPIC).values())
        .containsExactlyInAnyOrderElementsOf(Iterables.concat(calls.keySet(), List.of("kept")));
    assertThatThrownBy(archiver::createPoint)
        .hasMessageContaining("not the primary of that backup");
    commitKey(TOPIC, "later");
  }

  /** The new shard leaders have no metadata, so only their logs tell them of the fence. */
  @Test
  void fencedPrimaryDecidesAndStoresNothingAfterARestart() {
    VerdictProducer<String, String> other = clients.openProducer(null);
    Transaction open = clients.flushTransaction(other);
    standby.promoteStandby(/* isPlanned= */ true);
    long endOffset = getLeader(scenario, TOPIC).getLogEndOffset();
    var write =
        producer.commitRecordsAsync("refused", List.of(new ProducerRecord<>(TOPIC, "refused")));
    assertThat(clients.waitFor(write)).isNotInstanceOf(Committed.class);
    assertThat(getLeader(scenario, TOPIC).getLogEndOffset()).isEqualTo(endOffset);
    clients.assertError(
        clients.admin.createTopicAsync("refused", 1, Map.of()), ErrorCode.INVALID_REQUEST);
    assertThat(clients.waitFor(new ToolRequests(clients.admin).getNodeHealth(0)).isFenced())
        .isTrue();
    long commandCount = countCommands();

    cluster.controllers.forEach(SimulatedNode::losePower);
    scenario.simulation.setInterceptor(
        (source, target, message) ->
            message instanceof MetadataUpdate && target.startsWith("node")
                ? SimulatedNetwork.Interceptor.DROP
                : 0);
    cluster.startNodes();
    scenario.runFor(Duration.ofSeconds(3));
    var resolution = clients.admin.resolveOutcomeAsync(open.getHandle());
    var keyResolution = clients.admin.resolveKeyAsync("unused");
    var lookup = clients.admin.lookupKeyAsync("unused");
    scenario.runFor(Duration.ofMinutes(2));

    assertThat(List.of(resolution, keyResolution, lookup))
        .allMatch(CompletableFuture::isCompletedExceptionally);
    assertThat(countCommands()).isLessThanOrEqualTo(commandCount);
    assertThat(clients.resolveHandle(kept)).isInstanceOf(Committed.class);
  }

  /** The primary is cut off from the store, and keeps committing. */
  @Test
  void unplannedPromotionDeclaresTheLossAndItsArchiverFencesThePrimary() {
    archiver.getProcess().pause();
    Instant creationTime = clients.getNow();
    TransactionHandle lost = commitKey(TOPIC, "both");

    assertThat(standby.promoteStandby(/* isPlanned= */ false).isLossless()).isFalse();

    Scenario promoted = standby.startCluster();
    OutcomeClients promotedClients = new OutcomeClients(promoted);
    assertThat(readRecords(promoted, TOPIC).values()).containsExactly("kept");
    assertLost(promoted, lost);
    VerdictProducer<String, String> promotedProducer = promotedClients.openProducer(null);
    promotedClients.assertWithheld(promotedProducer, "both", creationTime, ErrorCode.OUTCOME_LOST);
    assertThat(promotedClients.commitKey(promotedProducer, "both", null))
        .isNotInstanceOf(Committed.class);
    promoted.runFor(Duration.ofMinutes(1));
    assertThat(promotedClients.commitKey(promotedProducer, "new", promotedClients.getNow()))
        .isInstanceOf(Committed.class);
    assertThat(promotedClients.getLoss().needsAcknowledgement()).isTrue();

    archiver.getProcess().resume();
    assertThatThrownBy(() -> clients.waitFor(archiverRun)).hasMessageContaining("is now fenced");
    assertThat(clients.commitKey(producer, "new", clients.getNow()))
        .isNotInstanceOf(Committed.class);
  }

  @Test
  void onlyOneOfTwoStandbysIsPromoted() {
    SimulatedStandby other = new SimulatedStandby(scenario.context, cluster, store, "other");
    other.startNodes();
    scenario.runFor(Duration.ofSeconds(3));

    List<CompletableFuture<Promotion>> promotions =
        Stream.of("standby", "other")
            .map(
                name ->
                    new SimulatedArchiver(scenario.context, cluster, store, "operator-" + name)
                        .startPromotion(name, /* isPlanned= */ false))
            .toList();
    scenario.runFor(Duration.ofSeconds(10));

    assertThat(promotions)
        .allMatch(CompletableFuture::isDone)
        .filteredOn(CompletableFuture::isCompletedExceptionally)
        .hasSize(1);
    SimulatedStandby loser = promotions.get(0).isCompletedExceptionally() ? standby : other;
    assertThat(loser.followers.values())
        .noneMatch(SimulatedStandby.Follower::isComplete)
        .allSatisfy(
            follower ->
                assertThatThrownBy(() -> follower.result.getNow(null))
                    .hasMessageContaining("was promoted, and not"));
    assertThat(
            readRecords((loser.equals(standby) ? other : standby).startCluster(), TOPIC).values())
        .containsExactly("kept");
  }

  @Test
  void refusesAnUnknownStandbyBeforeItFencesThePrimary() {
    assertThatThrownBy(
            () ->
                new SimulatedStandby(scenario.context, cluster, store, "mistyped")
                    .promoteStandby(/* isPlanned= */ true))
        .hasMessageContaining("no majority");

    commitKey(TOPIC, "later");
    assertThat(archiverRun).isNotDone();
  }

  @ParameterizedTest(name = "isPlanned={0}")
  @ValueSource(booleans = {true, false})
  void refusesAStoppedStandbyBeforeItFencesThePrimary(boolean isPlanned) {
    cluster.controllers.subList(0, 2).forEach(standby::crashNode);

    assertThatThrownBy(() -> standby.promoteStandby(isPlanned))
        .hasMessageContaining("is stopped or behind");

    commitKey(TOPIC, "later");
    assertThat(archiverRun).isNotDone();
    standby.startNodes();
    assertThat(standby.promoteStandby(/* isPlanned= */ true).isLossless()).isTrue();
    assertThat(readRecords(standby.startCluster(), TOPIC).values())
        .containsExactly("kept", "later");
  }

  /** Its nodes run, and can read everything except the data. */
  @Test
  void refusesAStandbyThatIsBehindBeforeItFencesThePrimary() {
    standby.readsData = false;
    commitKey(TOPIC, "unread");

    assertThatThrownBy(() -> standby.promoteStandby(/* isPlanned= */ true))
        .hasMessageContaining("is stopped or behind");

    commitKey(TOPIC, "later");
  }

  @Test
  void promotesAStandbyWithAStoppedMinority() {
    standby.crashNode(cluster.controllers.get(0));
    standby.crashNode(cluster.brokers.get(0));

    assertThat(standby.promoteStandby(/* isPlanned= */ true).isLossless()).isTrue();
    assertThat(standby.promoteStandby(/* isPlanned= */ true).isLossless()).isTrue();
  }

  @Test
  void plannedPromotionOutlastsAnOutageOfTheStoreAfterTheFence() {
    long[] outageEndNanos = {0};
    store.failsBeforeWrite =
        name -> {
          if (name.equals("promotion") && outageEndNanos[0] == 0) {
            outageEndNanos[0] = scenario.context.getNowNanos() + Duration.ofSeconds(45).toNanos();
          }
          return scenario.context.getNowNanos() < outageEndNanos[0];
        };

    assertThat(standby.promoteStandby(/* isPlanned= */ true).isLossless()).isTrue();
  }

  @Test
  @ExpectedToFail(
      value = "online-backup: lifting the fence would race with a paused promotion",
      withExceptions = MultipleFailuresError.class)
  void primaryCommitsIfTheStoreFailsAfterTheFence() {
    store.failsBeforeWrite = name -> cluster.getMetadata().isFenced();
    var unused =
        new SimulatedArchiver(scenario.context, cluster, store, "operator")
            .startPromotion("standby", /* isPlanned= */ true);
    scenario.runFor(Duration.ofMinutes(1));
    assertThat(cluster.getMetadata().isFenced()).isTrue();
    assertThat(store.objects).doesNotContainKey("promotion");

    Outcome outcome = clients.commitKey(producer, "later", null);

    assertAll(() -> assertThat(outcome).isInstanceOf(Committed.class));
  }

  /** The standby has the keys up to the archiver's pause, and the shards delete their logs. */
  @Test
  void followsAShardThatRetentionHasOvertaken() {
    archiver.getProcess().pause();
    List<String> keys = IntStream.range(0, 300).mapToObj(index -> "key-" + index).toList();
    List<TransactionHandle> handles = keys.stream().map(key -> commitKey(TOPIC, key)).toList();
    scenario.runFor(Duration.ofSeconds(40));
    archiver.getProcess().resume();
    scenario.runFor(Duration.ofSeconds(10));
    assertThat(Iterables.getLast(archiver.points).manifest().groups())
        .anyMatch(copy -> copy.keyBase() != null);

    standby.promoteStandby(/* isPlanned= */ true);
    standby.waitForPromotion();
    standby.replaceCluster(scenario);

    assertThat(commitKey(TOPIC, "kept")).isEqualTo(kept);
    assertThat(keys.stream().map(key -> commitKey(TOPIC, key))).isEqualTo(handles);
  }

  /** Its cluster would not declare the loss of what the first standby has answered since. */
  @Test
  void refusesToFillADirectoryAfterThePromotion() {
    standby.promoteStandby(/* isPlanned= */ true);
    SimulatedStandby late = new SimulatedStandby(scenario.context, cluster, store, "standby");
    late.startNodes();

    assertThatThrownBy(() -> clients.waitFor(late.followers.get(0).result))
        .hasMessageContaining("already promoted");
    assertThat(
            new OutcomeClients(startCopy(standby.followers.get(0).appliedPoint))
                .getLoss()
                .needsAcknowledgement())
        .isTrue();
  }

  /** Each node loses power at random disk operations while it completes its directory. */
  @Test
  void nodesResumeAfterLosingPowerDuringThePromotion() {
    commitKey(TOPIC, "last");
    standby.promoteStandby(/* isPlanned= */ true);
    for (int round = 0; round < 40; round++) {
      standby.startNodes();
      standby
          .followers
          .values()
          .forEach(
              follower ->
                  follower.disk.failAfterOperations(
                      scenario.context.random.nextInt(120), follower.process::losePower));
      scenario.runFor(Duration.ofSeconds(5));
      standby.followers.values().forEach(follower -> follower.disk.clearFaults());
    }

    assertThat(readRecords(standby.startCluster(), TOPIC).values()).containsExactly("kept", "last");
  }

  @Test
  void nodeDoesNotStartOnAnUnpromotedDirectory() {
    SimulatedNode node = cluster.brokers.get(0);
    SimulatedStandby.Follower follower = standby.followers.get(node.getNodeId());
    node.restoreBackup(new SimulatedNode.Backup(follower.disk, Map.of()));
    node.expectHalt("incomplete restore of the standby standby");

    node.startProcess();

    scenario.waitUntil(Duration.ofSeconds(5), () -> !node.isAlive());
    assertThat(node.disk.listFiles()).noneMatch(path -> path.startsWith("suspect"));
  }

  /** Each term adds at most one entry without a command, so only a command can raise this sum. */
  private long countCommands() {
    return IntStream.rangeClosed(1, cluster.plan.shardCount())
        .mapToObj(groupId -> cluster.findLeader(groupId).findReplica(groupId))
        .mapToLong(replica -> replica.getLastIndex() - replica.getTerm())
        .sum();
  }
}
