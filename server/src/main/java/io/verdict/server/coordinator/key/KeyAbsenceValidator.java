package io.verdict.server.coordinator.key;

import com.google.common.math.LongMath;
import io.verdict.protocol.ErrorCode;
import io.verdict.protocol.transaction.KeyAge;
import io.verdict.server.coordinator.CoordinatorConfig;
import io.verdict.server.coordinator.format.KeyRecord;
import io.verdict.server.coordinator.state.DataLossHistory;
import io.verdict.server.coordinator.state.KeyCutovers.Cutover;
import io.verdict.server.coordinator.state.ShardState;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Judges whether a key that is unused or closed is known never to have committed. It is not known
 * if a commit may have expired, may have been lost, or may be in the system that this cluster
 * replaced.
 */
record KeyAbsenceValidator(ShardState state, CoordinatorConfig config) {
  /**
   * A producer's log time is at most this old. Only a longer delay adds to a key's age, so that
   * retries get equal answers.
   */
  private static final long MAX_DELAY_ALLOWANCE_MILLIS = TimeUnit.MINUTES.toMillis(1);

  /** So small a part of a random gap that a log time of lost entries is hardly ever within it. */
  private static final long MAX_KEY_AGE_MILLIS = TimeUnit.DAYS.toMillis(365);

  /** Keeps the horizon at a fixed date once keys no longer expire. */
  private static final long MAX_DRIFT_MARGIN_MILLIS = TimeUnit.HOURS.toMillis(1);

  /**
   * Returns the age up to which no key has expired, which an earlier, shorter retention may limit.
   */
  private long getHorizonAgeMillis() {
    long retentionMillis = config.keyRetention().toMillis();
    return Math.min(retentionMillis, getSafeAgeMillis(state.getKeyHorizonMillis()));
  }

  /** Returns the age up to which no key has expired or precedes the cutover. */
  long getCoveredAgeMillis() {
    Cutover cutover = state.getKeyCutovers().getLastCutover();
    return Math.min(
        getHorizonAgeMillis(), cutover == null ? Long.MAX_VALUE : state.getAgeMillis(cutover));
  }

  /**
   * Returns whether a key without a stored commit may have been created before the cutover. A key
   * that was closed before a declaration keeps its answer.
   *
   * @param logTimeMillis a log time at which the key was at most {@code ageMillis} old
   */
  boolean mayPrecedeCutover(@Nullable KeyRecord record, long logTimeMillis, long ageMillis) {
    Cutover cutover = state.getKeyCutovers().findLastCutoverBefore(getLogIndexOrEnd(record));
    return cutover != null
        && !(record instanceof KeyRecord.Commit)
        && LongMath.saturatedAdd(ageMillis, state.getAgeMillis(logTimeMillis))
            > state.getAgeMillis(cutover);
  }

  /** Returns the age up to which no key has expired, was lost or precedes the cutover. */
  long getCompleteAgeMillis() {
    return Math.min(getCoveredAgeMillis(), getLossAgeMillis(state.getLossHistory().getLastLoss()));
  }

  /** Returns the log time from which a key's creation certainly follows the key horizon. */
  long getMinCreationMillis() {
    return state
        .getLossHistory()
        .subtractAge(state.getLogTimeMillis(), getSafeAgeMillis(state.getKeyHorizonMillis()));
  }

  /** Returns the age of a key now, allowing for the delay of its request. */
  long getCurrentAgeMillis(KeyAge age) {
    long delayMillis = state.getAgeMillis(age.logTimeMillis());
    long allowanceMillis = getDelayAllowanceMillis();
    return LongMath.saturatedAdd(
        age.ageMillis(), Math.max(delayMillis, allowanceMillis) - allowanceMillis);
  }

  /** Returns why {@code record} is no answer for a key that is {@code ageMillis} old, or NONE. */
  ErrorCode getAgeError(@Nullable KeyRecord record, long ageMillis) {
    if (record instanceof KeyRecord.Commit) {
      return ErrorCode.NONE;
    }
    if (ageMillis > getLossAgeMillis(findPrecedingLoss(record))) {
      return ErrorCode.OUTCOME_LOST;
    }
    return wasClosedInTime(record, ageMillis) || ageMillis <= getHorizonAgeMillis()
        ? ErrorCode.NONE
        : ErrorCode.EXPIRED;
  }

  /**
   * Returns why {@code record} is no answer for a key handle with {@code logTimeMillis}, or NONE.
   */
  ErrorCode getHandleError(
      @Nullable KeyRecord record, long logTimeMillis, boolean hasCreationTime) {
    if (record instanceof KeyRecord.Commit) {
      return mayHaveLostAnswer(record, logTimeMillis) ? ErrorCode.OUTCOME_LOST : ErrorCode.NONE;
    }
    if (mayHaveLostCommit(record, logTimeMillis)) {
      return ErrorCode.OUTCOME_LOST;
    }
    if (hasCreationTime && wasClosedInTime(record, state.getAgeMillis(logTimeMillis))) {
      return ErrorCode.NONE;
    }
    long horizonMillis =
        record instanceof KeyRecord.Closure closed
            ? closed.handleHorizonMillis()
            : state.getHandleHorizonMillis();
    return logTimeMillis < horizonMillis ? ErrorCode.EXPIRED : ErrorCode.NONE;
  }

  /** Returns whether a key of {@code ageMillis} was closed before any commit of it could expire. */
  private boolean wasClosedInTime(@Nullable KeyRecord record, long ageMillis) {
    if (!(record instanceof KeyRecord.Closure closed)) {
      return false;
    }
    // The drift margin grows, but must not revoke a creation time that the closure has checked.
    return ageMillis <= getSafeAgeMillis(closed.keyHorizonMillis())
        || (closed.minCreationMillis() != Long.MAX_VALUE
            && ageMillis <= state.getAgeMillis(closed.minCreationMillis()));
  }

  /**
   * Returns whether a handle may have had another answer before a loss that {@code commit} follows.
   */
  private boolean mayHaveLostAnswer(KeyRecord commit, long handleTimeMillis) {
    // A time beyond a gap that this log lacks is from another history, which may have closed the
    // key.
    if (handleTimeMillis - state.getLogTimeMillis() > MAX_KEY_AGE_MILLIS) {
      return true;
    }
    DataLossHistory.Loss loss = findPrecedingLoss(commit);
    // A later handle can lie in a gap: it was issued just before a later loss, or has its key's age
    // subtracted from its log time.
    return loss != null
        && mayHaveLostCommit(commit, handleTimeMillis)
        && !state.getLossHistory().isNearTimeAfter(loss, handleTimeMillis, MAX_KEY_AGE_MILLIS);
  }

  private boolean mayHaveLostCommit(@Nullable KeyRecord record, long handleTimeMillis) {
    DataLossHistory lossHistory = state.getLossHistory();
    DataLossHistory.Loss loss = findPrecedingLoss(record);
    // Only entries that were rolled back can have reported a time that this log has not reached.
    boolean isFutureTime = handleTimeMillis > state.getLogTimeMillis();
    if (loss == null) {
      // A key that was closed before every declared loss was closed in the lost entries too.
      return isFutureTime && lossHistory.getLastLoss() == null;
    }
    return isFutureTime
        || handleTimeMillis < loss.gapEndMillis()
        || lossHistory.isInGap(handleTimeMillis);
  }

  /** Returns the last loss during which the key was not closed yet. */
  private DataLossHistory.@Nullable Loss findPrecedingLoss(@Nullable KeyRecord record) {
    return state.getLossHistory().findLastLossBefore(getLogIndexOrEnd(record));
  }

  private static long getLogIndexOrEnd(@Nullable KeyRecord record) {
    return record != null && record.logIndex() > 0 ? record.logIndex() : Long.MAX_VALUE;
  }

  private long getLossAgeMillis(DataLossHistory.@Nullable Loss loss) {
    return loss == null ? Long.MAX_VALUE : state.getAgeMillis(loss.gapEndMillis());
  }

  /**
   * Returns the age up to which a key was certainly created after the log time {@code
   * horizonMillis}.
   */
  private long getSafeAgeMillis(long horizonMillis) {
    if (horizonMillis == 0) {
      return Long.MAX_VALUE;
    }
    long ageMillis = state.getAgeMillis(horizonMillis);
    long driftMillis =
        Math.min(CoordinatorConfig.getDriftMarginMillis(ageMillis), MAX_DRIFT_MARGIN_MILLIS);
    return Math.max(0, ageMillis - driftMillis - getDelayAllowanceMillis());
  }

  private long getDelayAllowanceMillis() {
    return Math.min(MAX_DELAY_ALLOWANCE_MILLIS, config.resolveWindow().toMillis());
  }
}
