package io.verdict.server.http;

import io.verdict.client.ClusterStatus;
import io.verdict.client.OpenTransaction;
import io.verdict.client.RecordPosition;
import io.verdict.protocol.LatencyHistogram;
import io.verdict.protocol.message.HealthMessage.CallReport;
import io.verdict.protocol.message.NodeMessage.NodeStatus;
import io.verdict.protocol.metadata.BrokerMetadata;
import io.verdict.server.health.ClusterSurvey;
import io.verdict.server.health.Problem;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The data of the status page.
 *
 * @param nodeId the node that serves the page
 * @param timeMs that node's monotonic time when the survey asked the nodes
 * @param ageMs the time since then
 */
record ClusterOverview(
    UUID clusterId,
    int nodeId,
    long timeMs,
    long ageMs,
    Problem.Status status,
    List<Problem> problems,
    int partitionCount,
    int offlinePartitionCount,
    List<ClusterStatus.Leader> leaders,
    List<NodeReport> nodes,
    double[] latencyBoundSeconds,
    List<BlockerReport> blockers) {
  private static final int MAX_POSITION_COUNT = 3;

  /** One node; {@code counters} is null if it did not answer in time. */
  record NodeReport(
      int id,
      boolean controller,
      boolean broker,
      String address,
      @Nullable String rack,
      boolean draining,
      @Nullable Counters counters) {}

  /** The counters of one run of a node, which {@code incarnation} identifies. */
  record Counters(
      String incarnation,
      int leaderCount,
      int underReplicatedCount,
      long[] decisionLatencyCounts,
      @Nullable CallReport calls) {}

  record BlockerReport(
      String handle,
      String owner,
      long ageMs,
      int partitionCount,
      List<RecordPosition> firstRecords) {}

  static ClusterOverview describeSample(
      HealthMonitor.Sample sample, int nodeId, Predicate<String> isTopicVisible) {
    ClusterSurvey survey = sample.survey();
    ClusterStatus cluster = survey.cluster();
    return new ClusterOverview(
        cluster.clusterId(),
        nodeId,
        TimeUnit.NANOSECONDS.toMillis(survey.queryNanos()),
        TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - survey.queryNanos()),
        sample.diagnosis().getStatus(),
        sample.diagnosis().getProblems(),
        cluster.partitionCount(),
        survey.countOfflinePartitions(),
        cluster.getElectedLeaders(),
        survey.nodes().stream().map(node -> describeNode(cluster, node)).toList(),
        LatencyHistogram.getBoundSeconds(),
        survey.blockers().stream()
            .map(blocker -> describeBlocker(blocker, isTopicVisible))
            .toList());
  }

  private static NodeReport describeNode(ClusterStatus cluster, ClusterSurvey.Node node) {
    Optional<BrokerMetadata> broker =
        cluster.brokers().stream().filter(each -> each.nodeId() == node.id()).findAny();
    NodeStatus status = node.status();
    return new NodeReport(
        node.id(),
        cluster.isController(node.id()),
        broker.isPresent(),
        cluster.getAddress(node.id()).toString(),
        broker.map(BrokerMetadata::rack).orElse(null),
        broker.map(BrokerMetadata::draining).orElse(false),
        status == null
            ? null
            : new Counters(
                Long.toHexString(status.incarnationId()),
                status.servingGroupCount(),
                status.underReplicatedGroupCount(),
                status.commitLatencyCounts(),
                node.health() == null ? null : node.health().calls()));
  }

  private static BlockerReport describeBlocker(
      ClusterSurvey.Blocker blocker, Predicate<String> isTopicVisible) {
    OpenTransaction open = blocker.transaction();
    return new BlockerReport(
        open.handle().toString(),
        blocker.owner(),
        open.age().toMillis(),
        open.firstRecords().size() + open.hiddenPartitionCount(),
        open.firstRecords().stream()
            .filter(position -> isTopicVisible.test(position.topic()))
            .limit(MAX_POSITION_COUNT)
            .toList());
  }
}
