package io.verdict.cli;

import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toSet;

import io.verdict.client.ToolRequests;
import io.verdict.client.TopicDescription;
import io.verdict.client.VerdictAdmin;
import io.verdict.protocol.message.HealthMessage.LedGroup;
import io.verdict.protocol.metadata.AdminOperation;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code verdict topic}. */
@Command(name = "topic", description = "Manage topics.")
final class TopicCommand {
  private static final long RESPONSE_TIMEOUT_SECONDS = 5;
  private static final String CONFIG_HELP = "A setting, such as retention.ms=86400000.";

  record TopicList(List<String> topics) {}

  record Deletion(String name, boolean deleted) {}

  @Command(name = "create", description = "Create a topic.")
  void createTopic(
      @Parameters(paramLabel = "NAME") String name,
      @Option(
              names = "--partitions",
              paramLabel = "N",
              required = true,
              description = "The partition count.")
          int partitionCount,
      @Option(
              names = "--replication-factor",
              paramLabel = "N",
              description = "Replicas per partition. Default: 3.")
          @Nullable Integer replicationFactor,
      @Option(names = "--config", paramLabel = "NAME=VALUE", description = CONFIG_HELP)
          @Nullable Map<String, String> configs,
      @Mixin ClientOptions client,
      @Mixin OutputOptions output)
      throws IOException {
    if (partitionCount < 1 || (replicationFactor != null && replicationFactor < 1)) {
      throw new IllegalArgumentException("--partitions and --replication-factor must be positive");
    }
    try (VerdictAdmin admin = client.openAdmin()) {
      admin.performOperation(
          new AdminOperation.CreateTopic(
              name,
              partitionCount,
              Objects.requireNonNullElse(replicationFactor, AdminOperation.USE_DEFAULT),
              Objects.requireNonNullElse(configs, Map.of())));
      output.printReport(
          admin.describeTopic(name),
          () -> "Created topic %s with %d partitions.".formatted(name, partitionCount));
    }
  }

  @Command(name = "list", description = "List the topics.")
  void listTopics(@Mixin ClientOptions client, @Mixin OutputOptions output) throws IOException {
    try (VerdictAdmin admin = client.openAdmin()) {
      List<String> names = admin.listTopics();
      if (output.json || !names.isEmpty()) {
        output.printReport(new TopicList(names), () -> String.join("\n", names));
      }
    }
  }

  @Command(name = "describe", description = "Show a topic's settings, leaders and replicas.")
  void describeTopic(
      @Parameters(paramLabel = "NAME") String name,
      @Mixin ClientOptions client,
      @Mixin OutputOptions output)
      throws IOException {
    try (VerdictAdmin admin = client.openAdmin()) {
      TopicDescription topic = confirmQuorums(admin, admin.describeTopic(name));
      output.printReport(topic, () -> formatTopic(topic));
    }
  }

  @Command(name = "alter", description = "Add partitions to a topic, or change its settings.")
  void alterTopic(
      @Parameters(paramLabel = "NAME") String name,
      @Option(
              names = "--partitions",
              paramLabel = "N",
              description = "The new partition count. Most keys then map to other partitions.")
          @Nullable Integer partitionCount,
      @Option(names = "--config", paramLabel = "NAME=VALUE", description = CONFIG_HELP)
          @Nullable Map<String, String> configs,
      @Option(
              names = "--delete-config",
              paramLabel = "NAME",
              description = "A setting to reset to its default.")
          @Nullable List<String> resetNames,
      @Mixin ClientOptions client,
      @Mixin OutputOptions output)
      throws IOException {
    if (partitionCount == null && configs == null && resetNames == null) {
      throw new IllegalArgumentException("Give --partitions, --config or --delete-config");
    }
    if (partitionCount != null && (configs != null || resetNames != null)) {
      throw new IllegalArgumentException(
          "Change --partitions and settings in separate commands, since either can fail alone");
    }
    try (VerdictAdmin admin = client.openAdmin()) {
      if (partitionCount != null) {
        admin.growTopic(name, partitionCount);
      } else {
        admin.configureTopic(
            name,
            Objects.requireNonNullElse(configs, Map.of()),
            Objects.requireNonNullElse(resetNames, List.of()));
      }
      output.printReport(admin.describeTopic(name), () -> "Altered topic " + name + ".");
    }
  }

  @Command(name = "delete", description = "Delete a topic and its records.")
  void deleteTopic(
      @Parameters(paramLabel = "NAME") String name,
      @Mixin ClientOptions client,
      @Mixin OutputOptions output)
      throws IOException {
    try (VerdictAdmin admin = client.openAdmin()) {
      admin.deleteTopic(name);
      output.printReport(new Deletion(name, true), () -> "Deleted topic " + name + ".");
    }
  }

  /** Asks the leaders, because a live broker with an empty disk adds nothing to a majority. */
  private static TopicDescription confirmQuorums(VerdictAdmin admin, TopicDescription topic) {
    Map<Integer, CompletableFuture<IntPredicate>> quorumsByLeaderId = new HashMap<>();
    for (TopicDescription.Partition partition : topic.partitions()) {
      if (partition.hasQuorum() && partition.leaderId() >= 0) {
        quorumsByLeaderId.computeIfAbsent(
            partition.leaderId(), nodeId -> queryQuorums(admin, nodeId));
      }
    }
    List<TopicDescription.Partition> partitions = new ArrayList<>();
    for (TopicDescription.Partition partition : topic.partitions()) {
      CompletableFuture<IntPredicate> quorums = quorumsByLeaderId.get(partition.leaderId());
      partitions.add(
          new TopicDescription.Partition(
              partition.partition(),
              partition.groupId(),
              partition.leaderId(),
              partition.leaderEpoch(),
              partition.replicaIds(),
              partition.hasQuorum() && quorums != null && quorums.join().test(partition.groupId()),
              partition.addingReplicaIds()));
    }
    return new TopicDescription(topic.name(), topic.topicId(), topic.configs(), partitions);
  }

  /** Returns which groups a node leads with a quorum: none if it is silent. */
  private static CompletableFuture<IntPredicate> queryQuorums(VerdictAdmin admin, int nodeId) {
    return new ToolRequests(admin)
        .getGroupStates(nodeId)
        .<IntPredicate>thenApply(
            states -> states.ledGroups().stream().map(LedGroup::groupId).collect(toSet())::contains)
        .completeOnTimeout(groupId -> false, RESPONSE_TIMEOUT_SECONDS, TimeUnit.SECONDS)
        .exceptionally(failure -> groupId -> false);
  }

  private static String formatTopic(TopicDescription topic) {
    String rowFormat = "\n%9s  %6s  %5s  %-6s  %s";
    StringBuilder text = new StringBuilder("topic: " + topic.name() + "\nid: " + topic.topicId());
    if (topic.configs().isEmpty()) {
      text.append("\nThe settings are hidden; they need describe_configs on the topic.");
    }
    new TreeMap<>(topic.configs())
        .forEach((name, value) -> text.append('\n').append(name).append(": ").append(value));
    text.append('\n');
    text.append(String.format(rowFormat, "PARTITION", "LEADER", "EPOCH", "QUORUM", "REPLICAS"));
    for (TopicDescription.Partition partition : topic.partitions()) {
      text.append(
          String.format(
              rowFormat,
              partition.partition(),
              partition.leaderId() < 0 ? "none" : partition.leaderId(),
              partition.leaderEpoch(),
              partition.hasQuorum() ? "yes" : "no",
              partition.replicaIds().stream().map(String::valueOf).collect(joining(","))));
      if (!partition.addingReplicaIds().isEmpty()) {
        text.append("  copying to ").append(partition.addingReplicaIds());
      }
    }
    return text.toString();
  }
}
