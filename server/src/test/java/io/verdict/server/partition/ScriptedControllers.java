package io.verdict.server.partition;

import io.verdict.protocol.log.ReplicaId;
import io.verdict.protocol.message.DecisionReadMessage.DecisionRead;
import io.verdict.protocol.message.DecisionReadMessage.DecisionReadResult;
import io.verdict.protocol.message.DecisionReadMessage.Finding;
import io.verdict.protocol.message.Message;
import io.verdict.protocol.metadata.ClusterDescription;
import io.verdict.protocol.net.Connection;
import io.verdict.protocol.net.NodeIdentity;
import io.verdict.protocol.net.Peer;
import io.verdict.protocol.transaction.TransactionId;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** The three replicas of a {@link ScriptedShard}, as far as they answer evidence reads. */
public final class ScriptedControllers {
  public static final List<ReplicaId> VOTERS =
      List.of(new ReplicaId(100, 1), new ReplicaId(101, 1), new ReplicaId(102, 1));

  public final Set<Integer> respondingNodeIds = new TreeSet<>(List.of(100, 101, 102));

  /** By node id, a change to the answers of a replica that has applied every decision. */
  final Map<Integer, UnaryOperator<DecisionReadResult>> answerFilters = new HashMap<>();

  public long responseDelayNanos = 1_000_000;
  private final ScriptedShard shard;

  ScriptedControllers(ScriptedShard shard) {
    this.shard = shard;
  }

  /** Makes a replica report {@code finding} about every transaction. */
  public void setAnswer(int nodeId, long term, List<ReplicaId> voters, Finding finding) {
    answerFilters.put(
        nodeId,
        answer ->
            new DecisionReadResult(
                answer.readId(),
                term,
                voters,
                Collections.nCopies(answer.findings().size(), finding)));
  }

  List<ClusterDescription.Controller> listControllers() {
    return VOTERS.stream()
        .map(
            voter ->
                new ClusterDescription.Controller(
                    voter.nodeId(), BrokerProcess.getAddress(voter.nodeId())))
        .toList();
  }

  /** Returns null unless {@code nodeId} is a controller. */
  @Nullable Connection findConnection(BrokerProcess broker, int nodeId) {
    if (!VOTERS.contains(new ReplicaId(nodeId, 1))) {
      return null;
    }
    return new RecordingConnection(
        new NodeIdentity(BrokerFixture.CLUSTER_ID, nodeId, 1, 1), Peer.ANONYMOUS) {
      @Override
      public void send(Message message) {
        if (message instanceof DecisionRead read
            && shard.isReachable
            && respondingNodeIds.contains(nodeId)) {
          DecisionReadResult answer = createAnswer(nodeId, read);
          broker.getLoop().schedule(responseDelayNanos, () -> deliverMessage(broker, answer));
        }
      }
    };
  }

  private DecisionReadResult createAnswer(int nodeId, DecisionRead read) {
    List<Finding> findings = new ArrayList<>();
    for (TransactionId id : read.transactionIds()) {
      Boolean committed = shard.outcomes.get(id);
      findings.add(
          committed == null ? Finding.NO_COMMIT : committed ? Finding.COMMITTED : Finding.ABORTED);
    }
    return answerFilters
        .getOrDefault(nodeId, UnaryOperator.identity())
        .apply(new DecisionReadResult(read.readId(), 1, VOTERS, findings));
  }
}
