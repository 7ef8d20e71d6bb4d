package io.verdict.server.controller;

import io.verdict.protocol.cluster.ClusterView;
import io.verdict.protocol.log.GroupIds;
import io.verdict.protocol.message.ControllerMessage.BrokerHeartbeat;
import io.verdict.protocol.metadata.BrokerMetadata;
import io.verdict.protocol.metadata.ClusterDescription;
import io.verdict.protocol.metadata.ClusterMetadata;
import io.verdict.protocol.metadata.PartitionMetadata;
import io.verdict.protocol.net.Address;
import io.verdict.protocol.net.Connection;
import io.verdict.protocol.timing.ReplicationTiming;
import io.verdict.server.raft.LogStore;
import io.verdict.server.runtime.LoopContext;
import java.time.Duration;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A broker's heartbeats to all controllers, which also register it. It runs on loop 0. */
public final class BrokerRegistration {
  private static final Logger LOG = LoggerFactory.getLogger(BrokerRegistration.class);

  private final LoopContext context;
  private final LogStore logStore;
  private final Address address;
  private final @Nullable String rack;
  private final long diskStallTimeoutNanos;
  private boolean shuttingDown;
  private @Nullable Runnable shutdownCallback;

  /**
   * Starts the heartbeats.
   *
   * @param address where other nodes and clients reach this broker
   */
  public BrokerRegistration(
      LoopContext context, LogStore logStore, Address address, @Nullable String rack) {
    this.context = context;
    this.logStore = logStore;
    this.address = address;
    this.rack = rack;
    ReplicationTiming timing = new ReplicationTiming(context.cluster().getTiming());
    diskStallTimeoutNanos = timing.getSyncTimeoutNanos();
    context.loop().scheduleRepeating(timing.getHeartbeatIntervalNanos(), this::sendHeartbeats);
    context
        .cluster()
        .addListener(
            new ClusterView.Listener() {
              @Override
              public void onMetadataChange(int[] changedGroupIds) {
                if (shutdownCallback != null && !leadsMovablePartition()) {
                  completeShutdown();
                }
              }
            });
    sendHeartbeats();
  }

  /** Returns whether the metadata shows this run of the broker as alive. */
  public boolean isRegistered() {
    BrokerMetadata broker = context.cluster().getMetadata().getBroker(context.identity().nodeId());
    return broker != null
        && broker.alive()
        && broker.incarnationId() == context.identity().incarnationId();
  }

  /**
   * Asks for this broker's leaderships to be moved. Runs {@code onComplete} once it leads no
   * partition that has another live replica, or after {@code timeout}. Called at most once.
   */
  public void prepareShutdown(Duration timeout, Runnable onComplete) {
    shuttingDown = true;
    shutdownCallback = onComplete;
    sendHeartbeats();
    context
        .loop()
        .schedule(leadsMovablePartition() ? timeout.toNanos() : 0, this::completeShutdown);
  }

  private void completeShutdown() {
    Runnable callback = shutdownCallback;
    shutdownCallback = null;
    if (callback != null) {
      if (leadsMovablePartition()) {
        LOG.warn("Shutting down before all partition leaderships have moved");
      }
      context.loop().execute(callback);
    }
  }

  private boolean leadsMovablePartition() {
    ClusterMetadata metadata = context.cluster().getMetadata();
    int ownId = context.identity().nodeId();
    for (PartitionMetadata partition : metadata.getPartitions()) {
      for (int nodeId : partition.replicaNodeIds()) {
        BrokerMetadata broker = metadata.getBroker(nodeId);
        if (partition.leaderId() == ownId && nodeId != ownId && broker != null && broker.alive()) {
          return true;
        }
      }
    }
    return false;
  }

  private void sendHeartbeats() {
    boolean diskImpaired =
        logStore.getStallNanos() > diskStallTimeoutNanos || logStore.isDiskFull();
    BrokerHeartbeat heartbeat = new BrokerHeartbeat(address, rack, diskImpaired, shuttingDown);
    ClusterView cluster = context.cluster();
    for (ClusterDescription.Controller controller :
        Objects.requireNonNull(cluster.getDescription()).listKnownControllers()) {
      Connection connection = cluster.getConnection(controller.nodeId(), GroupIds.METADATA);
      if (connection != null) {
        connection.send(heartbeat);
      }
    }
  }
}
