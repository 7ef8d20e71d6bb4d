package io.verdict.simulation;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;

import io.verdict.protocol.log.GroupIds;
import io.verdict.protocol.message.CoordinatorMessage.PushOutcome;
import io.verdict.protocol.message.Message;
import io.verdict.protocol.message.RaftMessage.GroupMessage;
import io.verdict.protocol.message.RaftMessage.Suspicion;
import io.verdict.protocol.message.RaftMessage.Vote;
import io.verdict.protocol.message.RaftMessage.VoteResponse;
import io.verdict.protocol.transaction.TransactionId;
import io.verdict.server.partition.Partition;
import io.verdict.server.raft.Replica;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/** The times of the steps of one shard's failover. It is created just before the fault. */
final class FailoverTimeline {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(2);

  enum Step {
    PRE_VOTE_SENT,
    VOTE_SENT,
    ELECTED,
    SERVING,
    FIRST_PUSH_SENT,
    /** No partition waits for an outcome of a write that it had at the fault. */
    RESOLVED
  }

  private record OpenWrite(Partition partition, TransactionId id) {}

  final List<String> electionMessages = new ArrayList<>();

  private final StormModel model;
  private final int shard;
  private final int groupId;
  private final SimulatedNode formerLeader;
  private final long formerTerm;
  private final long startNanos;
  private final Map<Step, Long> millisByStep = new EnumMap<>(Step.class);
  private List<OpenWrite> openWrites;

  FailoverTimeline(StormModel model, int shard, SimulatedNode formerLeader) {
    this.model = model;
    this.shard = shard;
    this.formerLeader = formerLeader;
    groupId = GroupIds.getShardGroupId(shard);
    formerTerm = requireNonNull(formerLeader.findReplica(groupId)).getTerm();
    startNanos = model.context.getNowNanos();
    openWrites = listOpenWrites();
    pollState();
  }

  long getMillis(Step step) {
    return requireNonNull(millisByStep.get(step), step.name());
  }

  void recordMessage(String sourceHost, String targetHost, Message message) {
    if (message instanceof GroupMessage groupMessage
        && groupMessage.groupId() == groupId
        && (message instanceof Suspicion
            || message instanceof Vote
            || message instanceof VoteResponse)) {
      electionMessages.add(
          "%d %s>%s %s".formatted(getElapsedMillis(), sourceHost, targetHost, message));
    }
    if (message instanceof Vote vote
        && vote.groupId() == groupId
        && !millisByStep.containsKey(Step.ELECTED)) {
      recordStep(vote.preVote() ? Step.PRE_VOTE_SENT : Step.VOTE_SENT);
    } else if (message instanceof PushOutcome push
        && push.transactionId().shard() == shard
        && millisByStep.containsKey(Step.ELECTED)
        && !sourceHost.equals(formerLeader.getHost())) {
      recordStep(Step.FIRST_PUSH_SENT);
    }
  }

  /** Returns each step's mean time since the fault, and in parentheses its longest. */
  static String formatMeans(List<FailoverTimeline> timelines) {
    return Arrays.stream(Step.values())
        .map(
            step -> {
              var statistics =
                  timelines.stream()
                      .filter(timeline -> timeline.millisByStep.containsKey(step))
                      .mapToLong(timeline -> timeline.getMillis(step))
                      .summaryStatistics();
              return statistics.getCount() == 0
                  ? ""
                  : "%s=%d(%d) "
                      .formatted(
                          step.name().toLowerCase(Locale.ROOT),
                          (long) statistics.getAverage(),
                          statistics.getMax());
            })
        .collect(joining("", "failovers=" + timelines.size() + " ", ""));
  }

  private void recordStep(Step step) {
    millisByStep.putIfAbsent(step, getElapsedMillis());
  }

  private long getElapsedMillis() {
    return (model.context.getNowNanos() - startNanos) / 1_000_000;
  }

  private void pollState() {
    for (SimulatedNode node : model.cluster.controllers) {
      Replica replica = node.findReplica(groupId);
      if (replica != null
          && replica.getTerm() > formerTerm
          && replica.getLeaderId() == node.getNodeId()) {
        recordStep(Step.ELECTED);
        if (replica.isLeader()) {
          recordStep(Step.SERVING);
        }
      }
    }
    openWrites = openWrites.stream().filter(FailoverTimeline::isOpen).toList();
    if (openWrites.isEmpty()) {
      recordStep(Step.RESOLVED);
    }
    if (!openWrites.isEmpty() || !millisByStep.containsKey(Step.SERVING)) {
      model.context.simulator.schedule(POLL_INTERVAL, this::pollState);
    }
  }

  private List<OpenWrite> listOpenWrites() {
    return model.cluster.getMetadata().getPartitions().stream()
        .map(
            metadata ->
                model.cluster.nodes.get(metadata.leaderId()).findPartition(metadata.groupId()))
        .filter(partition -> partition != null)
        .flatMap(
            partition ->
                partition.listOpenTransactions(Integer.MAX_VALUE).stream()
                    .map(open -> new OpenWrite(partition, open.transactionId())))
        .filter(write -> write.id().shard() == shard)
        .toList();
  }

  private static boolean isOpen(OpenWrite write) {
    var transaction = write.partition().getState().findTransaction(write.id());
    return transaction != null && transaction.isOpen();
  }
}
