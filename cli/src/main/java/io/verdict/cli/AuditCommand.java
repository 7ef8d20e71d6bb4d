package io.verdict.cli;

import io.verdict.client.ClusterStatus;
import io.verdict.client.ToolRequests;
import io.verdict.client.TopicDescription;
import io.verdict.client.VerdictAdmin;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletionService;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "audit",
    description =
        "Compare the markers of every partition replica with the decisions in the state log. It"
            + " changes nothing, and reads all retained records from the brokers' disks.",
    exitCodeListHeading = "Exit codes:%n",
    exitCodeList = {
      "0:every replica agrees with the state log",
      "1:a disagreement, a commit whose records a recovery lost, or an error",
      "2:invalid arguments",
      "4:none was found, but the state log has lost an outcome, a replica could not be read, a partition was recovered or has no leader, or a topic may not be described"
    })
final class AuditCommand implements Callable<Integer> {
  private static final int MAX_THREAD_COUNT = 64;

  @Mixin ClientOptions client = new ClientOptions();
  @Mixin OutputOptions output = new OutputOptions();

  @Option(
      names = "--topic",
      paramLabel = "NAME",
      description = "A topic to audit; repeatable. Default: every topic.")
  List<String> topics = new ArrayList<>();

  @Option(
      names = "--threads",
      paramLabel = "N",
      description = "The replicas that are read at a time. Default: ${DEFAULT-VALUE}.")
  int threadCount = 8;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (threadCount < 1 || threadCount > MAX_THREAD_COUNT) {
      throw new IllegalArgumentException(
          "--threads must be from 1 to %d, but is %d".formatted(MAX_THREAD_COUNT, threadCount));
    }
    AuditReport report = new AuditReport();
    try (VerdictAdmin admin = client.openAdmin()) {
      if (topics.isEmpty()) {
        report.setHiddenPartitionCount(new ToolRequests(admin).getPartitionSummary().hiddenCount());
      }
      List<AuditReport.Replica> replicas = listReplicas(admin);
      ClusterStatus cluster = admin.describeCluster();
      List<Integer> unreachableIds = NodeStatuses.queryNodes(admin, cluster).unreachableNodeIds();
      List<ReplicaAudit> audits = new ArrayList<>();
      for (AuditReport.Replica replica : replicas) {
        if (unreachableIds.contains(replica.nodeId())) {
          report.addUnreadReplica(replica, "The node does not answer");
        } else {
          audits.add(new ReplicaAudit(admin, cluster.clusterId(), replica, report));
        }
      }
      runAudits(audits);
      new RecoveryAudit(
              new RecoveryAudit.ClusterSource(new ToolRequests(admin)),
              cluster.clusterId(),
              cluster.shardLeaders().size(),
              RecoveryAudit.MAX_CANDIDATE_COUNT,
              report)
          .auditPartitions(report.listRecoveredLeaders());
      report.addLeaderlessPartitions(replicas);
    }
    output.printReport(report, report::formatText);
    return report.getExitCode();
  }

  private List<AuditReport.Replica> listReplicas(VerdictAdmin admin) {
    List<AuditReport.Replica> replicas = new ArrayList<>();
    for (String topic : topics.isEmpty() ? admin.listTopics() : topics) {
      for (TopicDescription.Partition partition : admin.describeTopic(topic).partitions()) {
        for (int nodeId : partition.replicaIds()) {
          replicas.add(
              new AuditReport.Replica(topic, partition.partition(), partition.groupId(), nodeId));
        }
      }
    }
    return replicas.stream().distinct().toList();
  }

  /** Stops at the first failure that is not confined to one replica. */
  @SuppressWarnings("FutureReturnValueIgnored") // The completion service returns each future.
  private void runAudits(List<ReplicaAudit> audits) throws IOException, InterruptedException {
    ExecutorService executor = Executors.newFixedThreadPool(threadCount);
    try {
      CompletionService<ReplicaAudit> completions = new ExecutorCompletionService<>(executor);
      for (ReplicaAudit audit : audits) {
        completions.submit(
            () -> {
              audit.auditReplica();
              return audit;
            });
      }
      for (int count = 0; count < audits.size(); count++) {
        completions.take().get();
      }
    } catch (ExecutionException failure) {
      throw new IOException("The audit is incomplete", failure.getCause());
    } finally {
      executor.shutdownNow();
    }
  }
}
