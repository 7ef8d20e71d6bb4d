package io.verdict.server.http;

import com.google.common.base.Suppliers;
import io.verdict.client.ClusterStatus;
import io.verdict.client.OpenTransaction;
import io.verdict.client.RecordPosition;
import io.verdict.client.VerdictAdmin;
import io.verdict.protocol.message.NodeMessage.NodeStatus;
import io.verdict.protocol.metadata.BrokerMetadata;
import io.verdict.protocol.metadata.ClusterDescription;
import io.verdict.protocol.net.Address;
import io.verdict.server.runtime.LatencyHistogram;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The data of the status page. All viewers share one report per second. */
final class ClusterOverview {
  private static final long NODE_TIMEOUT_MILLIS = 1_500;
  private static final int MAX_TRANSACTION_COUNT = 10;
  private static final int MAX_POSITION_COUNT = 5;

  private final ObservedNode node;
  private final Supplier<VerdictAdmin> admin;
  private final Supplier<CompletableFuture<Report>> cachedReport;

  /** A cluster's state; {@code openTransactions} is null if a broker did not answer in time. */
  record Report(
      UUID clusterId,
      int nodeId,
      long timeMs,
      int partitionCount,
      ClusterStatus.Leader metadataLeader,
      List<ClusterStatus.Leader> shardLeaders,
      List<NodeReport> nodes,
      List<Double> latencyBoundSeconds,
      @Nullable List<TransactionReport> openTransactions) {}

  /** One node; {@code status} is null if it did not answer in time. */
  record NodeReport(
      int id,
      boolean controller,
      boolean broker,
      String address,
      @Nullable String rack,
      boolean draining,
      @Nullable NodeStatusReport status) {}

  /** The counters of one run of a node, which {@code incarnation} identifies. */
  record NodeStatusReport(
      String incarnation,
      int leaderCount,
      int underReplicatedCount,
      List<Long> commitLatencyCounts) {}

  record TransactionReport(
      String handle, long ageMs, int partitionCount, List<RecordPosition> firstRecords) {}

  ClusterOverview(ObservedNode node, Supplier<VerdictAdmin> admin) {
    this.node = node;
    this.admin = admin;
    cachedReport = Suppliers.memoizeWithExpiration(this::collectReport, Duration.ofSeconds(1));
  }

  CompletableFuture<Report> getReport() {
    return cachedReport.get();
  }

  private CompletableFuture<Report> collectReport() {
    int nodeId = node.getLoops().get(0).context().identity().nodeId();
    CompletableFuture<Optional<List<TransactionReport>>> transactions =
        limitWait(
            admin
                .get()
                .listOpenTransactionsAsync()
                .thenApply(
                    open ->
                        open.stream()
                            .limit(MAX_TRANSACTION_COUNT)
                            .map(ClusterOverview::describeTransaction)
                            .toList()));
    return admin
        .get()
        .describeClusterAsync()
        .thenCompose(
            cluster -> {
              long timeMillis = System.currentTimeMillis();
              return ObservedNode.collectResults(
                      cluster.getNodeIds().stream().map(id -> describeNode(cluster, id)).toList())
                  .thenCombine(
                      transactions,
                      (nodes, open) ->
                          new Report(
                              cluster.clusterId(),
                              nodeId,
                              timeMillis,
                              cluster.partitionCount(),
                              cluster.metadataLeader(),
                              cluster.shardLeaders(),
                              nodes,
                              Arrays.stream(LatencyHistogram.getBoundSeconds()).boxed().toList(),
                              open.orElse(null)));
            });
  }

  private CompletableFuture<NodeReport> describeNode(ClusterStatus cluster, int id) {
    Optional<BrokerMetadata> broker =
        cluster.brokers().stream().filter(each -> each.nodeId() == id).findAny();
    Optional<Address> controllerAddress =
        cluster.controllers().stream()
            .filter(each -> each.nodeId() == id)
            .findAny()
            .map(ClusterDescription.Controller::address);
    return limitWait(admin.get().getNodeStatusAsync(id).thenApply(ClusterOverview::describeStatus))
        .thenApply(
            status ->
                new NodeReport(
                    id,
                    controllerAddress.isPresent(),
                    broker.isPresent(),
                    broker
                        .map(BrokerMetadata::address)
                        .or(() -> controllerAddress)
                        .orElseThrow()
                        .toString(),
                    broker.map(BrokerMetadata::rack).orElse(null),
                    broker.map(BrokerMetadata::draining).orElse(false),
                    status.orElse(null)));
  }

  private static NodeStatusReport describeStatus(NodeStatus status) {
    return new NodeStatusReport(
        Long.toHexString(status.incarnationId()),
        status.servingGroupCount(),
        status.underReplicatedGroupCount(),
        Arrays.stream(status.commitLatencyCounts()).boxed().toList());
  }

  private static TransactionReport describeTransaction(OpenTransaction open) {
    return new TransactionReport(
        open.handle().toString(),
        open.age().toMillis(),
        open.firstRecords().size(),
        open.firstRecords().stream().limit(MAX_POSITION_COUNT).toList());
  }

  private static <T> CompletableFuture<Optional<T>> limitWait(CompletableFuture<T> future) {
    return future
        .thenApply(Optional::of)
        .exceptionally(failure -> Optional.empty())
        .completeOnTimeout(Optional.empty(), NODE_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS);
  }
}
