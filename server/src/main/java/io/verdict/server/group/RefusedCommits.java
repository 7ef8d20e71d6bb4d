package io.verdict.server.group;

import io.verdict.server.kafka.connection.ConnectionAttachment;
import io.verdict.server.kafka.connection.KafkaConnection;
import java.util.ArrayDeque;
import java.util.Queue;
import org.apache.kafka.common.message.OffsetCommitRequestData;

/**
 * Recognizes librdkafka's retries of the commits that a conflict has refused on one connection. It
 * retries an asynchronous commit in the background, while the application commits later offsets, so
 * a retry must keep the position of its first attempt in the order of commits.
 */
final class RefusedCommits implements ConnectionAttachment {
  /** After that many, librdkafka reports the error, and an equal request is a new call. */
  private static final int MAX_ATTEMPT_COUNT = 3;

  /** The {@code number} counts from 1. */
  record Attempt(int number, long firstArrivalNanos) {}

  private record ExpectedRetry(long requestHash, Attempt attempt, long deadlineNanos) {}

  private final Queue<ExpectedRetry> retries = new ArrayDeque<>();

  void recordRefusal(OffsetCommitRequestData commit, Attempt attempt, long deadlineNanos) {
    if (attempt.number() < MAX_ATTEMPT_COUNT) {
      Attempt next = new Attempt(attempt.number() + 1, attempt.firstArrivalNanos());
      retries.add(new ExpectedRetry(GroupConflicts.hashResource(commit), next, deadlineNanos));
    }
    if (retries.size() > KafkaConnection.MAX_PIPELINED_COMMITS) {
      retries.remove();
    }
  }

  /** Each refusal identifies at most one request as a retry. */
  Attempt identifyAttempt(OffsetCommitRequestData commit, long arrivalNanos) {
    retries.removeIf(retry -> retry.deadlineNanos() < arrivalNanos);
    if (!retries.isEmpty()) {
      long requestHash = GroupConflicts.hashResource(commit);
      for (var iterator = retries.iterator(); iterator.hasNext(); ) {
        ExpectedRetry retry = iterator.next();
        if (retry.requestHash() == requestHash) {
          iterator.remove();
          return retry.attempt();
        }
      }
    }
    return new Attempt(1, arrivalNanos);
  }
}
