package io.verdict.bench.driver;

import io.verdict.bench.workload.Workload.Topic;
import io.verdict.protocol.net.Address;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ExecutionException;

/** What a benchmark needs from the cluster under test, besides producers and consumers. */
public interface ClusterAdmin extends AutoCloseable {
  /** Returns an upper estimate of the connections that one producer opens. */
  int countSocketsPerProducer() throws ExecutionException, InterruptedException;

  /** Returns each existing topic's partition count. */
  Map<String, Integer> listTopics() throws ExecutionException, InterruptedException;

  void createTopic(Topic topic, Map<String, String> properties)
      throws ExecutionException, InterruptedException;

  /** Returns the CPU time of each server process that answers promptly, by a unique id. */
  Map<Long, Long> readCpuNanos() throws InterruptedException;

  /** Returns the id of the current process of each node that answers, by node id. */
  default Map<Integer, Long> readIncarnationIds() {
    return Map.of();
  }

  /** Returns the nodes that record trace events. */
  default Set<Address> getTracedAddresses() {
    return Set.of();
  }

  /** Returns the ids by which trace events name the partitions of {@code topic}. */
  default List<Integer> getGroupIds(Topic topic) {
    return List.of();
  }

  @Override
  void close();
}
