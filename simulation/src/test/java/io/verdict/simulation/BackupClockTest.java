package io.verdict.simulation;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.verdict.client.ToolRequests;
import io.verdict.protocol.message.HealthMessage.BackupAge;
import io.verdict.protocol.metadata.AdminOperation;
import io.verdict.server.backup.archive.Catalog;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The times, the retention and the reported age of restore points. */
class BackupClockTest extends BackupFixture {
  private static final Duration INTERVAL = ofSeconds(1);

  @Test
  void fastClockExpiresNoRestorePoint() {
    var unused = archiver.startRun(INTERVAL, ofSeconds(30));
    scenario.waitUntil(
        ofSeconds(60),
        () -> archiver.points.stream().anyMatch(point -> point.manifest().id().chain() == 2));

    runWithClockError(Duration.ofHours(1), ofSeconds(10));

    assertThat(store.listDirectory("expired")).isEmpty();
    scenario.runFor(ofSeconds(30));
    assertThat(store.listDirectory("expired")).containsExactly("000001");
  }

  @ParameterizedTest(name = "errorDays={0}")
  @ValueSource(ints = {1, -1})
  void selectsPointsByTimeAroundAClockError(int errorDays) throws IOException {
    var unused = archiver.startRun(INTERVAL, null);
    scenario.runFor(ofSeconds(10));
    runWithClockError(Duration.ofDays(errorDays), ofSeconds(10));
    scenario.runFor(ofSeconds(10));
    Instant now = clients.getNow();

    for (int ageSeconds : List.of(0, 3, 6, 22, 25)) {
      Instant time = now.minusSeconds(ageSeconds);
      assertThat(Catalog.getTime(catalog.findPoint(time))).isBetween(time.minusSeconds(2), time);
    }
    assertThat(Catalog.getTime(catalog.findPoint(now.minusSeconds(15))))
        .isBetween(now.minusSeconds(22), now.minusSeconds(15));
    assertThat(catalog.findPoint(Instant.MAX).id()).isEqualTo(findNewestPoint().id());
  }

  @Test
  void pointOfAFastClockBecomesOverdue() {
    var unused = archiver.startRun(INTERVAL, null);
    scenario.runFor(ofSeconds(3));
    runWithClockError(Duration.ofDays(1), ofSeconds(3));
    archiver.killProcess();

    scenario.runFor(ofSeconds(65));

    assertThat(getBackupAge().isOverdue()).isTrue();
  }

  @Test
  void runningBackupDoesNotHideAStoppedOne() {
    var unused = archiver.startRun(INTERVAL, null);
    var unusedOther =
        new SimulatedArchiver(scenario.context, cluster, new MemoryArchiveStore(), "other")
            .startRun(INTERVAL, null);
    scenario.runFor(ofSeconds(5));
    archiver.killProcess();

    scenario.runFor(ofSeconds(65));

    assertThat(getBackupAge().isOverdue()).isTrue();
    cluster.controllers.forEach(SimulatedNode::losePower);
    cluster.startNodes();
    scenario.runFor(ofSeconds(10));
    assertThat(getBackupAge().isOverdue()).isTrue();
    unused = archiver.startRun(INTERVAL, null);
    scenario.runFor(ofSeconds(10));
    assertThat(getBackupAge().isOverdue()).isFalse();
  }

  @Test
  void restoreStartsTheRetentionOfCompactedRecordsAgain() {
    scenario.performOperation(Topics.createOperation("expiring", 1));
    scenario.performOperation(
        new AdminOperation.ConfigureTopic(
            "expiring",
            Map.of(
                "cleanup.policy", "compact,delete",
                "retention.ms", "60000",
                "segment.ms", "1000",
                "min.cleanable.dirty.ratio", "0"),
            List.of()));
    commitKey("expiring", "old");
    scenario.runFor(ofSeconds(45));
    commitKey("expiring", "new");
    scenario.runFor(ofSeconds(5));

    Scenario restored = startCopy(archiver.createPoint());

    restored.runFor(ofSeconds(10));
    restored.cluster.brokers.forEach(SimulatedNode::losePower);
    restored.cluster.startNodes();
    restored.runFor(ofSeconds(25));
    OutcomeClients restoredClients = new OutcomeClients(restored);
    restoredClients.acknowledgeLoss(restoredClients.getLoss());
    restoredClients.waitFor(
        restoredClients
            .openProducer(null)
            .commitRecordsAsync(
                "later", List.of(new ProducerRecord<>("expiring", "later", "later"))));
    restored.runFor(ofSeconds(10));
    assertThat(readRecords(restored, "expiring").values()).containsExactly("old", "new", "later");
    restored.runFor(ofSeconds(70));
    assertThat(readRecords(restored, "expiring")).isEmpty();
  }

  private void runWithClockError(Duration error, Duration duration) {
    cluster.controllers.forEach(node -> node.getProcess().stepWallClock(error));
    scenario.runFor(duration);
    cluster.controllers.forEach(node -> node.getProcess().stepWallClock(error.negated()));
  }

  private BackupAge getBackupAge() {
    return clients.waitFor(new ToolRequests(clients.admin).getNodeHealth(0)).backupAge();
  }
}
