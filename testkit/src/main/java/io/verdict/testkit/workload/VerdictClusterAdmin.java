package io.verdict.testkit.workload;

import io.verdict.client.ClusterStatus;
import io.verdict.client.VerdictAdmin;
import io.verdict.protocol.message.NodeMessage.NodeStatus;
import io.verdict.testkit.workload.Workload.Topic;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;

/** A Verdict cluster, whose nodes report their own CPU time. */
final class VerdictClusterAdmin implements ClusterAdmin {
  private static final long STATUS_TIMEOUT_MILLIS = 500;

  private final VerdictAdmin admin;
  private final ClusterStatus status;

  VerdictClusterAdmin(Workload workload, String bootstrapServers) {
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
    return status.getNodeIds().size() + status.shardLeaders().size();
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

  /** A node that is down or slow is left out; its next reading covers the gap. */
  @Override
  public Map<Long, Long> readCpuNanos() {
    List<CompletableFuture<NodeStatus>> requests =
        status.getNodeIds().stream()
            .map(admin::getNodeStatusAsync)
            .map(request -> request.orTimeout(STATUS_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS))
            .toList();
    Map<Long, Long> cpuNanos = new ConcurrentHashMap<>();
    for (CompletableFuture<NodeStatus> request : requests) {
      request
          .thenAccept(node -> cpuNanos.put(node.incarnationId(), node.cpuNanos()))
          .exceptionally(failure -> null)
          .join();
    }
    return cpuNanos;
  }

  @Override
  public void close() {
    admin.close();
  }
}
