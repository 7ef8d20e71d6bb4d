package io.verdict.server.http;

import io.verdict.protocol.cluster.ClusterView;
import io.verdict.protocol.log.GroupIds;
import io.verdict.protocol.metadata.BrokerMetadata;
import io.verdict.protocol.net.NodeIdentity;
import io.verdict.protocol.security.CertificateStatus;
import io.verdict.protocol.timing.ReadinessTiming;
import io.verdict.server.health.ReachabilityCheck;
import io.verdict.server.runtime.LoopContext;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;

/**
 * Answers {@code /ready}. Every condition rests on evidence that expires, because an isolated node
 * hears no bad news. None depends on another broker, so brokers can start one at a time.
 */
final class ReadinessProbe {
  private final ObservedNode node;
  private final CompletableFuture<ReachabilityCheck> reachability;

  ReadinessProbe(ObservedNode node) {
    this.node = node;
    reachability = node.createOnFirstLoop(ReachabilityCheck::new);
  }

  CompletableFuture<Response> checkReadiness() {
    CertificateStatus certificate = node.getCertificateStatus();
    if (certificate != null && certificate.isExpired(System.currentTimeMillis())) {
      throw HttpError.createUnavailable("The node's certificate has expired");
    }
    return node.queryAllLoops(this::checkLoop)
        .thenApply(unused -> Response.createJson(200, Map.of("status", "READY")));
  }

  private boolean checkLoop(ObservedNode.Loop loop) {
    LoopContext context = loop.context();
    checkControllers(context.cluster());
    if (loop.broker() != null) {
      checkRegistration(context.cluster(), context.identity());
    }
    if (node.getStorage().getLogStore(context.loopIndex()).getStallNanos()
        > new ReadinessTiming(context.cluster().getTiming()).getStallTimeoutNanos()) {
      throw HttpError.createUnavailable("The node's disk has stalled");
    }
    if (context.loopIndex() == 0) {
      checkReachability();
    }
    return true;
  }

  private static void checkControllers(ClusterView cluster) {
    if (!cluster.hasQuorum(GroupIds.METADATA)) {
      throw HttpError.createUnavailable("The node sees no quorum of the metadata log");
    } else if (!cluster.isMetadataCaughtUp()) {
      throw HttpError.createUnavailable("The node has not received the current metadata yet");
    }
    int shardCount = Objects.requireNonNull(cluster.getDescription()).shardCount();
    for (int shard = 0; shard < shardCount; shard++) {
      if (!cluster.hasQuorum(GroupIds.getShardGroupId(shard))) {
        throw HttpError.createUnavailable("The node sees no quorum of shard " + shard);
      }
    }
  }

  private static void checkRegistration(ClusterView cluster, NodeIdentity identity) {
    BrokerMetadata broker = cluster.getMetadata().getBroker(identity.nodeId());
    if (broker == null || !broker.alive() || broker.incarnationId() != identity.incarnationId()) {
      throw HttpError.createUnavailable("The broker is not registered as alive");
    }
  }

  private void checkReachability() {
    if (!reachability.isDone()) {
      throw HttpError.createUnavailable("The node is starting");
    }
    List<Integer> controllerIds = reachability.join().listBlockedControllerIds();
    if (!controllerIds.isEmpty()) {
      throw HttpError.createUnavailable(
          "Controllers %s do not reach this node. Its advertised address must accept connections before it is ready"
              .formatted(controllerIds));
    }
  }
}
