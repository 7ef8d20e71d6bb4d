package io.verdict.server.broker;

import io.verdict.protocol.log.ReplicaId;
import io.verdict.protocol.message.EvidenceMessage.Evidence;
import io.verdict.protocol.message.EvidenceMessage.Finding;
import io.verdict.protocol.message.EvidenceMessage.ReadEvidence;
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
final class ScriptedControllers {
  static final List<ReplicaId> VOTERS =
      List.of(new ReplicaId(100, 1), new ReplicaId(101, 1), new ReplicaId(102, 1));

  final Set<Integer> respondingNodeIds = new TreeSet<>(List.of(100, 101, 102));

  /** By node id, a change to the answers of a replica that has applied every decision. */
  final Map<Integer, UnaryOperator<Evidence>> answerFilters = new HashMap<>();

  long responseDelayNanos = 1_000_000;
  private final ScriptedShard shard;

  ScriptedControllers(ScriptedShard shard) {
    this.shard = shard;
  }

  /** Makes a replica report {@code finding} about every transaction. */
  void setAnswer(int nodeId, long term, List<ReplicaId> voters, Finding finding) {
    answerFilters.put(
        nodeId,
        answer ->
            new Evidence(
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
        if (message instanceof ReadEvidence read
            && shard.isReachable
            && respondingNodeIds.contains(nodeId)) {
          Evidence answer = createAnswer(nodeId, read);
          broker.getLoop().schedule(responseDelayNanos, () -> deliverMessage(broker, answer));
        }
      }
    };
  }

  private Evidence createAnswer(int nodeId, ReadEvidence read) {
    List<Finding> findings = new ArrayList<>();
    for (TransactionId id : read.transactionIds()) {
      Boolean committed = shard.outcomes.get(id);
      findings.add(
          committed == null ? Finding.NO_COMMIT : committed ? Finding.COMMITTED : Finding.ABORTED);
    }
    return answerFilters
        .getOrDefault(nodeId, UnaryOperator.identity())
        .apply(new Evidence(read.readId(), 1, VOTERS, findings));
  }
}
