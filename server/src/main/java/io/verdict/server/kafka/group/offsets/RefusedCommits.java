package io.verdict.server.kafka.group.offsets;

import io.verdict.protocol.timing.NodeTiming;
import io.verdict.server.kafka.connection.ConnectionAttachment;
import io.verdict.server.kafka.connection.KafkaConnection;
import io.verdict.server.kafka.group.GroupConflicts;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Queue;
import java.util.stream.Stream;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.jspecify.annotations.Nullable;

/**
 * Orders librdkafka's retries of the commits that a conflict has refused on one connection. It
 * retries an asynchronous commit in the background, while the application commits later offsets, so
 * a retry must keep the position of its first attempt in the order of commits.
 *
 * <p>A retry and an equal new call are indistinguishable. Each request therefore gets the earliest
 * position that any assignment of the requests to calls allows.
 */
final class RefusedCommits implements ConnectionAttachment {
  /** After that many, librdkafka reports the error, and an equal request is a new call. */
  private static final int MAX_ATTEMPT_COUNT = 3;

  /**
   * @param number counts from 1
   * @param isAmbiguous whether the call may instead have begun with this request
   */
  record Attempt(int number, long firstArrivalNanos, boolean isAmbiguous) {
    static Attempt createFirst(long arrivalNanos) {
      return new Attempt(1, arrivalNanos, /* isAmbiguous= */ false);
    }

    boolean mayBeRetry() {
      return number > 1 || isAmbiguous;
    }
  }

  private record Retry(long requestHash, Attempt attempt, long refusalNanos) {}

  private final Queue<Retry> expectedRetries = new ArrayDeque<>();

  /** The retries that are still due if the requests that were matched to them were new calls. */
  private final Queue<Retry> possibleRetries = new ArrayDeque<>();

  private final RefusedOffsets refusedOffsets = new RefusedOffsets();
  private long lastRefusalNanos = Long.MIN_VALUE;

  /** Until then, calls may overlap, so an attempt's number may belong to another call. */
  private long overlapDeadlineNanos = Long.MIN_VALUE;

  void recordRefusal(OffsetCommitRequestData commit, Attempt attempt, long refusalNanos) {
    lastRefusalNanos = refusalNanos;
    refusedOffsets.recordRefusal(commit, refusalNanos);
    long requestHash = GroupConflicts.hashResource(commit);
    if (attempt.number() < MAX_ATTEMPT_COUNT) {
      var next =
          new Attempt(attempt.number() + 1, attempt.firstArrivalNanos(), attempt.isAmbiguous());
      addRetry(expectedRetries, new Retry(requestHash, next, refusalNanos));
    } else if (refusalNanos < overlapDeadlineNanos) {
      addPossibleRetry(requestHash, attempt.firstArrivalNanos(), refusalNanos);
    }
  }

  /** Must be called once per request, in the order of arrival. */
  Attempt identifyAttempt(OffsetCommitRequestData commit, long arrivalNanos, NodeTiming timing) {
    if (arrivalNanos <= lastRefusalNanos) {
      overlapDeadlineNanos = lastRefusalNanos + timing.getCommitRetryTimeoutNanos();
    }
    long minRefusalNanos = arrivalNanos - timing.getCommitRetryTimeoutNanos();
    expectedRetries.removeIf(retry -> retry.refusalNanos() < minRefusalNanos);
    possibleRetries.removeIf(retry -> retry.refusalNanos() < minRefusalNanos);
    refusedOffsets.removeRefusalsBefore(minRefusalNanos);
    if (expectedRetries.isEmpty() && possibleRetries.isEmpty()) {
      return Attempt.createFirst(arrivalNanos);
    }
    long requestHash = GroupConflicts.hashResource(commit);
    Retry retry = pollRetry(requestHash, arrivalNanos, timing.getMaxCommitBackoffNanos());
    if (retry == null) {
      return Attempt.createFirst(arrivalNanos);
    }
    // If this request is a new call, the retry is still due, and the two exchange positions.
    addPossibleRetry(requestHash, arrivalNanos, retry.refusalNanos());
    return retry.attempt();
  }

  /** Returns whether a retry may still arrive that changes an offset of {@code commit}. */
  boolean expectsOtherRetry(OffsetCommitRequestData commit) {
    long requestHash = GroupConflicts.hashResource(commit);
    return Stream.concat(expectedRetries.stream(), possibleRetries.stream())
            .anyMatch(retry -> retry.requestHash() != requestHash)
        && refusedOffsets.mayHaveOtherValue(commit);
  }

  private @Nullable Retry pollRetry(long requestHash, long arrivalNanos, long backoffNanos) {
    List<Retry> matches = listMatches(expectedRetries, requestHash, arrivalNanos);
    if (!matches.isEmpty()) {
      expectedRetries.remove(matches.get(0));
      return matches.get(0);
    }
    matches = listMatches(possibleRetries, requestHash, arrivalNanos);
    if (matches.stream().anyMatch(retry -> arrivalNanos < retry.refusalNanos() + backoffNanos)) {
      Retry earliest =
          Collections.min(
              matches, Comparator.comparingLong(retry -> retry.attempt().firstArrivalNanos()));
      possibleRetries.remove(earliest);
      return earliest;
    }
    possibleRetries.removeIf(retry -> retry.requestHash() == requestHash);
    return null;
  }

  private void addPossibleRetry(long requestHash, long firstArrivalNanos, long refusalNanos) {
    var attempt = new Attempt(1, firstArrivalNanos, /* isAmbiguous= */ true);
    addRetry(possibleRetries, new Retry(requestHash, attempt, refusalNanos));
  }

  private static List<Retry> listMatches(
      Queue<Retry> retries, long requestHash, long arrivalNanos) {
    return retries.stream()
        .filter(retry -> retry.requestHash() == requestHash && retry.refusalNanos() < arrivalNanos)
        .toList();
  }

  private static void addRetry(Queue<Retry> retries, Retry retry) {
    retries.add(retry);
    if (retries.size() > KafkaConnection.MAX_PIPELINED_COMMITS) {
      retries.remove();
    }
  }
}
