package io.verdict.server.coordinator.state;

import com.google.common.collect.Lists;
import io.verdict.protocol.transaction.AbortReason;
import io.verdict.protocol.transaction.Decision;
import io.verdict.protocol.transaction.LostInterval;
import io.verdict.server.coordinator.format.StateLogEntry;
import io.verdict.server.coordinator.format.StateRecord;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * The losses of one shard's log, which restores and recoveries declare. It is replicated state.
 *
 * <p>At a loss, log time skips a random gap that is longer than any cluster runs. So a log time
 * that lost entries reported, also after an earlier restore of the same backup, is never a time of
 * this loss history. <em>Running time</em> is log time without the gaps.
 */
public final class DataLossHistory {
  /** 35 years. */
  private static final long MIN_GAP_MILLIS = 1L << 40;

  /**
   * At least 1,024 gaps fit below the ids of {@link
   * io.verdict.server.coordinator.format.OpenEndedTables}.
   */
  private static final long MAX_GAP_MILLIS = 1L << 52;

  private final List<Loss> losses;
  private long wallClockMillis;

  /**
   * A declared loss.
   *
   * @param logIndex the entry that declared it, which holds no decision
   * @param gapStartMillis the log time of the last entry that survived
   */
  public record Loss(
      long logIndex, long term, long gapStartMillis, long gapEndMillis, LostInterval interval) {}

  /** The stored form; {@code wallClockMillis} is the last that a leader logged, or 0. */
  record Image(long wallClockMillis, List<Loss> losses) {
    static final Image EMPTY = new Image(0, List.of());
  }

  DataLossHistory(Image image) {
    wallClockMillis = image.wallClockMillis();
    losses = new ArrayList<>(image.losses());
  }

  /**
   * Returns the entry that declares a loss after the log time {@code lastLogTimeMillis}.
   *
   * @param provenWallClockMillis starts the lost interval, so it must be from an entry that
   *     precedes every lost one. A deposed leader, or one that follows a rollback, logs later times
   */
  public static StateLogEntry createLossEntry(
      long lastLogTimeMillis,
      long provenWallClockMillis,
      List<StateRecord> records,
      RandomGenerator random) {
    long gapMillis = random.nextLong(MIN_GAP_MILLIS, MAX_GAP_MILLIS);
    List<StateRecord> datedRecords = new ArrayList<>(records);
    datedRecords.add(0, new StateRecord.SetWallClock(provenWallClockMillis));
    return new StateLogEntry(lastLogTimeMillis + gapMillis, 0, 0, datedRecords);
  }

  Image createImage() {
    return new Image(wallClockMillis, List.copyOf(losses));
  }

  /** Returns false once the log holds a record of cluster version 2. */
  public boolean isEmpty() {
    return wallClockMillis == 0 && losses.isEmpty();
  }

  /** Returns the last time that the log states, or 0. */
  public long getWallClockMillis() {
    return wallClockMillis;
  }

  void setWallClock(long millis) {
    wallClockMillis = millis;
  }

  void addLoss(
      long logIndex, StateRecord.DeclareLoss record, long gapStartMillis, long gapEndMillis) {
    long endMillis = record.wallClockMillis();
    LostInterval interval = new LostInterval(Math.min(wallClockMillis, endMillis), endMillis);
    losses.add(new Loss(logIndex, record.term(), gapStartMillis, gapEndMillis, interval));
    wallClockMillis = endMillis;
  }

  public List<LostInterval> getLostIntervals() {
    return losses.stream().map(Loss::interval).toList();
  }

  public List<Loss> getLosses() {
    return List.copyOf(losses);
  }

  public @Nullable Loss getLastLoss() {
    return findLastLossBefore(Long.MAX_VALUE);
  }

  public @Nullable Loss findLastLossBefore(long logIndex) {
    return Lists.reverse(losses).stream()
        .filter(loss -> loss.logIndex() < logIndex)
        .findFirst()
        .orElse(null);
  }

  /**
   * Returns whether {@code decision} is only the presumed abort with which a loss closed an epoch.
   */
  boolean isPresumedByLoss(Decision decision) {
    return decision.isAbortedFor(AbortReason.FENCED)
        && losses.stream().anyMatch(loss -> loss.logIndex() == decision.logIndex());
  }

  public boolean isInGap(long logTimeMillis) {
    return losses.stream()
        .anyMatch(
            loss -> loss.gapStartMillis() < logTimeMillis && logTimeMillis < loss.gapEndMillis());
  }

  /**
   * Returns whether a log time is within {@code marginMillis} of a gap's edge after {@code first}'s
   * start.
   */
  public boolean isNearTimeAfter(Loss first, long logTimeMillis, long marginMillis) {
    return losses.stream()
        .flatMapToLong(loss -> LongStream.of(loss.gapStartMillis(), loss.gapEndMillis()))
        .anyMatch(
            edgeMillis ->
                edgeMillis >= first.gapEndMillis()
                    && Math.abs(edgeMillis - logTimeMillis) <= marginMillis);
  }

  long toRunningTime(long logTimeMillis) {
    long runningMillis = logTimeMillis;
    for (Loss loss : losses) {
      runningMillis -=
          Math.max(0, Math.min(logTimeMillis, loss.gapEndMillis()) - loss.gapStartMillis());
    }
    return runningMillis;
  }

  /** Returns the log time that is {@code ageMillis} of running time earlier, and at least 0. */
  public long subtractAge(long logTimeMillis, long ageMillis) {
    long resultMillis = Math.max(0, toRunningTime(logTimeMillis) - ageMillis);
    for (Loss loss : losses) {
      if (resultMillis > loss.gapStartMillis()) {
        resultMillis += loss.gapEndMillis() - loss.gapStartMillis();
      }
    }
    return resultMillis;
  }
}
