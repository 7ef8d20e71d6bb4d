package io.verdict.server.controller;

import io.verdict.protocol.cluster.RequestTable;
import io.verdict.protocol.log.GroupIds;
import io.verdict.protocol.message.CoordinatorMessage.DeletionsMarked;
import io.verdict.protocol.message.CoordinatorMessage.MarkDeletions;
import io.verdict.protocol.metadata.TopicMetadata;
import io.verdict.server.runtime.LoopContext;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/**
 * Has every shard log a topic's partitions before the metadata log deletes them. A commit that
 * follows any sign of the deletion is then refused, even by a leader whose metadata lags.
 *
 * <p>A shard removes the marks of a topic that has no round, so a deletion may rely only on the
 * topic's current one.
 */
final class DeletionBarrier {
  private final LoopContext context;

  /** Keyed by request id. */
  private final RequestTable<Long, Round> requests;

  private final Map<String, Round> roundsByTopicName = new HashMap<>();

  private static final class Round {
    final TopicMetadata topic;
    final Runnable onComplete;
    int pendingShardCount;

    Round(TopicMetadata topic, Runnable onComplete, int shardCount) {
      this.topic = topic;
      this.onComplete = onComplete;
      pendingShardCount = shardCount;
    }
  }

  DeletionBarrier(LoopContext context) {
    this.context = context;
    requests = RequestTable.createForLeaders(context.loop(), context.cluster());
    context
        .dispatcher()
        .register(DeletionsMarked.class, (connection, response) -> handleResponse(response));
  }

  /** Replaces the completed round of {@code topic}, if it has one. */
  void startRound(TopicMetadata topic, Runnable onComplete) {
    int shardCount = Objects.requireNonNull(context.cluster().getDescription()).shardCount();
    Round round = new Round(topic, onComplete, shardCount);
    roundsByTopicName.put(topic.name(), round);
    for (int shard = 0; shard < shardCount; shard++) {
      long requestId = context.loop().getRandom().nextLong();
      requests.addRequest(
          requestId,
          GroupIds.getShardGroupId(shard),
          new MarkDeletions(requestId, shard, topic.groupIds()),
          round);
    }
  }

  boolean hasRound(String topicName) {
    return roundsByTopicName.containsKey(topicName);
  }

  boolean hasIncompleteRound(String topicName) {
    Round round = roundsByTopicName.get(topicName);
    return round != null && round.pendingShardCount > 0;
  }

  /** Returns whether every shard has marked all current partitions of {@code topic}. */
  boolean isMarked(TopicMetadata topic) {
    Round round = roundsByTopicName.get(topic.name());
    return round != null
        && round.pendingShardCount == 0
        && Arrays.equals(round.topic.groupIds(), topic.groupIds());
  }

  /** Abandons the rounds of all topics other than {@code topicNames}. */
  void retainRounds(Set<String> topicNames) {
    if (roundsByTopicName.keySet().retainAll(topicNames)) {
      requests.removeRequests(round -> !topicNames.contains(round.topic.name()));
    }
  }

  private void handleResponse(DeletionsMarked response) {
    RequestTable.Request<Round> request =
        requests.completeRequest(response.requestId(), response.error());
    if (request != null && --request.state.pendingShardCount == 0) {
      request.state.onComplete.run();
    }
  }
}
