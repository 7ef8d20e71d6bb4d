package io.verdict.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Iterables;
import com.google.common.primitives.Ints;
import io.verdict.client.Committed;
import io.verdict.client.ToolRequests;
import io.verdict.protocol.ErrorCode;
import io.verdict.protocol.log.GroupIds;
import io.verdict.protocol.message.BackupMessage;
import io.verdict.protocol.message.HealthMessage;
import io.verdict.protocol.metadata.AdminOperation;
import io.verdict.protocol.security.Acl;
import io.verdict.protocol.security.Operation;
import io.verdict.protocol.security.ResourceType;
import io.verdict.protocol.transaction.KeyState;
import io.verdict.protocol.transaction.TransactionHandle;
import io.verdict.server.backup.archive.Catalog;
import io.verdict.server.backup.archive.GroupCopy;
import io.verdict.server.backup.archive.Manifest;
import io.verdict.server.backup.archive.Manifest.DataObject;
import io.verdict.server.backup.archive.ObjectRange;
import io.verdict.server.backup.archive.Piece;
import io.verdict.server.backup.archive.PointId;
import io.verdict.server.health.Problem;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.Assertions;
import org.junit.jupiter.api.Test;

/**
 * An online backup through failures of its archiver and its store, and the restore of its points.
 */
class BackupArchiveTest extends BackupFixture {
  private static final Duration INTERVAL = Duration.ofSeconds(1);

  private int writeCount;

  @Test
  void copiesOnlyNewEntriesAndRestoresEachPoint() throws IOException {
    List<Acl> acls =
        List.of(new Acl("User:reader", Operation.READ, ResourceType.TOPIC, TOPIC, false, false));
    scenario.performOperation(new AdminOperation.CreateAcls(acls));
    TransactionHandle first = commitKey(TOPIC, "first");
    Manifest firstPoint = archiver.createPoint();
    TransactionHandle second = commitKey(TOPIC, "second");
    Manifest secondPoint = archiver.createPoint();

    for (DataObject object : secondPoint.objects()) {
      assertThat(
              catalog
                  .archive()
                  .readPieces(
                      secondPoint.id(), ObjectRange.selectRanges(object, groupId -> true).get(0)))
          .allMatch(Piece.Entries.class::isInstance);
    }
    assertThat(catalog.findPoint(Catalog.getTime(secondPoint).minusMillis(1)).id())
        .isEqualTo(firstPoint.id());
    assertThat(catalog.findPoint(Catalog.getTime(secondPoint)).id()).isEqualTo(secondPoint.id());
    assertThatThrownBy(() -> catalog.readPoint(new PointId(1, 1)))
        .hasMessageContaining("not a restore point");
    assertThat(readRecords(startCopy(secondPoint), TOPIC).values())
        .containsExactly("first", "second");
    Scenario restored = startCopy(firstPoint);
    assertThat(readRecords(restored, TOPIC).values()).containsExactly("first");
    assertThat(new OutcomeClients(restored).resolveHandle(first)).isInstanceOf(Committed.class);
    assertLost(restored, second);
    assertThat(
            restored
                .cluster
                .findLeader(GroupIds.METADATA)
                .getLoops()
                .get(0)
                .context()
                .cluster()
                .getMetadata()
                .getAccess()
                .getAcls())
        .containsExactlyElementsOf(acls);
  }

  @Test
  void stalledStoreRetainsNoEntriesAndIsReportedAsOverdue() {
    scenario.performOperation(Topics.createOperation("short", 1));
    scenario.performOperation(
        new AdminOperation.ConfigureTopic(
            "short", Map.of("retention.bytes", "1024", "segment.bytes", "1024"), List.of()));
    commitKey("short", "first");
    var unused = archiver.startRun(INTERVAL, null);
    scenario.runFor(Duration.ofSeconds(5));
    assertThat(getBackupAge().ageMillis()).isLessThan(2 * INTERVAL.toMillis());
    store.failsBeforeWrite = name -> true;
    scenario.runFor(INTERVAL);
    Manifest earlier = getLastPoint();
    archiver.getProcess().pause();

    List<String> keys = IntStream.range(0, 600).mapToObj(index -> "key-" + index).toList();
    keys.forEach(key -> commitKey("short", key));
    scenario.runFor(Duration.ofSeconds(40));

    assertThat(getBackupAge().isOverdue()).isTrue();
    List<GroupCopy> overtaken =
        earlier.groups().stream()
            .filter(
                copy ->
                    GroupIds.isShard(copy.groupId())
                        || copy.groupId() == getGroupId(scenario, "short"))
            .toList();
    assertThat(overtaken)
        .allMatch(
            copy ->
                cluster
                        .findLeader(copy.groupId())
                        .findReplica(copy.groupId())
                        .getLogReader()
                        .getBaseIndex()
                    > copy.endIndex());
    store.failsBeforeWrite = name -> false;
    archiver.getProcess().resume();
    scenario.runFor(Duration.ofSeconds(15));
    assertThat(getBackupAge().isOverdue()).isFalse();

    Scenario restored = startCopy(getLastPoint());
    assertThat(readRecords(restored, "short"))
        .isNotEmpty()
        .isEqualTo(readRecords(scenario, "short"));
    OutcomeClients restoredClients = new OutcomeClients(restored);
    assertThat(Iterables.concat(keys, List.of("first")))
        .allMatch(
            key ->
                restoredClients.waitFor(restoredClients.admin.lookupKeyAsync(key)).state()
                    == KeyState.COMMITTED);
    assertThat(readRecords(startCopy(earlier), "short").values()).containsExactly("first");
  }

  @Test
  void stoppedArchiverStaysOverdueAfterARestartUntilItIsForgotten() {
    var unused = archiver.startRun(INTERVAL, null);
    scenario.runFor(Duration.ofSeconds(35));
    archiver.killProcess();
    restartControllers();
    assertThat(getBackupAge().isOverdue()).isFalse();
    assertThat(getBackupAge().ageMillis()).isLessThan(20_000);
    scenario.runFor(Duration.ofSeconds(62));
    assertThat(getBackupAge().isOverdue()).isTrue();

    cluster.controllers.get(1).killProcess();
    assertThatThrownBy(() -> clients.waitFor(archiver.startForgetting()))
        .hasMessageContaining("Node 1");
    restartControllers();
    clients.waitFor(archiver.startForgetting());

    assertThat(getBackupAge()).isNull();
    restartControllers();
    assertThat(getBackupAge()).isNull();
  }

  private void restartControllers() {
    cluster.controllers.forEach(SimulatedNode::losePower);
    cluster.startNodes();
    scenario.waitUntilReplicated();
  }

  /** Each of two outages outlasts the shards' logs. */
  @Test
  void copiesOnlyNewKeysAfterRetentionHasOvertakenAShard() {
    List<String> keys = new ArrayList<>();
    List<Long> keyBytes = new ArrayList<>();
    Manifest point = null;
    for (int keyCount : List.of(2_000, 200, 200)) {
      for (int index = 0; index < keyCount; index++) {
        keys.add(UUID.nameUUIDFromBytes(Ints.toByteArray(keys.size())).toString());
        commitKey(TOPIC, Iterables.getLast(keys));
      }
      scenario.runFor(Duration.ofSeconds(40));
      archiver.manifests.clear();
      point = archiver.createPoint();
      keyBytes.add(
          archiver.manifests.stream()
              .flatMap(manifest -> manifest.objects().stream())
              .filter(DataObject::hasKeys)
              .mapToLong(DataObject::getSizeBytes)
              .sum());
    }

    assertThat(keyBytes.subList(1, 3))
        .allSatisfy(sizeBytes -> assertThat(sizeBytes).isBetween(1L, keyBytes.get(0) / 3));
    OutcomeClients restored = new OutcomeClients(startCopy(point));
    assertThat(keys)
        .allMatch(
            key ->
                restored.waitFor(restored.admin.lookupKeyAsync(key)).state() == KeyState.COMMITTED);
  }

  /** The writes during the copy are faster than the limit. */
  @Test
  void limitsTheRateOfTheBacklogButNotOfNewWrites() {
    scenario.performOperation(Topics.createOperation("large", 1));
    writeKilobytes("large", 400);
    archiver.backlogBytesPerSecond = 50_000;
    long startNanos = scenario.context.getNowNanos();

    var unused = archiver.startRun(INTERVAL, null);
    for (int second = 0; archiver.points.isEmpty(); second++) {
      assertThat(second).isLessThan(30);
      writeKilobytes("large", 80);
      scenario.runFor(Duration.ofMillis(500));
    }

    assertThat(Duration.ofNanos(scenario.context.getNowNanos() - startNanos))
        .isGreaterThan(Duration.ofSeconds(8));
    for (int second = 0; second < 4; second++) {
      writeKilobytes("large", 200);
      scenario.runFor(INTERVAL);
      assertThat(getBackupAge().ageMillis()).isLessThan(3 * INTERVAL.toMillis());
    }
  }

  /**
   * Each round's object of the one leader holds a large write, and a small one of another topic.
   */
  @Test
  void readsOnlyTheNeededGroupsAndEachManifestOfALongChainOnce() {
    scenario.performOperation(Topics.createOperation("large", 1));
    scenario.performOperation(Topics.createOperation("small", 3));
    var unused = archiver.startRun(Duration.ofMillis(100), null);
    for (int round = 0; round < 25; round++) {
      writeKilobytes("large", 100);
      for (int index = 0; index < 3; index++) {
        clients.waitFor(
            producer.commitRecordsAsync(
                "write-" + writeCount++,
                List.of(new ProducerRecord<>("small", index, "key", "value"))));
      }
      scenario.runFor(Duration.ofSeconds(1));
    }
    archiver.killProcess();
    Manifest point = getLastPoint();
    store.readCounts.clear();

    RestoredBackup.readGroups(
        scenario, store, point, cluster.getMetadata().getTopic("small").groupIds());

    long dataBytes =
        store.objects.entrySet().stream()
            .filter(object -> object.getKey().endsWith(".data"))
            .mapToLong(object -> object.getValue().length)
            .sum();
    assertThat(store.rangeBytes)
        .isBetween(1L, Math.min(dataBytes, point.totals().sizeBytes()) / 20);
    assertThat(point.id().number()).isGreaterThan(100);
    assertThat(store.readCounts.stream().filter(name -> name.endsWith(".manifest")).count())
        .isLessThan(point.id().number() + 20);
  }

  private void writeKilobytes(String topic, int kilobyteCount) {
    List<ProducerRecord<String, String>> records =
        Collections.nCopies(kilobyteCount, new ProducerRecord<>(topic, "v".repeat(1_000)));
    assertThat(clients.waitFor(producer.commitRecordsAsync("write-" + writeCount++, records)))
        .isInstanceOf(Committed.class);
  }

  /** The creation's uploads are slower than the other archiver's rounds. */
  @Test
  void creationTakesALaterPointOfAFasterArchiver() {
    var unused =
        new SimulatedArchiver(scenario.context, cluster, store, "other")
            .startRun(Duration.ofMillis(100), null);
    scenario.runFor(Duration.ofSeconds(3));
    commitKey(TOPIC, "kept");
    scenario.simulation.setInterceptor(
        (source, target, message) ->
            message instanceof BackupMessage.Cut && target.startsWith("archiver")
                ? Duration.ofSeconds(1).toNanos()
                : 0);

    assertThat(readRecords(startCopy(archiver.createPoint()), TOPIC).values())
        .containsExactly("kept");
  }

  @Test
  void continuesAfterManifestsWhoseResponsesAreLost() throws IOException {
    commitKey(TOPIC, "kept");
    store.failsAfterWrite = name -> name.endsWith(".manifest");
    var unused = archiver.startRun(INTERVAL, null);
    scenario.runFor(Duration.ofSeconds(6));

    assertThat(archiver.points).isEmpty();
    assertThat(readRecords(startCopy(catalog.findPoint(Instant.MAX)), TOPIC).values())
        .containsExactly("kept");
  }

  @Test
  void twoArchiversWriteOneConsistentChain() {
    SimulatedArchiver other = new SimulatedArchiver(scenario.context, cluster, store, "other");
    List<CompletableFuture<Void>> runs =
        List.of(
            archiver.startRun(Duration.ofMillis(100), null),
            other.startRun(Duration.ofMillis(100), null));
    IntStream.range(0, 60).forEach(index -> commitKey(TOPIC, "key-" + index));
    scenario.runFor(Duration.ofSeconds(2));

    assertThat(runs).noneMatch(CompletableFuture::isDone);
    assertThat(Iterables.concat(archiver.failures, other.failures))
        .anyMatch(detail -> detail.contains("Another archiver"));
    List<Manifest> points =
        Stream.concat(archiver.points.stream(), other.points.stream())
            .map(SimulatedArchiver.Point::manifest)
            .sorted(Comparator.comparingLong(point -> point.id().number()))
            .toList();
    assertThat(points).extracting(Manifest::id).doesNotHaveDuplicates();
    assertThat(readRecords(startCopy(points.get(points.size() - 1)), TOPIC)).hasSize(60);
  }

  @Test
  void keepsRestorePointsForTheRetentionAndDeletesOlderChains() throws IOException {
    Duration retention = Duration.ofSeconds(10);
    commitKey(TOPIC, "first");
    Manifest expired = archiver.createPoint();
    var unused = archiver.startRun(INTERVAL, retention);
    scenario.runFor(retention.plusSeconds(2));

    for (int second = 0; second < 35; second++) {
      commitKey(TOPIC, "key-" + second);
      scenario.runFor(INTERVAL);
      Instant time = clients.getNow().minus(retention);
      assertThat(Catalog.getTime(catalog.findPoint(time))).isAfter(time.minusSeconds(3));
      assertThat(store.listDirectory("chains")).hasSizeLessThanOrEqualTo(3);
    }
    scenario.runFor(Duration.ofSeconds(3));

    assertThat(
            catalog
                .listChains((number, damage) -> Assertions.fail(damage))
                .get(0)
                .first()
                .id()
                .chain())
        .isGreaterThan(2);
    assertThatThrownBy(
            () -> RestoredBackup.restoreNode(scenario, store, expired, cluster.nodes.get(0)))
        .hasMessageContaining("have expired");
    assertThat(readRecords(startCopy(catalog.findPoint(Instant.MAX)), TOPIC)).hasSize(36);
  }

  @Test
  void healthReportsAFailingDeletionOfAnExpiredChain() {
    AtomicBoolean isDenied = new AtomicBoolean(true);
    var undeletableStore =
        MemoryArchiveStore.interceptCalls(
            store,
            (methodName, objectName) -> {
              if (isDenied.get() && methodName.equals("deleteDirectory")) {
                throw new IOException("The deletion is denied");
              }
            });
    archiver = new SimulatedArchiver(scenario.context, cluster, undeletableStore, "archiver");
    commitKey(TOPIC, "first");
    var unused = archiver.startRun(INTERVAL, /* retention= */ Duration.ofSeconds(10));
    scenario.runFor(Duration.ofMinutes(1));
    assertThat(archiver.failures).anyMatch(failure -> failure.contains("The deletion is denied"));

    assertThat(HealthSurveyTest.findProblems(scenario))
        .extracting(Problem::kind)
        .containsExactly(Problem.Kind.BACKUP_DELETION_FAILED);

    isDenied.set(false);
    scenario.runFor(Duration.ofSeconds(10));
    assertThat(HealthSurveyTest.findProblems(scenario)).isEmpty();
  }

  @Test
  void restoreNamesTheExpiryOfItsChainWhileItReads() {
    commitKey(TOPIC, "kept");
    Manifest point = archiver.createPoint();
    store.beforeRangeRead =
        () -> {
          if (store.rangeBytes > 0) {
            store.objects.put("expired/000001", new byte[0]);
            store.deleteDirectory("chains/000001");
          }
        };

    assertThatThrownBy(
            () -> RestoredBackup.restoreNode(scenario, store, point, cluster.nodes.get(0)))
        .hasMessageContaining("have expired");
  }

  @Test
  void verificationFindsEveryChangedObject() {
    commitKey(TOPIC, "kept");
    Manifest point = archiver.createPoint();
    List<String> names =
        store.objects.keySet().stream().filter(name -> name.endsWith(".data")).toList();

    for (String name : names) {
      byte[] contents =
          store.objects.put(
              name, store.objects.get(names.get((names.indexOf(name) + 1) % names.size())));
      assertThatThrownBy(() -> RestoredBackup.verifyPoint(scenario, store, point))
          .hasMessageContainingAll("damaged", name);
      store.objects.put(name, contents);
    }
    RestoredBackup.verifyPoint(scenario, store, point);
  }

  @Test
  void refusesTheArchiveOfAnotherCluster() {
    archiver.createPoint();
    Scenario other = new Scenario(ClusterPlan.createDefault(1, 3, 1));
    // Both simulations have one seed, so only the time of the founding makes their cluster ids
    // differ.
    other.cluster.nodes.forEach(SimulatedNode::killProcess);
    other.runFor(Duration.ofSeconds(5));
    other.cluster.startNodes();
    other.waitUntilReplicated();

    assertThatThrownBy(
            () ->
                new SimulatedArchiver(other.context, other.cluster, store, "archiver")
                    .createPoint())
        .hasMessageContaining("another cluster");
  }

  @Test
  void runningClientsSurviveTwoRestoresOfOnePoint() {
    TransactionHandle kept = commitKey(TOPIC, "kept");
    Manifest point = archiver.createPoint();
    List<TransactionHandle> lostHandles = new ArrayList<>(List.of(commitKey(TOPIC, "lost")));
    long lastOffset = 1;

    for (String key : List.of("after-first", "after-second")) {
      RestoredBackup.replaceCluster(scenario, store, point);
      clients.assertError(clients.admin.resolveKeyAsync("lost"), ErrorCode.OUTCOME_LOST);
      clients.acknowledgeLoss(clients.getLoss());
      TransactionHandle later = commitKey(TOPIC, key);

      assertThat(clients.resolveHandle(kept)).isInstanceOf(Committed.class);
      lostHandles.forEach(
          handle ->
              clients.assertError(
                  clients.admin.resolveOutcomeAsync(handle), ErrorCode.OUTCOME_LOST));
      Map<Long, String> records = readRecords(scenario, TOPIC);
      assertThat(records.values()).containsExactly("kept", key);
      assertThat(Collections.max(records.keySet())).isGreaterThan(lastOffset);
      lastOffset = Collections.max(records.keySet());
      lostHandles.add(later);
    }
    assertThatThrownBy(archiver::createPoint).hasMessageContaining("restored or recovered");
  }

  /** One controller keeps its original disk, and one broker has an earlier restore point. */
  @Test
  void nodesOfOtherHistoriesDoNotServe() {
    commitKey(TOPIC, "first");
    Manifest earlier = archiver.createPoint();
    commitKey(TOPIC, "second");
    Manifest point = archiver.createPoint();
    commitKey(TOPIC, "lost");
    List<SimulatedNode> outsiders = List.of(cluster.controllers.get(0), cluster.brokers.get(0));
    cluster.nodes.forEach(SimulatedNode::killProcess);
    cluster.nodes.stream()
        .skip(1)
        .forEach(
            node ->
                RestoredBackup.restoreNode(
                    scenario, store, outsiders.contains(node) ? earlier : point, node));
    scenario.simulation.monitor.resetHistory();
    cluster.startNodes();
    scenario.runFor(Duration.ofSeconds(15));

    assertThat(outsiders).noneMatch(SimulatedNode::isServing);
    outsiders.forEach(SimulatedNode::eraseDisk);
    cluster.startNodes();
    scenario.waitUntilReplicated();
    assertThat(readRecords(scenario, TOPIC).values()).containsExactly("first", "second");
  }

  private Manifest getLastPoint() {
    return archiver.points.get(archiver.points.size() - 1).manifest();
  }

  private HealthMessage.BackupAge getBackupAge() {
    return clients.waitFor(new ToolRequests(clients.admin).getNodeHealth(0)).backupAge();
  }
}
