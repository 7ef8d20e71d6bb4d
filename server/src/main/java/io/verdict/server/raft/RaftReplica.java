package io.verdict.server.raft;

import static io.verdict.protocol.net.NodeIdentity.NO_NODE;
import static java.util.Objects.requireNonNull;

import io.verdict.protocol.ErrorCode;
import io.verdict.protocol.InvariantViolation;
import io.verdict.protocol.log.GroupIds;
import io.verdict.protocol.log.LogEntry;
import io.verdict.protocol.log.ReplicaId;
import io.verdict.protocol.message.RaftMessage.Append;
import io.verdict.protocol.message.RaftMessage.AppendResponse;
import io.verdict.protocol.message.RaftMessage.Fence;
import io.verdict.protocol.message.RaftMessage.FenceResponse;
import io.verdict.protocol.message.RaftMessage.FetchEntries;
import io.verdict.protocol.message.RaftMessage.FetchSnapshot;
import io.verdict.protocol.message.RaftMessage.FetchedEntries;
import io.verdict.protocol.message.RaftMessage.GroupMessage;
import io.verdict.protocol.message.RaftMessage.HealthReport;
import io.verdict.protocol.message.RaftMessage.NewerTerm;
import io.verdict.protocol.message.RaftMessage.ReplicaMissing;
import io.verdict.protocol.message.RaftMessage.Resign;
import io.verdict.protocol.message.RaftMessage.SnapshotChunk;
import io.verdict.protocol.message.RaftMessage.Vote;
import io.verdict.protocol.message.RaftMessage.VoteResponse;
import io.verdict.protocol.net.Connection;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One replica: its term, and the role that it has in that term. At most one of {@link Leader},
 * {@link Follower} and {@link Takeover} exists, and each ends with its term.
 */
final class RaftReplica implements Replica, GroupLog.Owner {
  private final RaftHost host;
  private final GroupLog storage;
  private final int groupId;
  private final RetentionPin retentionPin;

  /** Null only while the state machine, which needs this replica, is being created. */
  private @Nullable ReplicaLog log;

  /** Null for a partition. */
  private @Nullable Election election;

  private @Nullable Leader leader;
  private @Nullable Follower follower;
  private @Nullable Takeover takeover;
  private @Nullable SnapshotDownload download;
  private @Nullable LogExporter exporter;
  private @Nullable LogRepair repair;
  private @Nullable BaseIndexRequest baseIndexRequest;
  private int @Nullable [] targetIds;

  /** Whether the state machine has been told that this replica leads. */
  private boolean serving;

  private boolean closed;

  /** Whether this replica is in the host's flush queue. */
  boolean flushScheduled;

  /** Whether this replica is in the host's poll queue. */
  boolean pollScheduled;

  private record BaseIndexRequest(long id, LongConsumer callback) {}

  RaftReplica(RaftHost host, GroupLog storage) {
    this.host = host;
    this.storage = storage;
    groupId = storage.getGroupId();
    retentionPin = new RetentionPin(host, this, storage);
  }

  void open(StateMachine stateMachine) {
    log = new ReplicaLog(host, this, storage, stateMachine, storage.attach(this));
    log.commitEntries(storage.getRecoveredCommitIndex());
    if (!GroupIds.isPartition(groupId)) {
      election = new Election(host, this);
      host.schedulePoll(this);
    }
  }

  void close() {
    closed = true;
    serving = false;
    if (follower != null) {
      follower.getConnection().send(new ReplicaMissing(groupId, getTerm()));
    }
    endRole();
    cancelSnapshotDownload();
  }

  boolean isClosed() {
    return closed;
  }

  ReplicaLog getReplicaLog() {
    return requireNonNull(log);
  }

  @Nullable Leader getLeader() {
    return leader;
  }

  /** Returns whether commits wait for {@code nodeId} to catch up, as a voter or an appointee. */
  boolean isQuorumWaitingFor(int nodeId) {
    return leader != null ? leader.isQuorumWaitingFor(nodeId) : follower == null;
  }

  RetentionPin getRetentionPin() {
    return retentionPin;
  }

  Member getMember() {
    return new Member(host.getNodeId(), host.getDirectoryId(), getReplicaLog().getGeneration());
  }

  int[] getTargetIds() {
    return targetIds != null ? targetIds : getReplicaLog().getMembership().getNodeIds();
  }

  /** Returns the other nodes that are voters or should become voters. */
  List<Integer> getPeerIds() {
    IntStream voterIds = getReplicaLog().getMembership().voters().stream().mapToInt(Member::nodeId);
    return IntStream.concat(voterIds, Arrays.stream(getTargetIds()))
        .filter(nodeId -> nodeId != host.getNodeId())
        .distinct()
        .boxed()
        .toList();
  }

  void handleMessage(Connection connection, int senderId, GroupMessage message) {
    if (message.term() > getTerm() && !(message instanceof Vote vote && vote.preVote())) {
      startTerm(message.term(), NO_NODE);
    }
    if (closed) {
      return;
    }
    if (message.term() == getTerm()) {
      handleCurrentTermMessage(connection, senderId, message);
    } else if (message instanceof Append || message instanceof Fence) {
      connection.send(new NewerTerm(groupId, getTerm()));
    }
    if (!(message instanceof Append || message instanceof AppendResponse)) {
      handleAnyTermMessage(connection, senderId, message);
    }
  }

  private void handleCurrentTermMessage(Connection connection, int senderId, GroupMessage message) {
    if (message instanceof Append append) {
      followLeader(connection, senderId).handleAppend(connection, append);
    } else if (message instanceof AppendResponse response && leader != null) {
      leader.handleResponse(connection, senderId, response);
    } else if (message instanceof ReplicaMissing && leader != null) {
      Replicator replicator = leader.findReplicator(senderId);
      if (replicator != null) {
        replicator.handleReplicaMissing();
        host.schedulePoll(this);
      }
    } else if (message instanceof Fence fence) {
      host.runAfterSync(this, () -> answerFence(connection, fence));
    } else if (message instanceof FenceResponse response && takeover != null) {
      takeover.handleFenceResponse(connection, senderId, response);
    } else if (message instanceof Resign resign && election != null) {
      election.handleResign(resign);
    }
  }

  private void handleAnyTermMessage(Connection connection, int senderId, GroupMessage message) {
    if (message instanceof Vote vote && election != null) {
      election.handleVote(connection, senderId, vote);
    } else if (message instanceof VoteResponse response && election != null) {
      election.handleVoteResponse(connection, response);
    } else if (message instanceof HealthReport report && election != null) {
      election.getHealth().handleReport(senderId, report);
    } else if (message instanceof FetchEntries request) {
      getExporter().handleFetchEntries(connection, senderId, request.firstIndex());
    } else if (message instanceof FetchSnapshot request) {
      getExporter().handleFetchSnapshot(connection, senderId, request);
    } else if (message instanceof SnapshotChunk chunk) {
      if (baseIndexRequest != null && baseIndexRequest.id() == chunk.requestId()) {
        baseIndexRequest.callback().accept(chunk.snapshotIndex());
      }
      if (repair != null) {
        repair.handleChunk(chunk);
      }
      if (download != null) {
        download.handleChunk(chunk);
      }
    } else if (message instanceof FetchedEntries response) {
      if (repair != null) {
        repair.handleEntries(senderId, response);
      }
      if (takeover != null) {
        takeover.handleEntries(senderId, response);
      }
    }
  }

  private Follower followLeader(Connection connection, int leaderId) {
    if (follower == null) {
      follower = new Follower(host, this, leaderId, connection);
    }
    InvariantViolation.check(
        leader == null && takeover == null && follower.getLeaderId() == leaderId,
        "Two leaders in one term: groupId=%d, term=%d, secondLeaderId=%d",
        groupId,
        getTerm(),
        leaderId);
    if (election != null) {
      election.onLeaderContact();
    }
    return follower;
  }

  private void answerFence(Connection connection, Fence fence) {
    if (fence.term() == getTerm()) {
      ReplicaLog replicaLog = getReplicaLog();
      connection.send(
          new FenceResponse(
              groupId,
              fence.term(),
              replicaLog.getGeneration(),
              replicaLog.getLastIndex(),
              replicaLog.getLastTerm(),
              host.getStore().getSyncedWalPosition()));
    }
  }

  void handleConnectionClose(Connection connection) {
    if (election != null && follower != null && follower.getConnection().equals(connection)) {
      election.onLeaderLoss("the leader's connection closed");
    }
  }

  private LogExporter getExporter() {
    if (exporter == null) {
      exporter = new LogExporter(host, this);
    }
    return exporter;
  }

  /** Enters a later term. The caller waits for a sync if it makes a promise about that term. */
  void startTerm(long term, int votedFor) {
    storage.setTermAndVote(term, votedFor);
    if (follower != null) {
      // An idle leader sends no append that could be rejected.
      follower.getConnection().send(new NewerTerm(groupId, term));
    }
    if (election != null) {
      election.onTermChange();
    }
    endRole();
  }

  boolean hasVoted() {
    return storage.getVotedFor() != NO_NODE;
  }

  void recordVote(int nodeId) {
    storage.setTermAndVote(getTerm(), nodeId);
  }

  private void endRole() {
    follower = null;
    takeover = null;
    stopLeading();
  }

  void becomeLeader() {
    endRole();
    cancelSnapshotDownload();
    leader = new Leader(host, this);
    leader.start();
  }

  void stopLeading() {
    if (leader == null) {
      return;
    }
    leader.close();
    leader = null;
    if (election != null) {
      election.onLeadershipEnd();
    }
    if (serving) {
      serving = false;
      getReplicaLog().getStateMachine().onLeadershipLost();
    }
  }

  void onEntryApplied(long index, LogEntry entry) {
    if (leader != null) {
      leader.onEntryApplied(index, entry);
      if (index == leader.getTermStartIndex()) {
        serving = true;
        getReplicaLog().getStateMachine().onLeadershipGained();
      }
    }
  }

  void onEntriesSynced() {
    if (leader != null) {
      leader.advanceCommitIndex();
    } else if (follower != null) {
      follower.onEntriesSynced();
    }
  }

  void flush() {
    if (leader != null) {
      leader.flush();
    } else {
      getReplicaLog().syncEntries();
    }
  }

  /** Does the periodic work. Returns false once there is none left. */
  boolean poll(long nowNanos) {
    if (repair != null && !repair.poll(nowNanos)) {
      repair = null;
    }
    boolean pinned = retentionPin.poll(nowNanos);
    if (!pinned && exporter != null) {
      exporter.releaseSnapshot();
    }
    if (download != null) {
      download.poll(nowNanos);
    }
    if (takeover != null) {
      takeover.poll(nowNanos);
    }
    if (election != null) {
      election.poll(nowNanos);
    }
    boolean replicating = leader != null && leader.poll(nowNanos);
    return replicating
        || pinned
        || election != null
        || takeover != null
        || download != null
        || repair != null;
  }

  void downloadSnapshot(int sourceId) {
    if (download == null || (download.getSourceId() != sourceId && download.isStalled())) {
      download = new SnapshotDownload(host, this, sourceId, download);
      host.schedulePoll(this);
    }
  }

  boolean isDownloadingSnapshot() {
    return download != null && !download.isStalled();
  }

  void cancelSnapshotDownload() {
    if (download != null) {
      download.cancel();
      download = null;
    }
  }

  void onSnapshotDownloaded() {
    cancelSnapshotDownload();
    if (takeover != null) {
      takeover.advanceTakeover();
    }
  }

  /** Runs {@code action} outside the caller's stack, which may be that of the state machine. */
  private void runDeferred(Runnable action) {
    host.getLoop()
        .runBeforeFlush(
            () -> {
              if (!closed) {
                action.run();
              }
            });
  }

  /** Removes voters without their consent. The survivors' best log then wins as usual. */
  void removeLostVoters(Predicate<Member> isLost) {
    if (!getReplicaLog().overrideMembership(isLost) || leader == null) {
      return;
    }
    if (election != null) {
      stopLeading(); // A recovery is logged at the start of a term.
    } else {
      leader.appendMembership(getReplicaLog().getMembership());
    }
  }

  @Nullable Election getElection() {
    return election;
  }

  @Override
  public void transferLeadership(int nodeId) {
    runDeferred(
        () -> {
          if (election != null && leader != null) {
            election.getHandoverPolicy().startHandover(leader, nodeId, "a transfer was requested");
          }
        });
  }

  @Override
  public void acceptAppointment(long term) {
    InvariantViolation.check(election == null, "Appointment in elected groupId=%d", groupId);
    runDeferred(() -> startTakeover(term));
  }

  private void startTakeover(long term) {
    // The synced vote keeps a restarted leader from using its term for different entries.
    if (term < getTerm() || (term == getTerm() && hasVoted())) {
      return;
    }
    startTerm(term, host.getNodeId());
    if (closed) {
      return;
    }
    Takeover started = new Takeover(host, this);
    takeover = started;
    host.runAfterSync(
        this,
        () -> {
          if (started.equals(takeover)) {
            started.onTermSynced();
          }
        });
    host.schedulePoll(this);
    started.advanceTakeover();
  }

  @Override
  public void observeAppointment(long term) {
    runDeferred(
        () -> {
          if (term > getTerm()) {
            startTerm(term, NO_NODE);
          }
        });
  }

  @Override
  public void setTargetVoters(int[] nodeIds) {
    InvariantViolation.check(nodeIds.length > 0, "No target voters for groupId=%d", groupId);
    int[] sortedIds = Arrays.stream(nodeIds).sorted().distinct().toArray();
    if (!Arrays.equals(sortedIds, targetIds)) {
      targetIds = sortedIds;
      host.getPeerMonitor().invalidatePeers();
      if (leader != null) {
        leader.updateReplicators();
      }
    }
  }

  @Override
  public int getGroupId() {
    return groupId;
  }

  @Override
  public long getTerm() {
    return storage.getCurrentTerm();
  }

  @Override
  public int getLeaderId() {
    if (leader != null) {
      return host.getNodeId();
    }
    return follower != null ? follower.getLeaderId() : NO_NODE;
  }

  @Override
  public boolean isLeader() {
    return serving;
  }

  @Override
  public boolean hasQuorum() {
    return serving && requireNonNull(leader).hasQuorum();
  }

  @Override
  public boolean isCutOff() {
    return leader != null
        ? !leader.isInContactWithMajority()
        : !host.getPeerMonitor().reachesMajority(getPeerIds());
  }

  @Override
  public ErrorCode getAppendError() {
    return serving ? requireNonNull(leader).getAppendError() : ErrorCode.NOT_LEADER;
  }

  @Override
  public long appendEntry(byte[] payload) {
    host.scheduleFlush(this);
    return appendEntryLazily(payload);
  }

  @Override
  public long appendEntryLazily(byte[] payload) {
    InvariantViolation.check(
        serving, "Append on a replica that does not lead: groupId=%d", groupId);
    return requireNonNull(leader).appendEntry(LogEntry.Type.COMMAND, payload);
  }

  @Override
  public long getLastIndex() {
    return storage.getLastIndex();
  }

  @Override
  public long getAppliedIndex() {
    return log == null ? 0 : log.getCommitIndex();
  }

  @Override
  public void confirmLeadership(Consumer<Boolean> callback) {
    if (serving) {
      requireNonNull(leader).confirmLeadership(callback);
    } else {
      host.getLoop().runBeforeFlush(() -> callback.accept(false));
    }
  }

  @Override
  public List<ReplicaId> getVoters() {
    return getReplicaLog().getCommittedMembership().getReplicaIds();
  }

  @Override
  public List<ReplicaId> getLatestVotersIfVoter() {
    return getReplicaLog().getLatestVotersWith(getMember());
  }

  @Override
  public long getSyncedIndex() {
    return getReplicaLog().getSyncedIndex();
  }

  @Override
  public long getReplicaLag(int nodeId) {
    if (leader == null) {
      return -1;
    }
    Replicator replicator = leader.findReplicator(nodeId);
    if (replicator == null || !replicator.isInContact()) {
      return nodeId == host.getNodeId() ? 0 : -1;
    }
    return Math.max(0, getAppliedIndex() - replicator.getMatchIndex());
  }

  @Override
  public LogReader getLogReader() {
    return retentionPin;
  }

  @Override
  public void requestPeerBaseIndexes(LongConsumer callback) {
    // An export is of the oldest snapshot, so its first chunk names the base index.
    long requestId = host.getLoop().getRandom().nextLong();
    baseIndexRequest = new BaseIndexRequest(requestId, callback);
    FetchSnapshot request = new FetchSnapshot(groupId, getTerm(), requestId, 0, 0, new byte[0]);
    getPeerIds().forEach(nodeId -> host.sendToNode(nodeId, groupId, request));
  }

  @Override
  public void readSegmentState(long baseIndex, Consumer<byte @Nullable []> callback) {
    storage.readSegmentSnapshot(
        baseIndex,
        snapshot ->
            callback.accept(snapshot == null ? null : SnapshotContent.decode(snapshot).state()));
  }

  @Override
  public Snapshot createSnapshot() {
    return getReplicaLog().createSnapshot();
  }

  @Override
  public void flushExternalState(Runnable onDurable) {
    StateMachine.ExternalState externalState = getReplicaLog().getStateMachine().getExternalState();
    if (externalState == null) {
      onDurable.run();
    } else {
      externalState.flush(onDurable);
    }
  }

  @Override
  public void onCorruption(long firstIndex, long lastIndex) {
    if (repair == null) {
      repair = new LogRepair(host, this, storage);
    }
    repair.addRange(firstIndex, lastIndex);
    host.schedulePoll(this);
  }
}
