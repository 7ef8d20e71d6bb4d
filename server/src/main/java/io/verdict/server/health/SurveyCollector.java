package io.verdict.server.health;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.verdict.client.ClusterLoss;
import io.verdict.client.ClusterStatus;
import io.verdict.client.OpenTransaction;
import io.verdict.client.ToolRequests;
import io.verdict.client.VerdictAdmin;
import io.verdict.protocol.PastedText;
import io.verdict.protocol.message.BrokerMessage;
import io.verdict.protocol.message.HealthMessage.GroupStates;
import io.verdict.protocol.message.HealthMessage.NodeHealth;
import io.verdict.protocol.message.HealthMessage.TransactionalIdResult;
import io.verdict.protocol.message.NodeMessage.NodeStatus;
import io.verdict.protocol.transaction.TransactionHandle;
import io.verdict.server.health.ClusterSurvey.Blocker;
import io.verdict.server.health.ClusterSurvey.Node;
import io.verdict.server.runtime.Futures;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Asks the nodes themselves, because the metadata stops changing when the controllers lose their
 * quorum. A silent node delays a survey by {@code responseTimeout}, and never fails it.
 */
public record SurveyCollector(VerdictAdmin admin, Duration responseTimeout) {
  private static final int MAX_BLOCKER_COUNT = 10;

  /**
   * A survey is not atomic: it misses a leader that answers late or has just been replaced. So a
   * second one, on open connections, must confirm an outage or a missing leader that the silent
   * controllers do not explain.
   */
  public CompletableFuture<ClusterSurvey> collectSurvey() {
    return queryCluster()
        .thenCompose(
            survey -> needsConfirmation(survey) ? queryCluster() : completedFuture(survey));
  }

  private static boolean needsConfirmation(ClusterSurvey survey) {
    long answerCount =
        survey.nodes().stream()
            .filter(node -> node.status() != null && survey.cluster().isController(node.id()))
            .count();
    return 2 * answerCount > survey.cluster().controllers().size()
        && (new Diagnosis(survey).getStatus() == Problem.Status.OUTAGE
            || survey.countLeaderlessElectedGroups() > 0);
  }

  private CompletableFuture<ClusterSurvey> queryCluster() {
    return admin.describeClusterAsync().thenCompose(this::queryNodes);
  }

  private CompletableFuture<ClusterSurvey> queryNodes(ClusterStatus cluster) {
    long queryNanos = System.nanoTime();
    return Futures.collectResults(cluster.getNodeIds().stream().map(this::queryNode).toList())
        .thenCompose(
            nodes -> {
              ClusterSurvey survey =
                  new ClusterSurvey(cluster, nodes, List.of(), ClusterLoss.NONE, queryNanos);
              // The shards' answers would wait for the timeout, and outdate the survey.
              boolean hasShards = cluster.hasQuorum() && survey.countLeaderlessElectedGroups() == 0;
              return describeBlockers(nodes, hasShards)
                  .thenCombine(
                      hasShards ? findLoss() : completedFuture(ClusterLoss.NONE),
                      (blockers, loss) ->
                          new ClusterSurvey(cluster, nodes, blockers, loss, queryNanos));
            });
  }

  private CompletableFuture<ClusterLoss> findLoss() {
    return limitWait(new ToolRequests(admin).getLossAsync())
        .thenApply(loss -> loss.orElse(ClusterLoss.NONE));
  }

  private CompletableFuture<Node> queryNode(int nodeId) {
    CompletableFuture<Optional<NodeHealth>> healthResponse =
        limitWait(new ToolRequests(admin).getNodeHealth(nodeId));
    CompletableFuture<Optional<NodeStatus>> statusResponse =
        limitWait(new ToolRequests(admin).getNodeStatusAsync(nodeId));
    CompletableFuture<Optional<GroupStates>> groupsResponse =
        limitWait(new ToolRequests(admin).getGroupStates(nodeId));
    return CompletableFuture.allOf(statusResponse, healthResponse, groupsResponse)
        .thenApply(
            unused ->
                groupsResponse
                    .join()
                    .map(
                        groups ->
                            new Node(
                                nodeId,
                                statusResponse.join().orElse(null),
                                healthResponse.join().orElse(null),
                                groups))
                    .orElseGet(() -> new Node(nodeId, null, null, null)));
  }

  private CompletableFuture<List<Blocker>> describeBlockers(List<Node> nodes, boolean hasShards) {
    List<BrokerMessage.OpenTransaction> reports = new ArrayList<>();
    for (Node node : nodes) {
      if (node.health() != null && node.health().blockers() != null) {
        reports.addAll(node.health().blockers());
      }
    }
    return new ToolRequests(admin)
        .mergeOpenTransactions(reports)
        .thenCompose(
            transactions ->
                Futures.collectResults(
                    transactions.stream()
                        .limit(MAX_BLOCKER_COUNT)
                        .map(
                            open ->
                                hasShards
                                    ? findOwner(open)
                                    : completedFuture(
                                        new Blocker(open, formatProducer(open.handle()))))
                        .toList()));
  }

  private CompletableFuture<Blocker> findOwner(OpenTransaction transaction) {
    TransactionHandle handle = transaction.handle();
    return limitWait(new ToolRequests(admin).findProducerNames(handle))
        .thenCombine(
            limitWait(admin.getOwnerAsync(handle)),
            (names, principal) ->
                new Blocker(
                    transaction,
                    names.map(SurveyCollector::formatNames).orElse(formatProducer(handle))
                        + principal.map(name -> " of " + name).orElse("")));
  }

  private static @Nullable String formatNames(TransactionalIdResult names) {
    if (names.transactionalId() != null) {
      return "transactional.id " + PastedText.formatVisibly(names.transactionalId());
    }
    return names.clientId() == null
        ? null
        : "client.id " + PastedText.formatVisibly(names.clientId());
  }

  private static String formatProducer(TransactionHandle handle) {
    return "producer " + handle.transactionId().producerId();
  }

  private <T> CompletableFuture<Optional<T>> limitWait(CompletableFuture<T> future) {
    return future
        .thenApply(Optional::of)
        .exceptionally(failure -> Optional.empty())
        .completeOnTimeout(Optional.empty(), responseTimeout.toNanos(), TimeUnit.NANOSECONDS);
  }
}
