package io.verdict.testkit.history;

import io.verdict.testkit.history.Event.CommitCall;
import io.verdict.testkit.history.Event.ProducerOpen;
import java.util.List;
import org.agrona.collections.Int2ObjectHashMap;

/**
 * Checks fencing without the cluster's epoch numbers. An instance <em>survives</em> another if a
 * commit call that it started after the other's open had returned commits. An instance must not
 * survive one that opened after it, and two that opened concurrently must not survive each other.
 */
final class FencingChecker {
  private final Int2ObjectHashMap<CommitCall> lastCommitByProducer = new Int2ObjectHashMap<>();

  void addCommit(int producer, CommitCall call) {
    CommitCall lastCommit = lastCommitByProducer.get(producer);
    if (lastCommit == null || lastCommit.timeNanos() < call.timeNanos()) {
      lastCommitByProducer.put(producer, call);
    }
  }

  synchronized void addCommits(FencingChecker other) {
    other.lastCommitByProducer.forEachInt(this::addCommit);
  }

  void checkFencing(RunFacts facts, Findings findings) {
    for (List<ProducerOpen> opens : facts.getProducerOpens()) {
      for (ProducerOpen open : opens) {
        for (ProducerOpen other : opens) {
          if (open.producer() != other.producer()
              && hasSurvived(facts, open, other)
              && (facts.isBefore(open.timeNanos(), other.callStartNanos())
                  || hasSurvived(facts, other, open))) {
            findings.addViolation(
                Violation.FENCED_COMMIT,
                "Committed " + lastCommitByProducer.get(open.producer()) + " after the second open",
                open,
                other);
            break;
          }
        }
      }
    }
  }

  private boolean hasSurvived(RunFacts facts, ProducerOpen open, ProducerOpen other) {
    CommitCall lastCommit = lastCommitByProducer.get(open.producer());
    return lastCommit != null && facts.isBefore(other.timeNanos(), lastCommit.timeNanos());
  }
}
