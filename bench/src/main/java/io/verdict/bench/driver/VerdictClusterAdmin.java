package io.verdict.bench.driver;

import io.verdict.bench.workload.Workload;
import io.verdict.bench.workload.Workload.Topic;
import io.verdict.client.ClusterStatus;
import io.verdict.client.ToolRequests;
import io.verdict.client.TopicDescription;
import io.verdict.client.VerdictAdmin;
import io.verdict.protocol.message.NodeMessage.NodeStatus;
import io.verdict.protocol.net.Address;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;

/** A Verdict cluster, whose nodes report their own CPU time. */
public final class VerdictClusterAdmin implements ClusterAdmin {
  private static final long STATUS_TIMEOUT_MILLIS = 500;
  private static final long LIVENESS_TIMEOUT_MILLIS = 10_000;

  private final VerdictAdmin admin;
  private final ClusterStatus status;

  public VerdictClusterAdmin(Workload workload, String bootstrapServers) {
    admin = VerdictAdmin.open(workload.createClientConfig(bootstrapServers));
    try {
      status = admin.describeCluster();
    } catch (RuntimeException e) {
      admin.close();
      throw e;
    }
  }

  @Override
  public int countSocketsPerProducer() {
    // A client connects to each event loop of a node.
    int maxLoopCount =
        readNodeStatuses(STATUS_TIMEOUT_MILLIS).stream()
            .mapToInt(NodeStatus::loopCount)
            .max()
            .orElse(1);
    return status.getNodeIds().size() * maxLoopCount;
  }

  @Override
  public Map<String, Integer> listTopics() {
    Map<String, Integer> partitionCounts = new HashMap<>();
    for (String name : admin.listTopics()) {
      partitionCounts.put(name, admin.describeTopic(name).partitions().size());
    }
    return partitionCounts;
  }

  @Override
  public void createTopic(Topic topic, Map<String, String> properties) {
    admin.createTopic(topic.name(), topic.partitionCount(), properties);
  }

  @Override
  public Map<Long, Long> readCpuNanos() {
    return readNodeStatuses(STATUS_TIMEOUT_MILLIS).stream()
        .collect(Collectors.toMap(NodeStatus::incarnationId, NodeStatus::cpuNanos));
  }

  @Override
  public Map<Integer, Long> readIncarnationIds() {
    return readNodeStatuses(LIVENESS_TIMEOUT_MILLIS).stream()
        .collect(Collectors.toMap(NodeStatus::nodeId, NodeStatus::incarnationId));
  }

  @Override
  public Set<Address> getTracedAddresses() {
    Set<Address> addresses = new HashSet<>();
    status.brokers().forEach(broker -> addresses.add(broker.address()));
    status.controllers().forEach(controller -> addresses.add(controller.address()));
    return addresses;
  }

  @Override
  public List<Integer> getGroupIds(Topic topic) {
    return admin.describeTopic(topic.name()).partitions().stream()
        .map(TopicDescription.Partition::groupId)
        .toList();
  }

  /** Leaves out a node that is down or slow; its next CPU reading covers the gap. */
  private List<NodeStatus> readNodeStatuses(long timeoutMillis) {
    List<CompletableFuture<Optional<NodeStatus>>> requests =
        status.getNodeIds().stream()
            .map(
                nodeId ->
                    new ToolRequests(admin)
                        .getNodeStatusAsync(nodeId)
                        .thenApply(Optional::of)
                        .orTimeout(timeoutMillis, TimeUnit.MILLISECONDS)
                        .exceptionally(failure -> Optional.empty()))
            .toList();
    return requests.stream().flatMap(request -> request.join().stream()).toList();
  }

  @Override
  public void close() {
    admin.close();
  }
}
