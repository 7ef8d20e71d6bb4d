package io.verdict.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.verdict.bench.fault.FaultSchedule;
import io.verdict.bench.report.BenchmarkReport;
import io.verdict.bench.report.FaultReport;
import java.io.IOException;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** The shipped fault workloads on real processes. Each run includes the history check. */
class FaultProfilesIT {
  private static final Map<String, String> HANGING_TRANSACTIONS =
      Map.of(
          "duration", "14s",
          "fault.killed", "producer-kill partitions=28",
          "fault.paused", "producer-pause partitions=28 at=4s",
          "fault.replaced", "",
          "fault.alive", "producer-idle partitions=28 at=13s");

  private static FaultFixture fixture;

  @BeforeAll
  static void startCluster() throws IOException {
    fixture = FaultFixture.startCluster(3, Map.of());
  }

  @AfterAll
  static void stopCluster() throws IOException {
    fixture.close();
  }

  @Test
  void commitsEveryCheckoutInElectionStorm() throws Exception {
    BenchmarkReport report = runProfile("elections", Map.of("duration", "10s"));

    // Three rounds, each of the metadata log and 5 shards.
    assertThat(report.faults().electionCount()).isGreaterThanOrEqualTo(12);
    assertThat(report.faults().disruptedSeconds()).isZero();
    assertThat(report.outcomes().failed()).isZero();
    assertThat(report.outcomes().unknownAnswers()).isZero();
    // Six hops of 25 ms on average show that the delay applies.
    assertThat(report.commitLatency().p50Millis()).isGreaterThan(100);
  }

  @Test
  void answersCommitsThatArePendingAtHandover() throws Exception {
    BenchmarkReport report =
        runProfile(
            "handover",
            Map.of("duration", "6s", "fault.handover", "handover target=controllers for=3s at=1s"));

    assertThat(getEffect(report, "handover").pendingCallCount()).isGreaterThan(300);
    assertThat(report.faults().electionCount()).isGreaterThanOrEqualTo(6);
    assertThat(report.outcomes().failed()).isZero();
    assertThat(report.outcomes().unknownAnswers()).isZero();
  }

  @Test
  void releasesReadersOfHangingTransaction() throws Exception {
    BenchmarkReport report = runProfile("hanging", HANGING_TRANSACTIONS);

    // Without a deferral, a live producer would hold the readers back for its timeout of 10 s.
    assertThat(getEffect(report, "killed").readerReleaseMillis()).isLessThan(9_000);
    assertThat(getEffect(report, "paused").readerReleaseMillis()).isLessThan(9_000);
    assertThat(getEffect(report, "alive").readerReleaseMillis()).isLessThan(9_000);
  }

  @Test
  void abortsHangingTransactionThatIsNotDeferred() throws Exception {
    try (FaultFixture cluster =
        FaultFixture.startCluster(1, Map.of("transaction.deferral.delay.percent", "-1"))) {
      BenchmarkReport report =
          cluster.runWorkload("hanging", HANGING_TRANSACTIONS, FaultSchedule.NONE);

      // Only a live producer holds the readers back until its timeout of 10 s.
      assertThat(getEffect(report, "killed").readerReleaseMillis()).isLessThan(9_000);
      assertThat(getEffect(report, "paused").readerReleaseMillis()).isLessThan(9_000);
      assertThat(getEffect(report, "alive").readerReleaseMillis()).isBetween(5_000.0, 25_000.0);
    }
  }

  @Test
  void refusesWithoutQuorumAndResolvesAfterwards() throws Exception {
    BenchmarkReport report =
        runProfile(
            "quorum-loss",
            Map.of(
                "duration", "16s",
                "fault.quorum-loss", "kill target=controller-majority for=12s at=1s"));

    assertThat(report.outcomes().refusals()).isPositive();
    assertThat(report.outcomes().unknownAnswers()).isPositive();
    assertThat(getEffect(report, "quorum-loss").pendingCallCount()).isPositive();
  }

  @Test
  void commitsThroughPausesPartitionsAndDroppedResponses() throws Exception {
    BenchmarkReport report =
        runProfile(
            "checkout",
            Map.of(
                "duration", "14s",
                "duplicate.percent", "5",
                "lookup.percent", "5",
                "fault.drop", "drop-responses target=all percent=1",
                "fault.pause", "pause target=shard-leader:0,partition-leader:bench-stock:0 for=3s",
                "fault.isolate", "partition target=metadata-leader for=3s at=5s",
                "fault.one-way", "partition target=random-broker direction=out for=3s at=10s"));

    assertThat(report.faults().electionCount()).isPositive();
    assertThat(report.faults().partitionLeaderChangeCount()).isPositive();
    assertThat(report.outcomes().failed()).isZero();
  }

  @Test
  void reportsInvalidFaults() {
    TestCluster cluster = fixture.cluster();

    assertThat(cluster.runClientCommand("fault", "inject", "kill", "target=99").error())
        .contains("[99] is not among the node ids");
    assertThat(cluster.runClientCommand("fault", "inject", "pause", "target=1").error())
        .contains("durationMillis=0");
    assertThat(cluster.runClientCommand("fault", "inject", "kill target=1 disk=roll-back").error())
        .contains("disk=save-copy");
    assertThat(cluster.runClientCommand("fault", "list").exitCode()).isZero();
  }

  @Test
  void refusesFaultsUnlessEnabled() throws IOException {
    try (TestCluster cluster = TestCluster.startCluster(1, 0)) {
      TestCluster.CommandResult result =
          cluster.runClientCommand("fault", "inject", "kill target=1");

      assertThat(result.exitCode()).isEqualTo(ExitCode.ERROR);
      assertThat(result.error()).contains("fault.injection.enable=true");
      assertThat(cluster.processes().getNode(1).findProcess()).isPresent();
    }
  }

  private static BenchmarkReport runProfile(String name, Map<String, String> overrides)
      throws Exception {
    return fixture.runWorkload(name, overrides, FaultSchedule.NONE);
  }

  private static FaultReport.Effect getEffect(BenchmarkReport report, String name) {
    return report.faults().effects().stream()
        .filter(effect -> effect.name().equals(name))
        .findFirst()
        .orElseThrow();
  }
}
