package io.verdict.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Stopwatch;
import com.google.common.collect.Maps;
import io.verdict.bench.fault.FaultSchedule;
import io.verdict.bench.report.BenchmarkReport;
import io.verdict.bench.report.FaultImpact;
import io.verdict.client.VerdictAdmin;
import io.verdict.client.VerdictProducer;
import io.verdict.protocol.transaction.KeyState;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** The faults that impair a node or a producer without ending it, and the report about them. */
class DegradedNodesIT {
  @Test
  void commitsEveryCheckoutAndReportsEachFault() throws Exception {
    try (FaultFixture fixture = FaultFixture.startCluster(3, Map.of())) {
      BenchmarkReport report =
          fixture.runWorkload(
              "checkout",
              Map.of(
                  "duration", "12s",
                  "fault.late", "load-delay percent=50 delay=300ms for=2s at=1s",
                  "fault.pauses", "load-pause pause=500ms interval=1s for=2s at=4s",
                  "fault.loss", "packet-loss target=5 percent=20 for=2s at=7s",
                  "fault.throttle", "throttle target=rack:0 run=100ms period=600ms for=2s at=7s",
                  "fault.reads", "read-stall target=controllers for=1s at=10s",
                  "fault.restart", "rolling-restart target=4 interval=0s for=100ms at=0s"),
              FaultSchedule.NONE);
      Map<String, FaultImpact> impacts =
          Maps.uniqueIndex(report.faults().impacts(), FaultImpact::name);

      assertThat(report.outcomes().failed()).isZero();
      for (String name : List.of("late", "pauses")) {
        assertThat(impacts.get(name).all().longestMillis()).as(name).isGreaterThan(300);
      }
      FaultImpact late = impacts.get("late");
      long checkoutCount = late.all().checkoutCount();
      assertThat(late.bystanders().checkoutCount())
          .isBetween(checkoutCount / 3, checkoutCount * 2 / 3);
      assertThat(impacts.get("restart").moves().partitionLeaderChangeCount()).isPositive();
      assertThat(fixture.readLog(4)).contains("Stopped");
      assertThat(impacts.get("reads").all().checkoutCount()).isPositive();
      assertThat(measureLookupDuringReadStall(fixture)).isGreaterThan(Duration.ofMillis(300));
    }
  }

  /** A checkout has a new key, which needs no read, whereas a committed key does. */
  private static Duration measureLookupDuringReadStall(FaultFixture fixture) {
    try (VerdictAdmin admin = fixture.cluster().openAdmin();
        VerdictProducer<String, String> producer = fixture.openProducer()) {
      admin.createTopic("keys", 1, Map.of());
      FaultFixture.commitKey(producer, "stored");
      assertThat(admin.lookupKey("stored").state()).isEqualTo(KeyState.COMMITTED);
      fixture.injectFault("read-stall target=controllers for=3s");

      Stopwatch stopwatch = Stopwatch.createStarted();
      assertThat(admin.lookupKey("stored").state()).isEqualTo(KeyState.COMMITTED);
      return stopwatch.elapsed();
    }
  }
}
