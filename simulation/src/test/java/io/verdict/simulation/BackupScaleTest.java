package io.verdict.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.verdict.client.VerdictProducer;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.Test;

/** The backup of a large cluster. */
class BackupScaleTest {
  private static final int BROKER_COUNT = 60;
  private static final String TOPIC = "large";

  private final MemoryArchiveStore store = new MemoryArchiveStore();
  private int writeCount;

  /** Each broker gets half of the backlog's rate, and is read for a fifth of the time. */
  @Test
  void firstCopyCatchesUpAlthoughItsRoundsAreLong() {
    Scenario scenario = Scenario.startCluster(ClusterPlan.createDefault(1, BROKER_COUNT, 1));
    scenario.performOperation(Topics.createOperation(TOPIC, BROKER_COUNT));
    OutcomeClients clients = new OutcomeClients(scenario);
    VerdictProducer<String, String> producer = clients.openProducer(null);
    for (int index = 0; index < 12; index++) {
      writeToEachPartition(clients, producer);
    }
    var archiver = new SimulatedArchiver(scenario.context, scenario.cluster, store, "archiver");
    archiver.backlogBytesPerSecond = 100_000;

    var unused = archiver.startRun(Duration.ofSeconds(1), null);

    for (int second = 0; archiver.points.isEmpty(); second++) {
      assertThat(second).isLessThan(90);
      writeToEachPartition(clients, producer);
      scenario.runFor(Duration.ofSeconds(1));
    }
  }

  @Test
  void idleBackupGrowsLittleAndReportsItsWholeSize() {
    Scenario scenario = Scenario.startCluster(ClusterPlan.createDefault(1, 3, 1));
    scenario.performOperation(Topics.createOperation(TOPIC, 500));
    var archiver = new SimulatedArchiver(scenario.context, scenario.cluster, store, "archiver");
    archiver.createPoint();
    long firstBytes = countStoredBytes();

    long reportedBytes = 0;
    for (int index = 0; index < 10; index++) {
      reportedBytes = archiver.createPoint().totals().sizeBytes();
    }

    assertThat(countStoredBytes() - firstBytes).isLessThan(10 * 500 * 5);
    assertThat(reportedBytes).isCloseTo(countStoredBytes(), withinPercentage(1));
  }

  private long countStoredBytes() {
    return store.objects.values().stream().mapToLong(contents -> contents.length).sum();
  }

  private void writeToEachPartition(
      OutcomeClients clients, VerdictProducer<String, String> producer) {
    List<ProducerRecord<String, String>> records =
        IntStream.range(0, BROKER_COUNT)
            .mapToObj(index -> new ProducerRecord<>(TOPIC, index, "key", "v".repeat(50_000)))
            .toList();
    clients.waitFor(producer.commitRecordsAsync("write-" + writeCount++, records));
  }
}
