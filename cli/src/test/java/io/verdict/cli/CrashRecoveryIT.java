package io.verdict.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.verdict.bench.report.BenchmarkReport;
import io.verdict.client.Aborted;
import io.verdict.client.Committed;
import io.verdict.client.Outcome;
import io.verdict.client.Transaction;
import io.verdict.client.Unknown;
import io.verdict.client.VerdictAdmin;
import io.verdict.client.VerdictProducer;
import io.verdict.testkit.history.Event;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.Test;

/** Kills, power loss and full disks on real processes. */
class CrashRecoveryIT {
  @Test
  void keepsEveryCommitThroughKillsAndPowerLoss() throws Exception {
    try (FaultFixture fixture = FaultFixture.startCluster(3, Map.of())) {
      BenchmarkReport report =
          fixture.runWorkload(
              "checkout",
              Map.of("duration", "25s", "lookup.percent", "10", "retry.timeout", "2m"),
              (runClock, history) -> {
                Thread.sleep(1_000);
                fixture.restartNodes("1,4", "keep");
                fixture.restartNodes("2,5", "lose-unsynced");
                fixture.restartNodes("3,6", "lose-unsynced");
                for (String diskChange : List.of("lose-unsynced", "keep")) {
                  // Stalls widen the window in which a write is not yet durable.
                  fixture.injectFault("fsync-stall target=all stall=200ms interval=400ms");
                  Thread.sleep(2_000);
                  long startNanos = runClock.getAsLong();
                  fixture.restartNodes("all", diskChange);
                  history.accept(new Event.Disruption(startNanos, runClock.getAsLong()));
                }
              });

      assertThat(report.outcomes().failed()).isZero();
      assertThat(fixture.countStoredRecords()).isEqualTo(report.check().deliveryCount());
    }
  }

  @Test
  void refusesWritesWhileDisksAreFull() throws Exception {
    try (FaultFixture fixture = FaultFixture.startCluster(3, Map.of());
        VerdictAdmin admin = fixture.cluster().openAdmin();
        VerdictProducer<String, String> producer = fixture.openProducer()) {
      admin.createTopic("keys", 1, Map.of());
      BenchmarkReport report =
          fixture.runWorkload(
              "checkout",
              Map.of("duration", "25s", "retry.timeout", "2m"),
              (runClock, history) -> {
                Outcome earlier = FaultFixture.commitKey(producer, "earlier");
                // One full controller is only a failed replica.
                fixture.injectFault("disk-full target=shard-leader:0");
                Thread.sleep(1_000);
                for (int index = 0; index < 20; index++) {
                  assertThat(FaultFixture.commitKey(producer, "minority-" + index))
                      .isInstanceOf(Committed.class);
                }
                for (String target : List.of("controllers", "brokers")) {
                  fixture.injectFault("disk-full target=" + target);
                  Thread.sleep(1_000);
                  assertThat(FaultFixture.commitKey(producer, target))
                      .isInstanceOfSatisfying(
                          Unknown.class,
                          refusal ->
                              assertThat(refusal.reason()).isEqualTo(Unknown.Reason.DISK_FULL));
                  assertThat(admin.resolveOutcome(earlier.handle())).isInstanceOf(Committed.class);
                  assertThat(fixture.cluster().runClientCommand("fault", "clear").exitCode())
                      .isZero();
                  fixture.waitUntil(
                      "a commit succeeds",
                      () -> FaultFixture.commitKey(producer, target) instanceof Committed);
                }
              });

      assertThat(report.outcomes().failed()).isZero();
      assertThat(fixture.countStoredRecords()).isEqualTo(report.check().deliveryCount());
    }
  }

  @Test
  void resolvesWithThreeOfFiveControllersAndNoBroker() throws Exception {
    try (FaultFixture fixture = FaultFixture.startCluster(5, Map.of());
        VerdictAdmin admin = fixture.cluster().openAdmin();
        VerdictProducer<String, String> producer = fixture.openProducer()) {
      admin.createTopic("keys", 1, Map.of());
      Outcome committed = FaultFixture.commitKey(producer, "committed");
      Transaction open = producer.beginTransaction();
      producer.sendRecord(open, new ProducerRecord<>("keys", "open"));
      producer.flushTransaction(open);

      fixture.injectFault("kill target=all disk=lose-unsynced");
      for (int nodeId : List.of(2, 4, 5)) {
        fixture.getNode(nodeId).waitForExit();
        fixture.getNode(nodeId).startProcess();
      }

      try (VerdictAdmin newAdmin = fixture.cluster().openAdmin()) {
        assertThat(newAdmin.resolveOutcome(committed.handle())).isInstanceOf(Committed.class);
        assertThat(newAdmin.resolveOutcome(open.getHandle())).isInstanceOf(Aborted.class);
      }
      assertThat(producer.commitTransaction(open)).isNotInstanceOf(Committed.class);
    }
  }
}
