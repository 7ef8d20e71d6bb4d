package io.verdict.server.kafka.fetch;

import io.verdict.server.kafka.common.FailoverQueue;
import io.verdict.server.kafka.connection.ApiHandler;
import io.verdict.server.kafka.connection.KafkaConnection;
import io.verdict.server.kafka.connection.KafkaLoop;
import io.verdict.server.kafka.connection.KafkaRequest;
import io.verdict.server.kafka.connection.PartitionKey;
import io.verdict.server.kafka.connection.RefreshHold;
import io.verdict.server.kafka.proxy.ProxyForwarder;
import java.util.HashSet;
import java.util.Set;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchRequestData.FetchPartition;
import org.apache.kafka.common.message.FetchRequestData.FetchTopic;
import org.apache.kafka.common.message.FetchRequestData.ForgottenTopic;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.FetchMetadata;

/** Applies a Fetch request to its connection's session. */
final class FetchHandler implements ApiHandler<FetchRequestData> {
  private static final int FIRST_VERSION_WITH_TOPIC_IDS = 13;

  private final KafkaLoop loop;
  private final FetchNode node;
  private final ProxyForwarder proxy;
  private final BrokerFailureNotifier failureNotifier;

  FetchHandler(KafkaLoop loop, FetchNode node, ProxyForwarder proxy, FailoverQueue failovers) {
    this.loop = loop;
    this.node = node;
    this.proxy = proxy;
    this.failureNotifier = new BrokerFailureNotifier(loop.getContext(), failovers);
  }

  @Override
  public void handleRequest(KafkaRequest request, FetchRequestData data) {
    FetchSession session = getSession(request.getConnection());
    int epoch = data.sessionEpoch();
    boolean isFull = epoch == FetchMetadata.INITIAL_EPOCH || epoch == FetchMetadata.FINAL_EPOCH;
    boolean usesTopicIds = request.getVersion() >= FIRST_VERSION_WITH_TOPIC_IDS;
    Errors error =
        isFull ? Errors.NONE : session.advanceEpoch(data.sessionId(), epoch, usesTopicIds);
    if (error != Errors.NONE) {
      request.sendResponse(new FetchResponseData().setErrorCode(error.code()));
      return;
    }
    Set<PartitionKey> keys = new HashSet<>();
    for (FetchTopic topic : data.topics()) {
      for (FetchPartition partition : topic.partitions()) {
        PartitionKey key = new PartitionKey(topic.topic(), topic.topicId(), partition.partition());
        session.updatePartition(key, partition);
        if (isFull) {
          keys.add(key);
        }
      }
    }
    if (isFull) {
      RefreshHold.getAttached(request.getConnection()).recordFetch();
      session.resetSession(
          epoch == FetchMetadata.INITIAL_EPOCH
              ? loop.getEventLoop().getRandom().nextInt(1, Integer.MAX_VALUE)
              : FetchMetadata.INVALID_SESSION_ID,
          usesTopicIds,
          keys);
    } else {
      for (ForgottenTopic topic : data.forgottenTopicsData()) {
        for (int index : topic.partitions()) {
          session.removePartition(new PartitionKey(topic.topic(), topic.topicId(), index));
        }
      }
    }
    if (PositionValidation.getAttached(request).pollValidation()) {
      data.setMaxWaitMs(0);
    }
    session.startFetch(request, data, isFull);
  }

  /** A connection has one session, so sessions need no limit or eviction of their own. */
  private FetchSession getSession(KafkaConnection connection) {
    return connection.getAttachment(
        FetchSession.class,
        () ->
            new FetchSession(
                loop, node, failureNotifier, new ProxyWatcher(proxy, connection), connection));
  }
}
