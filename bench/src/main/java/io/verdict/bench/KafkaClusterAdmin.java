package io.verdict.bench;

import io.verdict.bench.driver.ClusterAdmin;
import io.verdict.bench.workload.Workload;
import io.verdict.bench.workload.Workload.Topic;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;

/** An Apache Kafka cluster. It does not report CPU time, so that is read from local processes. */
final class KafkaClusterAdmin implements ClusterAdmin {
  private static final int REPLICATION_FACTOR = 3;

  private final List<ProcessHandle> servers;
  private final Admin admin;

  KafkaClusterAdmin(Workload workload, BenchmarkOptions options) {
    servers =
        options.serverPids().stream()
            .map(
                pid ->
                    ProcessHandle.of(pid)
                        .orElseThrow(
                            () -> new IllegalArgumentException("No process has server pid " + pid)))
            .toList();
    admin = Admin.create(workload.createClientConfig(options.bootstrapServers()));
  }

  @Override
  public int countSocketsPerProducer() throws ExecutionException, InterruptedException {
    // The brokers, the bootstrap connection, the coordinator and the selector's descriptors.
    return countBrokers() + 5;
  }

  @Override
  public Map<String, Integer> listTopics() throws ExecutionException, InterruptedException {
    Map<String, Integer> partitionCounts = new HashMap<>();
    admin
        .describeTopics(admin.listTopics().names().get())
        .allTopicNames()
        .get()
        .forEach((name, topic) -> partitionCounts.put(name, topic.partitions().size()));
    return partitionCounts;
  }

  @Override
  public void createTopic(Topic topic, Map<String, String> properties)
      throws ExecutionException, InterruptedException {
    int replicaCount = Math.min(REPLICATION_FACTOR, countBrokers());
    Map<String, String> configs = new HashMap<>(properties);
    configs.putIfAbsent("min.insync.replicas", Integer.toString(replicaCount / 2 + 1));
    NewTopic newTopic = new NewTopic(topic.name(), topic.partitionCount(), (short) replicaCount);
    admin.createTopics(List.of(newTopic.configs(configs))).all().get();
  }

  @Override
  public Map<Long, Long> readCpuNanos() {
    Map<Long, Long> cpuNanos = new HashMap<>();
    for (ProcessHandle server : servers) {
      server.info().totalCpuDuration().ifPresent(cpu -> cpuNanos.put(server.pid(), cpu.toNanos()));
    }
    return cpuNanos;
  }

  @Override
  public void close() {
    admin.close();
  }

  private int countBrokers() throws ExecutionException, InterruptedException {
    return admin.describeCluster().nodes().get().size();
  }
}
