package io.verdict.server.partition.deferral;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import io.verdict.protocol.cluster.ClusterView;
import io.verdict.protocol.log.GroupIds;
import io.verdict.protocol.log.ReplicaId;
import io.verdict.protocol.message.DecisionReadMessage.DecisionRead;
import io.verdict.protocol.message.DecisionReadMessage.DecisionReadResult;
import io.verdict.protocol.message.DecisionReadMessage.Finding;
import io.verdict.protocol.metadata.ClusterDescription;
import io.verdict.protocol.net.Connection;
import io.verdict.protocol.net.EventLoop;
import io.verdict.protocol.net.NodeIdentity;
import io.verdict.protocol.timing.TransactionTiming;
import io.verdict.protocol.transaction.TransactionId;
import io.verdict.server.runtime.LoopContext;
import io.verdict.server.runtime.ShardPacketBudget;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongSupplier;

/**
 * Asks the replicas of a shard about the blockers of one event loop, and counts their answers. Each
 * read has a higher id than those sent before it.
 */
public final class DecisionReadSender {

  /** Packets, not bytes, limit a busy broker, so each request also delays its next ones. */
  private static final long MIN_REQUEST_INTERVAL_NANOS = 500_000;

  /** This many transactions cost a controller about as much as a request's packets. */
  private static final int TRANSACTIONS_PER_REQUEST_COST = 50;

  private static final int MAX_TRANSACTIONS_PER_READ = 4_096;

  private final LoopContext context;
  private final EventLoop loop;
  private final ClusterView cluster;
  private final LongSupplier getReadIntervalNanos;
  private final Map<Integer, List<Blocker>> queuedBlockersByShard = new TreeMap<>();

  /** By id, oldest first. */
  private final Map<Long, Read> reads = new LinkedHashMap<>();

  private final Map<Integer, Read> lastConclusiveReadByShard = new HashMap<>();
  private long nextReadId;
  private long nextSendNanos;

  private record Read(
      int shard,
      long sendNanos,
      List<Blocker> blockers,
      Map<ReplicaId, DecisionReadResult> answers) {}

  DecisionReadSender(LoopContext context, LongSupplier getReadIntervalNanos) {
    this.getReadIntervalNanos = getReadIntervalNanos;
    this.context = context;
    this.loop = context.loop();
    this.cluster = context.cluster();
    this.nextSendNanos = loop.getMonotonicNanos();
  }

  /** Returns a value that separates the reads sent so far from all later ones. */
  long getNextReadId() {
    return nextReadId;
  }

  /** Includes {@code blocker} in a read whose id is at least {@link #getNextReadId}. */
  void requestDecisionRead(Blocker blocker) {
    if (queuedBlockersByShard.isEmpty()) {
      long delayNanos = nextSendNanos - loop.getMonotonicNanos();
      if (delayNanos > 0) {
        loop.schedule(delayNanos, this::sendReads);
      } else {
        loop.runBeforeFlush(this::sendReads);
      }
    }
    blocker.requestedReadId = Blocker.QUEUED;
    queuedBlockersByShard
        .computeIfAbsent(blocker.transaction.id.shard(), unused -> new ArrayList<>())
        .add(blocker);
  }

  private void sendReads() {
    long nowNanos = loop.getMonotonicNanos();

    long timeoutNanos = new TransactionTiming(cluster.getTiming()).getHoldTimeoutNanos();
    Iterator<Read> oldestReads = reads.values().iterator();
    while (oldestReads.hasNext() && nowNanos - oldestReads.next().sendNanos() > timeoutNanos) {
      oldestReads.remove();
    }
    long requestCount = 0;
    for (Map.Entry<Integer, List<Blocker>> queued : queuedBlockersByShard.entrySet()) {
      List<Integer> nodeIds = selectReplicas(queued.getKey(), nowNanos);
      requestCount +=
          nodeIds.size() * (1L + queued.getValue().size() / TRANSACTIONS_PER_REQUEST_COST);
      for (List<Blocker> blockers : Lists.partition(queued.getValue(), MAX_TRANSACTIONS_PER_READ)) {
        sendRead(queued.getKey(), nodeIds, blockers, nowNanos);
      }
    }
    queuedBlockersByShard.clear();
    nextSendNanos = nowNanos + computeIntervalNanos(requestCount);
  }

  /** Reads multiply when a controller is slow, and must not slow it further. */
  private long computeIntervalNanos(long requestCount) {
    long sharedIntervalNanos =
        ShardPacketBudget.DECISION_READ_INTERVAL_NANOS
            * cluster.getMetadata().getBrokers().size()
            * context.loopCount()
            / requireNonNull(cluster.getDescription()).controllers().size();
    return Math.min(
        requestCount * Math.max(sharedIntervalNanos, MIN_REQUEST_INTERVAL_NANOS),
        new TransactionTiming(cluster.getTiming()).getDecisionReadTimeoutNanos() / 4);
  }

  /** Returns the majority that has just answered first, or else all controllers. */
  private List<Integer> selectReplicas(int shard, long nowNanos) {
    Read last = lastConclusiveReadByShard.get(shard);
    return last != null && nowNanos - last.sendNanos() < getReadIntervalNanos.getAsLong() * 2
        ? last.answers().keySet().stream().map(ReplicaId::nodeId).toList()
        : requireNonNull(cluster.getDescription()).listKnownControllers().stream()
            .map(ClusterDescription.Controller::nodeId)
            .toList();
  }

  private void sendRead(int shard, List<Integer> nodeIds, List<Blocker> blockers, long nowNanos) {
    long readId = nextReadId++;
    reads.put(readId, new Read(shard, nowNanos, blockers, new LinkedHashMap<>()));
    List<TransactionId> ids = new ArrayList<>(blockers.size());
    for (Blocker blocker : blockers) {
      blocker.requestedReadId = readId;
      blocker.requestNanos = nowNanos;
      ids.add(blocker.transaction.id);
    }
    DecisionRead request = new DecisionRead(shard, readId, ids);
    for (int nodeId : nodeIds) {
      Connection connection = cluster.getConnection(nodeId, GroupIds.getShardGroupId(shard));
      if (connection != null && connection.isWritable()) {
        connection.send(request);
      }
    }
  }

  /**
   * Counts only answers with the same membership. If a majority of it has no later one, none has
   * been committed, so that majority overlaps every one that has committed an entry.
   */
  public void handleResult(Connection connection, DecisionReadResult result) {
    Read read = reads.get(result.readId());
    if (read == null) {
      return;
    }
    NodeIdentity sender = requireNonNull(connection.getPeer().node());
    read.answers().put(new ReplicaId(sender.nodeId(), sender.directoryId()), result);
    List<DecisionReadResult> answers =
        read.answers().values().stream()
            .filter(answer -> answer.voters().equals(result.voters()))
            .toList();
    boolean isComplete = true;
    for (int index = 0; index < read.blockers().size(); index++) {
      isComplete &= reportFinding(read.blockers().get(index), index, result, answers);
    }
    if (isComplete && answers.size() > result.voters().size() / 2) {
      lastConclusiveReadByShard.put(read.shard(), read);
    }
    if (isComplete || answers.size() == result.voters().size()) {
      reads.remove(result.readId());
    }
  }

  /** Returns whether the finding at {@code index} of {@code latest} is conclusive. */
  private static boolean reportFinding(
      Blocker blocker, int index, DecisionReadResult latest, List<DecisionReadResult> answers) {
    Finding finding = latest.findings().get(index);
    int agreeingCount = 0;
    for (DecisionReadResult answer : answers) {
      if (answer.findings().get(index) == finding
          && (finding != Finding.COMMIT_SYNCED || answer.term() == latest.term())) {
        agreeingCount++;
      }
    }
    boolean isMajority = agreeingCount > latest.voters().size() / 2;
    if (finding == Finding.NO_COMMIT && isMajority) {
      blocker.confirmRead(latest.readId());
    } else if (finding == Finding.COMMITTED || (finding == Finding.COMMIT_SYNCED && isMajority)) {
      blocker.recordOutcome(/* committed= */ true);
    } else if (finding == Finding.ABORTED) {
      blocker.recordOutcome(/* committed= */ false);
    } else {
      if (finding == Finding.NOT_IN_MEMORY && agreeingCount == 1) {
        blocker.inquireOutcome();
      }
      return false;
    }
    return true;
  }
}
