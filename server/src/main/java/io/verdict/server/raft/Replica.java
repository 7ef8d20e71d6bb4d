package io.verdict.server.raft;

import io.verdict.protocol.ErrorCode;
import io.verdict.protocol.log.ReplicaId;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * This node's member of one Raft group. It is confined to its event loop. Appointments and
 * transfers take effect at the end of the iteration.
 */
public interface Replica {
  int getGroupId();

  long getTerm();

  /** Returns the monotonic time at which this replica entered its term, before any vote request. */
  long getTermStartNanos();

  /** Returns the leader of the current term, or -1 if it is unknown. */
  int getLeaderId();

  /** Returns whether this replica leads and has applied an entry of its own term. */
  boolean isLeader();

  /**
   * Returns whether this replica leads, is in contact with a majority, and is able to commit. It is
   * also false for an appointed leader whose disk stays stalled.
   */
  boolean hasQuorum();

  /**
   * Returns how far the lagging voters have come if a leader's quorum waits for them, or else 0.
   */
  long getCatchUpIndex();

  /** Returns whether so many of the other replicas are silent that the rest are no majority. */
  boolean isCutOff();

  /** Returns whether the peer {@code nodeId} is unconnected, or is silent or about to count so. */
  boolean isPeerUnheard(int nodeId);

  /** Returns NONE, or why a new request must be refused: NOT_LEADER, NO_QUORUM and so on. */
  ErrorCode getAppendError();

  /**
   * Returns whether this replica is elected, and full disks leave no majority with space. Unlike
   * {@link #getAppendError}, it tells that before the term's first commit.
   */
  boolean lacksMajorityWithSpace();

  /** See {@link GroupLog#invalidateSnapshot}. */
  void invalidateSnapshot();

  /** Returns {@link LogStore#isDiskFull} of this node. */
  boolean isDiskFull();

  /** Returns {@link LogStore#hasReserveForCopy} of this node. */
  boolean hasReserveForCopy();

  /**
   * Appends a command on the leader, which syncs and sends it in this iteration. That is possible
   * before {@link #isLeader}, and so before the inherited entries are applied.
   */
  long appendEntry(byte[] payload);

  /** Appends a command that is synced and sent with the next other entry, or within 250 ms. */
  long appendEntryLazily(byte[] payload);

  /** Prefetches what {@link #getAppendError} and the next append read. */
  default long prefetchAppend() {
    return 0;
  }

  long getLastIndex();

  long getAppliedIndex();

  long getSyncedIndex();

  /** Returns the term of an entry or, if it has been deleted, that of the last deleted one. */
  long getMaxEntryTerm(long index);

  /**
   * Reports true once a majority has confirmed, after this call, that this replica still leads, and
   * everything committed before the call is applied. Reports false if leadership, or contact with a
   * majority, is lost first; in the second case the term may continue, and the caller may ask
   * again.
   */
  void confirmLeadership(Consumer<Boolean> callback);

  /**
   * Fences the other replicas at {@code term} and adopts their best log, but leads only after
   * {@link #acceptAppointment} of that term. It has no effect unless {@code term} is new.
   */
  void prepareAppointment(long term);

  /** Returns whether a takeover of the current term still waits for {@link #acceptAppointment}. */
  boolean isAwaitingAppointment();

  /** Makes this replica the appointee of {@code term}. Calling it again has no effect. */
  void acceptAppointment(long term);

  /** Stops leading, or trying to lead, because another node was appointed for {@code term}. */
  void observeAppointment(long term);

  /** Hands an elected group's leadership to {@code nodeId}, or to the best follower if -1. */
  void transferLeadership(int nodeId);

  /**
   * Sets the nodes that should be the voters. While it leads, the replica adds learners, promotes
   * them and removes voters one at a time, and replaces a member whose directory id has changed.
   */
  void setTargetVoters(int[] nodeIds);

  /** Returns the voters of the latest committed membership. */
  List<ReplicaId> getVoters();

  /** Returns the voters of the latest membership in the log, or none unless this replica is one. */
  List<ReplicaId> getLatestVotersIfVoter();

  /** Returns how many committed entries the leader knows {@code nodeId} to lack, or -1. */
  long getReplicaLag(int nodeId);

  /** Returns whether this replica leads, and {@code nodeId} lacks at most a few recent entries. */
  boolean isInSync(int nodeId);

  LogReader getLogReader();

  /**
   * Asks the other replicas for their base indexes, and reports each answer until the next call.
   */
  void requestPeerBaseIndexes(LongConsumer callback);

  /** Asks a follower's leader for {@link StateMachine#getStartOffset}. It may not answer. */
  void requestLeaderStartOffset(LongConsumer callback);

  /** Reads the state machine's part of the snapshot at the head of a segment. */
  void readSegmentState(long baseIndex, Consumer<byte @Nullable []> callback);
}
