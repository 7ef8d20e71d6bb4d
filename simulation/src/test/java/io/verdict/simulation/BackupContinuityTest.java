package io.verdict.simulation;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Iterables;
import io.verdict.protocol.message.BackupMessage;
import io.verdict.server.backup.archive.Manifest;
import io.verdict.server.backup.archive.ObjectStore;
import io.verdict.testkit.simulator.SimulatedDisk;
import io.verdict.testkit.simulator.SimulatedNetwork;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** No restore point follows a gap in the store, or joins two histories of the cluster. */
class BackupContinuityTest extends BackupFixture {
  private static final Duration INTERVAL = ofSeconds(1);

  @Test
  void continuesFromTheLastManifestThatTheStoreHas() {
    var run = archiver.startRun(INTERVAL, null);
    scenario.runFor(ofSeconds(5));
    Set<String> copiedNames = Set.copyOf(store.objects.keySet());
    commitKey(TOPIC, "first");
    scenario.runFor(ofSeconds(2));

    store.objects.keySet().retainAll(copiedNames);

    assertThat(checkLaterPoint(run).id().chain()).isEqualTo(1);
  }

  /** The store fails over between the last check and the write of a manifest. */
  @ParameterizedTest
  @ValueSource(strings = {".manifest", ".data"})
  void startsANewChainThatTheStandbyFollowsAfterAGap(String lostSuffix) {
    var run = archiver.startRun(INTERVAL, null);
    scenario.runFor(ofSeconds(3));
    SimulatedStandby standby = new SimulatedStandby(scenario.context, cluster, store, "standby");
    standby.startNodes();
    scenario.runFor(ofSeconds(3));
    commitKey(TOPIC, "first");
    store.failsBeforeWrite =
        name -> {
          if (name.endsWith(".manifest")) {
            store.failsBeforeWrite = other -> false;
            store.objects.remove(
                Iterables.find(
                    store.objects.descendingKeySet(), other -> other.endsWith(lostSuffix)));
          }
          return false;
        };

    assertThat(checkLaterPoint(run).id().chain()).isEqualTo(2);

    assertThat(standby.promoteStandby(/* isPlanned= */ true).isLossless()).isTrue();
    assertThat(readRecords(standby.startCluster(), TOPIC).values())
        .containsExactly("first", "second");
  }

  @Test
  void startsANewChainAfterALifecycleRuleHasDeletedTheOldestObjects() {
    var run = archiver.startRun(INTERVAL, null);
    commitKey(TOPIC, "first");
    scenario.runFor(ofSeconds(10));

    store.objects.keySet().removeIf(name -> name.contains("/000000000001"));
    scenario.runFor(ofSeconds(60));

    assertThat(checkLaterPoint(run).id().chain()).isEqualTo(2);
  }

  private Manifest checkLaterPoint(CompletableFuture<Void> run) {
    scenario.runFor(ofSeconds(3));
    commitKey(TOPIC, "second");
    scenario.runFor(ofSeconds(8));
    assertThat(run).isNotDone();
    Manifest point = Iterables.getLast(archiver.points).manifest();
    assertThat(readRecords(startCopy(point), TOPIC).values()).containsExactly("first", "second");
    return point;
  }

  /** Both histories start with the same elections, and the second one grows beyond the first. */
  @ParameterizedTest(name = "isRolledBack={0}")
  @ValueSource(booleans = {true, false})
  void refusesAClusterOnlyIfItWasRolledBack(boolean isRolledBack) {
    List<SimulatedNode.Backup> copies = copyNodes();
    Scenario first = startFromCopies(copies);
    commitKeys(first, "old", 3);
    new SimulatedArchiver(first.context, first.cluster, store, "archiver").createPoint();
    first.cluster.nodes.forEach(SimulatedNode::killProcess);

    Scenario second =
        startFromCopies(
            isRolledBack
                ? copies
                : first.cluster.nodes.stream().map(SimulatedNode::createBackup).toList());
    commitKeys(second, "new", 8);
    second.runFor(ofSeconds(10));

    var restarted = new SimulatedArchiver(second.context, second.cluster, store, "archiver");
    if (isRolledBack) {
      assertThatThrownBy(restarted::createPoint).hasMessageContaining("rolled back");
    } else {
      assertThat(restarted.createPoint().id().chain()).isEqualTo(1);
    }
  }

  /** The new chain has no manifest of its own that it could compare. */
  @Test
  void refusesARolledBackClusterInANewChain() {
    List<SimulatedNode.Backup> copies = copyNodes();
    Scenario first = startFromCopies(copies);
    commitKeys(first, "old", 3);
    new SimulatedArchiver(first.context, first.cluster, store, "archiver").createPoint();
    store.objects.put("damaged/000001", new byte[0]);

    Scenario second = startFromCopies(copies);
    commitKeys(second, "new", 8);

    assertThatThrownBy(
            new SimulatedArchiver(second.context, second.cluster, store, "archiver")::createPoint)
        .hasMessageContaining("rolled back");
  }

  /**
   * The metadata has not changed since the copies, and the other logs have lost the chain's end.
   */
  @ParameterizedTest(name = "isRolledBack={0}")
  @ValueSource(booleans = {true, false})
  void refusesAClusterAfterALongOutageOfTheArchiverOnlyIfItWasRolledBack(boolean isRolledBack) {
    SimulatedArchiver restarted = restartAfterALongOutage(isRolledBack);

    if (isRolledBack) {
      assertThatThrownBy(restarted::createPoint).hasMessageContaining("rolled back");
    } else {
      assertThat(restarted.createPoint().id().chain()).isEqualTo(1);
    }
  }

  @Test
  void restoreRefusesAPartOfAnotherBackup() {
    Manifest earlier = archiver.createPoint();
    commitKey(TOPIC, "later");
    MemoryArchiveStore otherStore = new MemoryArchiveStore();
    Manifest later =
        new SimulatedArchiver(scenario.context, cluster, otherStore, "other").createPoint();
    assertThat(later.id()).isEqualTo(earlier.id());
    SimulatedNode node = cluster.brokers.get(0);
    SimulatedDisk disk = new SimulatedDisk(scenario.context.simulator);
    ObjectStore failingStore =
        MemoryArchiveStore.interceptCalls(
            otherStore,
            (methodName, objectName) -> {
              if (disk.exists("restoring")) {
                throw new IOException("The request was lost");
              }
            });
    assertThatThrownBy(() -> RestoredBackup.restoreNode(scenario, failingStore, later, node, disk))
        .hasMessageContaining("was lost");

    assertThatThrownBy(() -> RestoredBackup.restoreNode(scenario, store, earlier, node, disk))
        .hasMessageContaining("from another backup");
    RestoredBackup.restoreNode(scenario, otherStore, later, node, disk);
  }

  @Test
  void creationFailsIfOnlyNewEntriesOfOtherGroupsCanBeRead() {
    commitKey(TOPIC, "unreadable");
    int groupId = getGroupId(scenario, TOPIC);
    scenario.simulation.setInterceptor(
        (source, target, message) ->
            message instanceof BackupMessage.ReadLogs read
                    && read.ranges().stream().anyMatch(range -> range.groupId() == groupId)
                ? SimulatedNetwork.Interceptor.DROP
                : 0);

    assertThatThrownBy(archiver::createPoint).hasMessageContaining("did not answer");
  }
}
