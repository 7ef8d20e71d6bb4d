package io.verdict.bench.fault;

import com.google.common.base.Splitter;
import io.verdict.client.ClusterStatus.Leader;
import io.verdict.client.TopicDescription;
import io.verdict.protocol.net.NodeIdentity;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Pattern;

/** Nodes named by id or by role. Roles are resolved each time that a fault starts. */
public record FaultTarget(List<String> selectors) {
  private static final String FORMS =
      "a node id, all, controllers, brokers, controller-majority, metadata-leader,"
          + " shard-leader:SHARD, partition-leader:TOPIC:PARTITION,"
          + " partition-follower:TOPIC:PARTITION, rack:INDEX, site:INDEX, random-controller[:COUNT] or"
          + " random-broker[:COUNT]";
  private static final Pattern SELECTOR =
      Pattern.compile(
          "\\d{1,5}|all|controllers|brokers|controller-majority|metadata-leader"
              + "|(shard-leader|rack|site):\\d{1,5}|partition-(leader|follower):[\\w.-]+:\\d{1,9}"
              + "|random-(controller|broker)(:[1-9]\\d{0,4})?",
          Pattern.CASE_INSENSITIVE);

  public FaultTarget {
    for (String selector : selectors) {
      if (!SELECTOR.matcher(selector).matches()) {
        throw new IllegalArgumentException("target '" + selector + "' is not " + FORMS);
      }
    }
  }

  /** Parses selectors that are separated by commas. */
  public static FaultTarget parse(String text) {
    return new FaultTarget(Splitter.on(',').trimResults().splitToList(text));
  }

  /** Returns the ids in ascending order. No random selector draws one of {@code downNodeIds}. */
  public List<Integer> resolveNodeIds(FaultClient client, Set<Integer> downNodeIds, Random random)
      throws IOException {
    Set<Integer> nodeIds = new TreeSet<>();
    for (String selector : selectors) {
      nodeIds.addAll(resolveSelector(selector, client, downNodeIds, random));
    }
    if (nodeIds.contains(NodeIdentity.NO_NODE)) {
      throw new IOException("Target " + selectors + " has no leader");
    }
    if (!client.getNodeIds().containsAll(nodeIds)) {
      throw new IllegalArgumentException(
          "Target %s is not among the node ids %s".formatted(selectors, client.getNodeIds()));
    }
    return List.copyOf(nodeIds);
  }

  private static List<Integer> resolveSelector(
      String selector, FaultClient client, Set<Integer> downNodeIds, Random random)
      throws IOException {
    List<String> parts = Splitter.on(':').splitToList(selector);
    int number = parts.size() > 1 ? Integer.parseInt(parts.get(parts.size() - 1)) : 1;
    List<Integer> controllerIds = client.getControllerIds();
    return switch (parts.get(0).toLowerCase(Locale.ROOT)) {
      case "all" -> client.getNodeIds();
      case "controllers" -> controllerIds;
      case "brokers" -> client.getBrokerIds();
      case "controller-majority" ->
          drawNodeIds(controllerIds, controllerIds.size() / 2 + 1, downNodeIds, random);
      case "random-controller" -> drawNodeIds(controllerIds, number, downNodeIds, random);
      case "random-broker" -> drawNodeIds(client.getBrokerIds(), number, downNodeIds, random);
      case "metadata-leader" ->
          List.of(client.getAdmin().describeCluster().metadataLeader().nodeId());
      case "shard-leader" -> {
        List<Leader> leaders = client.getAdmin().describeCluster().shardLeaders();
        yield List.of(getElement(leaders, number, selector).nodeId());
      }
      case "partition-leader", "partition-follower" -> {
        TopicDescription topic = client.getAdmin().describeTopic(parts.get(1));
        TopicDescription.Partition partition = getElement(topic.partitions(), number, selector);
        yield parts.get(0).equalsIgnoreCase("partition-leader")
            ? List.of(partition.leaderId())
            : partition.replicaIds().stream()
                .filter(nodeId -> nodeId != partition.leaderId())
                .limit(1)
                .toList();
      }
      case "rack" -> getElement(client.getRacks(), number, selector);
      case "site" -> {
        List<List<Integer>> racks = client.getRacks();
        List<Integer> nodeIds = new ArrayList<>(getElement(racks, number, selector));
        for (int index = number; index < controllerIds.size(); index += racks.size()) {
          nodeIds.add(controllerIds.get(index));
        }
        yield nodeIds;
      }
      default -> List.of(Integer.parseInt(selector));
    };
  }

  private static <T> T getElement(List<T> elements, int index, String selector) {
    if (index >= elements.size()) {
      throw new IllegalArgumentException(
          "Target '%s' needs an index below %d".formatted(selector, elements.size()));
    }
    return elements.get(index);
  }

  private static List<Integer> drawNodeIds(
      List<Integer> nodeIds, int count, Set<Integer> downNodeIds, Random random)
      throws IOException {
    List<Integer> candidateIds = new ArrayList<>(nodeIds);
    candidateIds.removeAll(downNodeIds);
    if (candidateIds.size() < count) {
      throw new IOException(
          "Cannot draw %d of the running nodes %s".formatted(count, candidateIds));
    }
    Collections.shuffle(candidateIds, random);
    return candidateIds.subList(0, count);
  }
}
