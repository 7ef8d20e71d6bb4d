package io.verdict.independent.check;

import io.verdict.independent.history.Event.ProducerOpening;
import io.verdict.independent.history.Event.Submission;
import io.verdict.independent.history.History;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/** Checks that no commit call that began after a replacement had opened took effect. */
final class FencingChecks {
  private FencingChecks() {}

  static void checkFencing(History history, Set<Long> deliveredIds, Report report) {
    Map<Integer, Long> lastCommitMicros =
        history
            .streamEvents(Submission.class)
            .filter(submission -> deliveredIds.contains(submission.submissionId()))
            .collect(
                Collectors.toMap(
                    Submission::producerId,
                    submission -> submission.endCall().startMicros(),
                    Math::max));
    Map<String, List<ProducerOpening>> openings =
        history
            .streamEvents(ProducerOpening.class)
            .collect(Collectors.groupingBy(ProducerOpening::transactionalId));
    for (List<ProducerOpening> instances : openings.values()) {
      for (ProducerOpening first : instances) {
        report.incrementCount("producers opened");
        for (ProducerOpening second : instances) {
          if (first.producerId() == second.producerId()
              || first.call().endMicros() > second.call().endMicros()) {
            continue;
          }
          long openMicros = second.call().endMicros();
          boolean firstCommits = lastCommitMicros.getOrDefault(first.producerId(), 0L) > openMicros;
          boolean secondCommits =
              lastCommitMicros.getOrDefault(second.producerId(), 0L) > openMicros;
          // Either of two concurrent openings may get the later epoch, but only one of them.
          boolean concurrent = second.call().startMicros() <= first.call().endMicros();
          report.require(
              !firstCommits || (concurrent && !secondCommits),
              Violation.FENCED_COMMIT,
              first,
              second);
        }
      }
    }
  }
}
