package io.verdict.jdbc;

import io.verdict.jdbc.PostgresqlSession.Timeline;
import io.verdict.protocol.transaction.TransactionHandle;
import java.sql.SQLException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import javax.transaction.xa.XAException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds this instance's branches that a promoted standby lacks. A branch whose position follows the
 * promotion's is lost. The standby has seen the transaction id of any other branch, so it has not
 * assigned that id again, and the id's status is the branch's.
 */
final class FailoverDetector {
  private static final int MAX_BRANCH_COUNT = 100_000;
  private static final Logger LOGGER = LoggerFactory.getLogger(FailoverDetector.class);

  private static final class Branch {
    final TransactionHandle handle;
    final WalPosition position;
    final long addedNanos = System.nanoTime();

    /** The latest timeline that is known to contain it. Only the resolver's thread changes it. */
    long timeline;

    Branch(TransactionHandle handle, WalPosition position) {
      this.handle = handle;
      this.position = position;
      timeline = position.timeline();
    }
  }

  /** The latest prepared branches whose records may have committed. */
  private final Deque<Branch> branches = new ArrayDeque<>();

  synchronized void addBranch(TransactionHandle handle, WalPosition position) {
    if (branches.size() == MAX_BRANCH_COUNT) {
      branches.removeFirst();
    }
    branches.addLast(new Branch(handle, position));
  }

  /**
   * Returns each lost branch once, with the cause for its alert.
   *
   * @param connectNanos when the connection of {@code database} was requested
   * @throws SQLException if a later call has reached a later timeline, so that the resolver must
   *     reconnect. A new connection to an earlier timeline shows a return to a former primary
   */
  Map<TransactionHandle, XAException> takeLostBranches(
      PostgresqlSession database, long connectNanos, Timeline timeline) throws SQLException {
    List<Branch> unverified = listOtherTimelines(timeline.number(), connectNanos);
    Map<TransactionHandle, XAException> losses = new LinkedHashMap<>();
    if (unverified.isEmpty()) {
      return losses;
    }
    Set<Long> abortedIds =
        database.selectAbortedIds(
            unverified.stream().map(branch -> branch.position.transactionId()).toList());
    for (Branch branch : unverified) {
      if (branch.position.timeline() == timeline.number()) {
        branch.timeline = timeline.number(); // The application has returned to its server.
      } else if (branch.timeline + 1 != timeline.number() || timeline.startLsn().isEmpty()) {
        losses.put(branch.handle, createCause(XAException.XA_HEURHAZ, "may have lost", timeline));
      } else if (branch.position.lsn() > timeline.startLsn().getAsLong()
          || abortedIds.contains(branch.position.transactionId())) {
        losses.put(branch.handle, createCause(XAException.XA_HEURRB, "has lost", timeline));
      } else {
        branch.timeline = timeline.number();
      }
    }
    synchronized (this) {
      branches.removeIf(branch -> losses.containsKey(branch.handle));
    }
    LOGGER.warn(
        "The database has failed over to timeline {}, and may lack {} of this instance's latest {}"
            + " transactions",
        timeline.number(),
        losses.size(),
        unverified.size());
    return losses;
  }

  private synchronized List<Branch> listOtherTimelines(long timeline, long connectNanos)
      throws SQLException {
    Branch latest = branches.peekLast();
    if (latest != null && latest.timeline > timeline && latest.addedNanos - connectNanos >= 0) {
      throw new SQLException("The resolver's connection leads to a former primary");
    }
    return branches.stream().filter(branch -> branch.timeline != timeline).toList();
  }

  private static XAException createCause(int errorCode, String result, Timeline timeline) {
    XAException cause =
        new XAException(
            "The records have committed, but the database's failover to timeline %d %s the transaction"
                .formatted(timeline.number(), result));
    cause.errorCode = errorCode;
    return cause;
  }
}
