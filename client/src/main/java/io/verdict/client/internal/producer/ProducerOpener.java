package io.verdict.client.internal.producer;

import io.verdict.client.VerdictException;
import io.verdict.client.internal.ClientConfig;
import io.verdict.client.internal.routing.GatewayClient;
import io.verdict.protocol.ErrorCode;
import io.verdict.protocol.log.GroupIds;
import io.verdict.protocol.metadata.ClusterDescription;
import io.verdict.protocol.net.EventLoop;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Discovers the cluster and starts a {@link ProducerSession}. Confined to the event loop. */
public final class ProducerOpener implements GatewayClient.Listener {
  private final EventLoop loop;
  private final ClientConfig config;
  private final BatchEncoder encoder;
  private final CompletableFuture<ProducerSession> opened;
  private final GatewayClient cluster;
  private @Nullable ProducerSession session;

  /** The active time at which a server first answered or failed, or a recent one until then. */
  private long firstContactNanos;

  private ProducerOpener(
      EventLoop loop,
      ClientConfig config,
      BatchEncoder encoder,
      CompletableFuture<ProducerSession> opened) {
    this.loop = loop;
    this.config = config;
    this.encoder = encoder;
    this.opened = opened;
    cluster = new GatewayClient(loop, config, this);
  }

  /** May be called from any thread. A failed open leaves nothing running on {@code loop}. */
  public static CompletableFuture<ProducerSession> openSession(
      EventLoop loop, ClientConfig config, BatchEncoder encoder) {
    CompletableFuture<ProducerSession> opened = new CompletableFuture<>();
    loop.execute(() -> new ProducerOpener(loop, config, encoder, opened).startTimeout());
    return opened;
  }

  @Override
  public void onMetadataChange(int[] changedGroupIds) {
    ClusterDescription description = cluster.getDescription();
    if (session == null && description != null) {
      session = new ProducerSession(loop, cluster, description, config, encoder, opened);
    }
  }

  @SuppressWarnings("FutureReturnValueIgnored") // The action only releases resources.
  private void startTimeout() {
    firstContactNanos = loop.getActiveNanos();
    EventLoop.Timer timer =
        loop.schedule(config.getNanos("max.block.ms"), () -> failOpen("max.block.ms"));
    EventLoop.Timer quorumTimer =
        loop.scheduleRepeating(ProducerSession.TICK_NANOS, this::checkQuorum);
    opened.whenComplete(
        (unused, failure) -> {
          timer.cancel();
          quorumTimer.cancel();
          if (failure != null && session != null) {
            session.stopSession();
          } else if (failure != null) {
            cluster.close();
          }
        });
  }

  private void checkQuorum() {
    long nowNanos = loop.getActiveNanos();
    if (session == null && cluster.getLastConnectionError() == null) {
      firstContactNanos = nowNanos;
    } else if (nowNanos - firstContactNanos >= config.getNanos("quorum.timeout.ms")
        && (session == null || !session.hasAllQuorums())) {
      failOpen("quorum.timeout.ms");
    }
  }

  private void failOpen(String timeoutProperty) {
    String error = cluster.getLastConnectionError();
    String suffix =
        " within %s=%d%s"
            .formatted(
                timeoutProperty,
                config.getLong(timeoutProperty),
                error == null ? "" : "; last error: " + error);
    ClusterDescription description = cluster.getDescription();
    UUID clusterId = description == null ? null : description.clusterId();
    if (description != null
        && IntStream.range(0, description.shardCount())
            .map(GroupIds::getShardGroupId)
            .anyMatch(groupId -> cluster.hasQuorum(groupId) && cluster.isDiskFull(groupId))) {
      opened.completeExceptionally(
          new VerdictException(
              ErrorCode.DISK_FULL,
              "No majority of the controllers had free disk space" + suffix,
              clusterId));
      return;
    }

    if (!cluster.isClusterUpgraded() && cluster.getMetadata().getVersion() > 0) {
      opened.completeExceptionally(
          new VerdictException(
              ErrorCode.TIMED_OUT,
              "This client is newer than the cluster. Upgrade all nodes before the producers: the cluster did not reach version 3"
                  + suffix,
              clusterId));
      return;
    }
    opened.completeExceptionally(
        session == null
            ? new VerdictException(
                ErrorCode.TIMED_OUT,
                "No server of bootstrap.servers=%s answered%s"
                    .formatted(config.getBootstrapAddresses(), suffix))
            : new VerdictException(
                ErrorCode.NO_QUORUM, "The controllers showed no quorum" + suffix, clusterId));
  }
}
