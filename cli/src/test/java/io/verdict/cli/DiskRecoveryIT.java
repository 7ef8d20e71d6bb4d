package io.verdict.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.verdict.bench.report.BenchmarkReport;
import io.verdict.client.Committed;
import io.verdict.client.VerdictAdmin;
import io.verdict.client.VerdictProducer;
import io.verdict.protocol.transaction.Handle;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * Empty, old and corrupt disks under load. Nodes 1 to 3 are controllers, and 4 to 6 brokers. The
 * state log is short, so a controller that rejoins has to copy the key-value stores.
 */
class DiskRecoveryIT {
  private static final int CONTROLLER_GROUP_COUNT = 6;
  private static final int PARTITION_COUNT =
      FaultFixture.TOPICS.size() * FaultFixture.PARTITIONS_PER_TOPIC + 1;
  private static final Pattern MEMBERSHIP_CHANGE =
      Pattern.compile("Changed membership: groupId=(\\d+), voters=(.*)");

  private final Map<String, Handle> handlesByKey = new HashMap<>();
  private FaultFixture fixture;
  private VerdictAdmin admin;

  @BeforeEach
  void startClusterAndCommitKeys() throws IOException {
    fixture = FaultFixture.startCluster(3, Map.of("state.log.retention.bytes", "16384"));
    admin = fixture.cluster().openAdmin();
    admin.createTopic("keys", 1, Map.of());
    try (VerdictProducer<String, String> producer = fixture.openProducer()) {
      for (int index = 0; index < 30; index++) {
        String key = "key-" + index;
        handlesByKey.put(key, ((Committed) FaultFixture.commitKey(producer, key)).handle());
      }
    }
  }

  @AfterEach
  void stopCluster() throws IOException {
    admin.close();
    fixture.close();
  }

  /** Every disk is replaced in turn, so whatever is read at the end was copied between nodes. */
  @Test
  void rebuildsEmptyOldAndCorruptDisks() throws Exception {
    BenchmarkReport report =
        fixture.runWorkload(
            "checkout",
            Map.of("duration", "35s", "lookup.percent", "10", "topic.property.segment.ms", "4000"),
            (runClock, history) -> {
              fixture.restartNodes("2,5", "save-copy");
              Thread.sleep(5_000);
              rebuildNodes(1, "wipe", 4, "wipe");
              rebuildNodes(2, "roll-back", 5, "roll-back");
              rebuildNodes(3, "corrupt-checkpoint", 6, "corrupt-wal");
              rebuildCorruptStore(1);
            });

    assertThat(report.outcomes().failed()).isZero();
    assertThat(fixture.readLog(2)).contains("is an old copy", "Installing a snapshot");
    assertThat(fixture.readLog(5)).contains("is an old copy");
    assertThat(fixture.readLog(3)).contains("The logs are corrupt");
    assertThat(fixture.readLog(6)).contains("The logs are corrupt");
    verifyKeys();

    // Only the segments that a checkpoint lists survive a restart.
    Path checkpoint = fixture.getNode(4).getDataDirectory().resolve("checkpoint/current");
    fixture.waitUntil("node 4 has a checkpoint", () -> Files.size(checkpoint) > 1_000);
    fixture.restartNodes("4", "corrupt-segments");
    fixture.restartNodes("4", "corrupt-snapshots");
    fixture.restartNodes("5", "keep");
    fixture.restartNodes("6", "keep");
    assertThat(fixture.countStoredRecords()).isEqualTo(report.check().deliveryCount());
    assertThat(fixture.readLog(4))
        .contains("Repairing entries", "Repairing a copy of the snapshot");
  }

  @Test
  void catchesUpBySnapshotAfterRetention() throws Exception {
    BenchmarkReport report =
        fixture.runWorkload(
            "checkout",
            Map.of(
                "duration", "35s",
                "topic.property.retention.ms", "10000",
                "topic.property.segment.ms", "1000"),
            (runClock, history) -> {
              Thread.sleep(1_000);
              fixture.injectFault("kill target=1,4");
              waitForRetention();
              for (int nodeId : List.of(1, 4)) {
                fixture.getNode(nodeId).startProcess();
              }
              fixture.waitUntil(
                  "both nodes have installed snapshots",
                  () -> countSnapshots(1) >= 5 && countSnapshots(4) >= 10);
              // From here on, every quorum includes a node that caught up.
              fixture.injectFault("kill target=2,5");
            });

    assertThat(report.outcomes().failed()).isZero();
    verifyKeys();
    fixture.getNode(3).killProcess();
    fixture.getNode(2).startProcess();
    verifyKeys();
  }

  private void verifyKeys() {
    handlesByKey.forEach(
        (key, handle) -> {
          assertThat(admin.resolveOutcome(handle)).isInstanceOf(Committed.class);
          assertThat(admin.resolveKey(key).winner()).isEqualTo(handle);
        });
  }

  private void rebuildNodes(
      int controllerId, String controllerChange, int brokerId, String brokerChange)
      throws IOException, InterruptedException {
    List<String> earlierChanges = readMembershipChanges();
    fixture.injectFault(
        "kill for=100ms target=%d disk=%s".formatted(controllerId, controllerChange));
    fixture.injectFault("kill for=100ms target=%d disk=%s".formatted(brokerId, brokerChange));
    waitForNewVoters(earlierChanges, CONTROLLER_GROUP_COUNT + PARTITION_COUNT);
  }

  /** The damage is found by a read, after the node has begun to serve. */
  private void rebuildCorruptStore(int nodeId) throws IOException, InterruptedException {
    List<String> earlierChanges = readMembershipChanges();
    LocalNode node = fixture.getNode(nodeId);
    fixture.injectFault("kill for=100ms disk=corrupt-state target=" + nodeId);
    fixture.waitUntil("the node halts", () -> fixture.readLog(nodeId).contains("Halting"));
    node.waitForExit();
    node.startProcess();
    waitForNewVoters(earlierChanges, CONTROLLER_GROUP_COUNT);
  }

  private void waitForNewVoters(List<String> earlierChanges, int groupCount)
      throws IOException, InterruptedException {
    fixture.waitUntil(
        groupCount + " groups have three voters again",
        () ->
            readMembershipChanges().stream()
                    .filter(line -> !earlierChanges.contains(line))
                    .map(MEMBERSHIP_CHANGE::matcher)
                    .filter(Matcher::find)
                    .filter(change -> change.group(2).split("Member\\[", -1).length - 1 == 3)
                    .map(change -> change.group(1))
                    .distinct()
                    .count()
                == groupCount);
  }

  private List<String> readMembershipChanges() throws IOException {
    List<String> lines = new ArrayList<>();
    for (int nodeId = 1; nodeId <= 6; nodeId++) {
      fixture.readLog(nodeId).lines().filter(MEMBERSHIP_CHANGE.asPredicate()).forEach(lines::add);
    }
    return lines;
  }

  private long countSnapshots(int nodeId) throws IOException {
    return fixture.readLog(nodeId).lines().filter(line -> line.contains("Installing a")).count();
  }

  /** Waits until every partition of one topic has deleted records that are written after now. */
  private void waitForRetention() throws IOException, InterruptedException {
    List<TopicPartition> partitions =
        IntStream.range(0, FaultFixture.PARTITIONS_PER_TOPIC)
            .mapToObj(partition -> new TopicPartition("bench-orders", partition))
            .toList();
    try (var consumer =
        new KafkaConsumer<>(
            fixture.cluster().createClientProperties(),
            new ByteArrayDeserializer(),
            new ByteArrayDeserializer())) {
      Map<TopicPartition, Long> endOffsets = consumer.endOffsets(partitions);
      fixture.waitUntil(
          "retention has passed the killed broker",
          () ->
              consumer.beginningOffsets(partitions).entrySet().stream()
                  .allMatch(start -> start.getValue() > endOffsets.get(start.getKey())));
    }
  }
}
