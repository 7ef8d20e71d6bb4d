package io.verdict.server.partition;

import io.verdict.protocol.ErrorCode;
import io.verdict.protocol.message.CoordinatorMessage.CheckProducer;
import io.verdict.protocol.message.CoordinatorMessage.InquireOutcome;
import io.verdict.protocol.message.CoordinatorMessage.ListOpenEpochs;
import io.verdict.protocol.message.CoordinatorMessage.LogTime;
import io.verdict.protocol.message.CoordinatorMessage.OpenEpochs;
import io.verdict.protocol.message.CoordinatorMessage.PrincipalEpochs;
import io.verdict.protocol.message.CoordinatorMessage.ProducerStatus;
import io.verdict.protocol.message.CoordinatorMessage.PushOutcome;
import io.verdict.protocol.message.CoordinatorMessage.RefreshProducer;
import io.verdict.protocol.message.Message;
import io.verdict.protocol.net.NodeIdentity;
import io.verdict.protocol.net.Peer;
import io.verdict.protocol.transaction.AbortReason;
import io.verdict.protocol.transaction.TransactionId;
import io.verdict.server.partition.producer.ProducerEpoch;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** A model of the state log: the first decision wins, and only decisions are answered. */
public final class ScriptedShard {
  public final Map<TransactionId, Boolean> outcomes = new LinkedHashMap<>();
  public final Map<TransactionId, AbortReason> abortReasons = new LinkedHashMap<>();
  public final Map<ProducerEpoch, ErrorCode> producerErrors = new HashMap<>();
  public final ScriptedControllers controllers = new ScriptedControllers(this);
  public boolean isReachable = true;
  boolean answersProbes = true;

  /** The producers whose epoch 1 is in every list. */
  public long[] listedProducerIds = {};

  public int listCount;
  public int checkCount;
  public int inquiryCount;

  private final BrokerFixture fixture;
  private final RecordingConnection connection =
      new RecordingConnection(
          new NodeIdentity(BrokerFixture.CLUSTER_ID, 100, 1, 1), Peer.ANONYMOUS);

  ScriptedShard(BrokerFixture fixture) {
    this.fixture = fixture;
  }

  /** Decides without telling the partition, and returns the outcome. */
  public boolean decideOutcome(TransactionId id, boolean committed) {
    return outcomes.computeIfAbsent(id, unused -> committed);
  }

  /** Decides, and pushes the outcome to the partition's leader. */
  public void pushOutcome(TransactionId id, boolean committed) {
    connection.deliverMessage(
        fixture.getLeaderNode(),
        new PushOutcome(BrokerFixture.GROUP_ID, id, decideOutcome(id, committed)));
    fixture.runForMillis(1);
  }

  public long getLogTimeMillis() {
    return fixture.simulator.getNowNanos() / 1_000_000;
  }

  void receiveMessage(BrokerProcess sender, Message message) {
    if (!isReachable) {
      return;
    }
    if (message instanceof CheckProducer check) {
      checkCount++;
      ErrorCode error =
          producerErrors.getOrDefault(
              new ProducerEpoch(check.producerId(), check.epoch()), ErrorCode.NONE);
      connection.deliverMessage(
          sender,
          new ProducerStatus(
              check.requestId(), check.producerId(), check.epoch(), error, Peer.ANONYMOUS));
    } else if (message instanceof ListOpenEpochs request) {
      listCount++;
      long[] producerIds = listedProducerIds.clone();
      int[] epochs = new int[producerIds.length];
      Arrays.fill(epochs, 1);
      connection.deliverMessage(
          sender,
          new OpenEpochs(
              request.requestId(),
              request.shard(),
              List.of(new PrincipalEpochs(Peer.ANONYMOUS, producerIds, epochs))));
    } else if (message instanceof RefreshProducer refresh) {
      connection.deliverMessage(sender, new LogTime(refresh.shard(), getLogTimeMillis()));
    } else if (message instanceof InquireOutcome inquiry) {
      inquiryCount++;
      TransactionId id = inquiry.transactionId();
      AbortReason reason = inquiry.abortReason();
      if (reason != null && outcomes.putIfAbsent(id, false) == null) {
        abortReasons.put(id, reason);
      }
      Boolean committed = outcomes.get(id);
      if (committed != null) {
        connection.deliverMessage(sender, new PushOutcome(inquiry.groupId(), id, committed));
      }
    }
  }
}
