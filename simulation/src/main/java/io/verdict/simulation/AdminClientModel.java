package io.verdict.simulation;

import static java.util.Objects.requireNonNull;

import io.verdict.protocol.cluster.ClusterClient;
import io.verdict.protocol.metadata.AdminOperation;
import io.verdict.protocol.metadata.TopicMetadata;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.FindCoordinatorRequest.CoordinatorType;

/**
 * The only writer of a topic's existence, a setting and a group's offset. It abandons requests that
 * time out, and checks that none of them undoes a later one. Topic requests use both protocols.
 */
final class AdminClientModel implements SequentialClient.Step {
  private static final String TOPIC = "recreated";
  private static final String CONFIGURED_TOPIC = Topics.PERMANENT.get(1);
  private static final String CONFIG_KEY = "max.message.bytes";
  private static final String GROUP_ID = "group";

  private final RunContext context;
  private final SimulatedCluster cluster;
  private final KafkaProtocolClient client;
  private final ClusterClient nativeClient;
  private final boolean usesGroups;
  private boolean isCreationNext = true;
  private boolean isTopicStateKnown = true;
  private long requestedConfigValue = 1 << 20;
  private long observedConfigValue;
  private long requestedOffset;
  private long observedOffset = -1;

  AdminClientModel(SimulatedCluster cluster, KafkaProtocolClient client) {
    this.context = client.context;
    this.cluster = cluster;
    this.client = client;
    nativeClient =
        new ClusterClient(
            client.getLoop(),
            cluster.nodes.stream().map(node -> node.config.listener()).toList(),
            (connection, message) -> {},
            ClusterClient.Role.CLIENT);
    // The offsets topic has more partitions than all others together.
    usesGroups = context.drawEvent(0.3);
  }

  @Override
  public void runStep(Runnable onCompletion) {
    checkConfig();
    switch (context.random.nextInt(usesGroups ? 5 : 3)) {
      case 0, 1 -> createOrDeleteTopic(onCompletion);
      case 2 -> raiseConfig(onCompletion);
      case 3 -> commitOffset(onCompletion);
      default -> checkOffset(onCompletion);
    }
  }

  private void createOrDeleteTopic(Runnable onCompletion) {
    Errors redundantError =
        isCreationNext ? Errors.TOPIC_ALREADY_EXISTS : Errors.UNKNOWN_TOPIC_OR_PARTITION;
    sendOperation(
        isCreationNext ? Topics.createOperation(TOPIC, 1) : new AdminOperation.DeleteTopic(TOPIC),
        isCreationNext
            ? KafkaRequests.createTopicCreation(TOPIC)
            : KafkaRequests.createTopicDeletion(TOPIC),
        error -> {
          if (error == redundantError && isTopicStateKnown) {
            throw new AssertionError(
                "An abandoned request undid a topic's "
                    + (isCreationNext ? "deletion" : "creation"));
          }
          isTopicStateKnown = error == Errors.NONE;
          isCreationNext ^= error == Errors.NONE || error == redundantError;
          onCompletion.run();
        });
  }

  private void raiseConfig(Runnable onCompletion) {
    String value = Long.toString(++requestedConfigValue);
    sendOperation(
        new AdminOperation.ConfigureTopic(CONFIGURED_TOPIC, Map.of(CONFIG_KEY, value), List.of()),
        KafkaRequests.createConfigChange(CONFIGURED_TOPIC, CONFIG_KEY, value),
        error -> onCompletion.run());
  }

  private void checkConfig() {
    TopicMetadata topic = requireNonNull(cluster.getMetadata().getTopic(CONFIGURED_TOPIC));
    long value = Long.parseLong(topic.configs().getOrDefault(CONFIG_KEY, "0"));
    checkNotLower(CONFIG_KEY, observedConfigValue, value);
    observedConfigValue = value;
  }

  private void commitOffset(Runnable onCompletion) {
    client.sendToCoordinator(
        CoordinatorType.GROUP,
        GROUP_ID,
        KafkaRequests.createOffsetCommit(GROUP_ID, ++requestedOffset),
        (error, response) -> {
          if (error == Errors.NONE) {
            observedOffset = requestedOffset;
          }
          onCompletion.run();
        });
  }

  private void checkOffset(Runnable onCompletion) {
    client.sendToCoordinator(
        CoordinatorType.GROUP,
        GROUP_ID,
        KafkaRequests.createOffsetFetch(GROUP_ID),
        (error, response) -> {
          if (error == Errors.NONE) {
            long offset = KafkaRequests.getCommittedOffset(response);
            checkNotLower("the committed offset", observedOffset, offset);
            observedOffset = offset;
          }
          onCompletion.run();
        });
  }

  private static void checkNotLower(String name, long earlierValue, long value) {
    if (value < earlierValue) {
      throw new AssertionError(
          "An abandoned request lowered %s from %d to %d".formatted(name, earlierValue, value));
    }
  }

  private void sendOperation(
      AdminOperation operation, ApiMessage request, Consumer<Errors> callback) {
    if (context.drawEvent(0.6)) {
      client.sendToNode(
          client.drawBrokerId(), request, (error, response) -> callback.accept(error));
      return;
    }
    nativeClient.sendAdminRequest(
        operation,
        /* validateOnly= */ false,
        client.requestTimeout.toNanos(),
        response -> {
          context.writeTrace("%s: %s", operation, response);
          callback.accept(
              switch (response.error()) {
                case NONE -> Errors.NONE;
                case TOPIC_EXISTS -> Errors.TOPIC_ALREADY_EXISTS;
                case UNKNOWN_TOPIC -> Errors.UNKNOWN_TOPIC_OR_PARTITION;
                default -> Errors.REQUEST_TIMED_OUT;
              });
        });
  }
}
