package io.verdict.bench.fault;

import io.verdict.bench.workload.Payloads;
import io.verdict.bench.workload.Workload;
import io.verdict.client.ClusterStatus.Leader;
import io.verdict.client.TopicDescription.Partition;
import io.verdict.protocol.transaction.Shards;
import io.verdict.testkit.history.CheckoutSummary;
import io.verdict.testkit.history.Event;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/** Decides which checkouts use none of the nodes or producers that a fault impairs. */
final class UnaffectedCheckoutFilter {
  private final Workload workload;
  private final FaultClient client;
  private final Payloads payloads;

  UnaffectedCheckoutFilter(Workload workload, FaultClient client, long runId) {
    this.workload = workload;
    this.client = client;
    payloads = new Payloads(workload, runId);
  }

  /**
   * Selects the checkouts whose shard and partitions are not led by {@code nodeIds} at present.
   * Without keys the history does not show the shard, so a shard leader's fault has none.
   */
  Predicate<CheckoutSummary> selectAvoidingNodes(Set<Integer> nodeIds) {
    if (nodeIds.containsAll(client.getControllerIds())) {
      return checkout -> false;
    }
    List<List<Partition>> partitionsByTopic =
        workload.topics().stream()
            .map(topic -> client.getAdmin().describeTopic(topic.name()).partitions())
            .toList();
    List<Integer> shardLeaderIds =
        client.getAdmin().describeCluster().shardLeaders().stream().map(Leader::nodeId).toList();
    boolean areShardsHealthy = Collections.disjoint(shardLeaderIds, nodeIds);
    return checkout -> {
      for (Event.Delivery delivery : checkout.deliveries()) {
        if (nodeIds.contains(
            partitionsByTopic.get(delivery.topic()).get(delivery.partition()).leaderId())) {
          return false;
        }
      }
      return areShardsHealthy
          || (workload.checkouts().isKeyed()
              && !nodeIds.contains(shardLeaderIds.get(getKeyShard(checkout))));
    };
  }

  /** Selects the checkouts that overlap no impairment of their own producer. */
  Predicate<CheckoutSummary> selectAvoidingProducers(Injection injection) {
    int producerCount = workload.producers().count();
    var impairments = LoadImpairment.drawImpairments(injection, producerCount);
    return checkout ->
        impairments.get(checkout.producer() % producerCount).stream()
            .noneMatch(impairment -> impairment.overlapsCheckout(checkout));
  }

  private int getKeyShard(CheckoutSummary checkout) {
    return Shards.getKeyShard(
        payloads.createOrderId(checkout.arrival().checkoutId()), client.getShardCount());
  }
}
