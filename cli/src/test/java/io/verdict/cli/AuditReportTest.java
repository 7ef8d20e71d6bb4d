package io.verdict.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.verdict.protocol.message.AuditMessage.State;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class AuditReportTest {
  private final AuditReport report = new AuditReport();

  @Test
  void countsALostOutcomeOnceForAllReplicas() {
    addLostOutcome(4, State.COMMITTED);
    addLostOutcome(5, State.COMMITTED);

    assertThat(report.formatText()).contains("a recovery lost: 1.", "Disagreements: 0");
    assertThat(report.getExitCode()).isEqualTo(ExitCode.UNKNOWN);
  }

  @ParameterizedTest
  @EnumSource(names = {"ABORTED", "OPEN"})
  void reportsADifferentOrMissingMarkerOfALostOutcome(State marker) {
    addLostOutcome(4, State.COMMITTED);
    addLostOutcome(5, marker);

    assertThat(report.formatText()).contains("is " + marker + " there, but OUTCOME_LOST");
    assertThat(report.getExitCode()).isEqualTo(ExitCode.ERROR);
  }

  @Test
  void listsTheMarkerOfAnImportedTopicBesideTheAbortOfARecovery() {
    addLostOutcome("__recovered-1", 4, State.COMMITTED);
    addLostOutcome(5, State.ABORTED);

    assertThat(report.formatText())
        .contains("is COMMITTED there, and", "is ABORTED there, and", "a recovery lost: 1.");
    assertThat(report.getExitCode()).isEqualTo(ExitCode.UNKNOWN);
  }

  private void addLostOutcome(int nodeId, State marker) {
    addLostOutcome("orders", nodeId, marker);
  }

  private void addLostOutcome(String topic, int nodeId, State marker) {
    report.addLostOutcome(
        new AuditReport.LostOutcome(
            new AuditReport.Replica(topic, 0, 100, nodeId), 7, "handle", marker));
  }
}
