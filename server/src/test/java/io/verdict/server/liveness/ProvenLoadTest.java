package io.verdict.server.liveness;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.verdict.protocol.message.ControllerMessage.ServiceReport;
import io.verdict.protocol.message.WorkRate;
import io.verdict.protocol.timing.ReplicationTiming;
import io.verdict.protocol.timing.Timing;
import io.verdict.server.liveness.HealthTable.Row;
import io.verdict.server.liveness.HealthTable.Symptom;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The node has been fast at 30% of a core, with 10,000 messages and 1 MB per second. */
class ProvenLoadTest {
  private static final int NODE_ID = 1;
  private static final WorkRate PROVEN_RATE = new WorkRate(10_000, 1_000_000);

  private final ReplicationTiming timing = new ReplicationTiming(Timing.DEFAULT);
  private final ProvenLoad provenLoad = new ProvenLoad(timing, timing.getSlowProcessorNanos());
  private long nowNanos;
  private long peerQueueDelayNanos;

  @BeforeEach
  void proveLoad() {
    assertThat(reportLoad(4_000, 300, 0, PROVEN_RATE)).isNull();
  }

  @ParameterizedTest(name = "{0}")
  @CsvSource({
    "a slower processor, 1000, 20, 10000, 1000000, true",
    "one that falls behind, 1000, 200, 4000, 400000, true",
    "one without a queue, 1000, 0, 10000, 1000000, false",
    "more requests, 1000, 20, 30000, 1000000, false",
    "larger records, 1000, 20, 5000, 3000000, false",
    "a little more CPU time per message, 550, 20, 13000, 1000000, false"
  })
  void tellsASlowProcessorFromAHigherLoad(
      String description,
      int utilizationPerMille,
      int queueDelayMillis,
      long messageRate,
      long byteRate,
      boolean isSlow) {
    WorkRate rate = new WorkRate(messageRate, byteRate);

    Symptom symptom = reportLoad(10_000, utilizationPerMille, queueDelayMillis, rate);

    assertThat(symptom != null).isEqualTo(isSlow);
  }

  @Test
  void ignoresBriefSlowdowns() {
    for (int index = 0; index < 10; index++) {
      assertThat(reportLoad(400, 1_000, 20, PROVEN_RATE)).isNull();
      assertThat(reportLoad(400, 300, 0, PROVEN_RATE)).isNull();
    }
  }

  @Test
  void provesNoLoadByASlowProcessorThatKeepsUpAsAFollower() {
    reportLoad(1_000, 1_000, 20, PROVEN_RATE);
    assertThat(reportLoad(30_000, 800, 0, new WorkRate(3_000, 0))).isNull();

    assertThat(reportLoad(1_000, 1_000, 20, PROVEN_RATE)).isNotNull();
  }

  @Test
  void excusesANodeWhosePeersHaveQueuesToo() {
    peerQueueDelayNanos = MILLISECONDS.toNanos(10);

    assertThat(reportLoad(2_000, 1_000, 20, PROVEN_RATE)).isNull();
  }

  @Test
  void excusesARestartedNodeForAMinute() {
    provenLoad.recordRestart(NODE_ID, nowNanos);

    assertThat(reportLoad(59_000, 1_000, 20, PROVEN_RATE)).isNull();
    assertThat(reportLoad(2_000, 1_000, 20, PROVEN_RATE)).isNotNull();
  }

  @Test
  void excusesANodeThatReportsNoWork() {
    assertThat(reportLoad(2_000, 1_000, 20, null)).isNull();
  }

  /** Repeats one report for {@code durationMillis}, and returns the symptom at the end. */
  private Symptom reportLoad(
      int durationMillis, int utilizationPerMille, int queueDelayMillis, WorkRate rate) {
    long queueDelayNanos = MILLISECONDS.toNanos(queueDelayMillis);
    var report = new ServiceReport(List.of(), 0, 0, 0, queueDelayNanos, utilizationPerMille, rate);
    var peerReport = new ServiceReport(List.of(), 0, 0, 0, peerQueueDelayNanos, 300, PROVEN_RATE);
    var table =
        new HealthTable(
            timing,
            List.of(
                new Row(NODE_ID, null, report),
                new Row(2, null, peerReport),
                new Row(3, null, peerReport)));
    for (int elapsedMillis = 0; elapsedMillis < durationMillis; elapsedMillis += 100) {
      nowNanos += MILLISECONDS.toNanos(100);
      provenLoad.recordNode(NODE_ID, table, /* hasSymptom= */ false, nowNanos);
    }
    return provenLoad.findSlowProcessor(NODE_ID, table);
  }
}
