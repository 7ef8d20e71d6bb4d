package io.verdict.testkit.workload;

import io.verdict.testkit.workload.Workload.Topic;
import java.util.Map;
import java.util.concurrent.ExecutionException;

/** What a benchmark needs from the cluster under test, besides producers and consumers. */
interface ClusterAdmin extends AutoCloseable {
  /** Returns an upper estimate of the connections that one producer opens. */
  int countSocketsPerProducer() throws ExecutionException, InterruptedException;

  /** Returns each existing topic's partition count. */
  Map<String, Integer> listTopics() throws ExecutionException, InterruptedException;

  void createTopic(Topic topic, Map<String, String> properties)
      throws ExecutionException, InterruptedException;

  /** Returns the CPU time of each server process that answers promptly, by a unique id. */
  Map<Long, Long> readCpuNanos() throws InterruptedException;

  @Override
  void close();
}
