package io.verdict.protocol.cluster;

import io.verdict.protocol.RequestOrder;
import io.verdict.protocol.message.ControllerMessage.AdminResponse;
import io.verdict.protocol.message.Message;
import io.verdict.protocol.metadata.AdminOperation;
import io.verdict.protocol.metadata.MetadataDelta;
import io.verdict.protocol.net.Connection;
import io.verdict.protocol.net.ConnectionHandler.CloseReason;
import io.verdict.protocol.routing.LinkRouter;
import io.verdict.protocol.timing.Timing;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One event loop's view of the cluster and its connections to it. A client has one, and so has each
 * loop of a node. Delivery is at most once: a {@link RetryScheduler} resends requests.
 */
public interface ClusterView extends LinkRouter.Topology {

  /** Returns a node's configured timing. A client's follows the metadata, so it can change. */
  @Override
  Timing getTiming();

  /** Returns the last known leader of any kind of group, or {@code NodeIdentity.NO_NODE}. */
  int getLeaderId(int groupId);

  /**
   * Returns the node to ask for the outcomes of a shard: its leader or, while that shows no quorum,
   * a random responsive controller, which forwards the request if it can reach the leader.
   */
  default int selectResolverId(int shardGroupId) {
    return getLeaderId(shardGroupId);
  }

  /**
   * For the metadata log or a shard, returns whether its leader has shown within the last 2.4 s
   * that it has a quorum. For a partition, returns whether a majority of its replicas is alive.
   */
  boolean hasQuorum(int groupId);

  /**
   * Returns whether the metadata has reached a version that the metadata leader announced. Until
   * then it may be a restarted controller's checkpoint, which lacks acknowledged changes. The loss
   * of the quorum does not reset this.
   */
  boolean isMetadataCaughtUp();

  /**
   * Reports true once the metadata contains every change that was acknowledged before this call, or
   * false if the metadata leader has not shown that within 2.4 s.
   */
  void confirmMetadata(Consumer<Boolean> callback);

  /**
   * Returns the connection to the loop that owns {@code groupId} on {@code nodeId}, and opens it if
   * needed. Returns null while the address is unknown or a reconnect is being delayed, and for a
   * client until the handshake has shown the expected cluster and node.
   */
  @Override
  @Nullable Connection getConnection(int nodeId, int groupId);

  /** Sends {@code message} to the group's leader. Returns false if it was certainly not sent. */
  default boolean sendToLeader(int groupId, Message message) {
    Connection connection = getConnection(getLeaderId(groupId), groupId);
    if (connection != null) {
      connection.send(message);
    }
    return connection != null;
  }

  /**
   * Sends {@code operation} to the metadata leader, and retries until it is answered. It is
   * performed at most once. When {@code callback} reports success, {@link #getMetadata} shows the
   * effect, unless the timeout passed first. After TIMED_OUT the operation may still take effect,
   * but not once another client has changed the same resource.
   */
  default void sendAdminRequest(
      AdminOperation operation,
      boolean validateOnly,
      long timeoutNanos,
      Consumer<AdminResponse> callback) {
    sendAdminRequest(operation, validateOnly, null, timeoutNanos, callback);
  }

  /**
   * Sends {@code operation} for the caller itself, or with a {@code clientOrder} for a client that
   * may have abandoned it. The error is then CONFLICT if it would overwrite a later change.
   */
  void sendAdminRequest(
      AdminOperation operation,
      boolean validateOnly,
      @Nullable RequestOrder clientOrder,
      long timeoutNanos,
      Consumer<AdminResponse> callback);

  /** Returns the nodes that this loop reaches only through a third node, in ascending order. */
  default List<Integer> getRelayedNodeIds() {
    return List.of();
  }

  /** Returns the credit time of the group's leader, or 0 unless load has reduced it. */
  default int getReducedCreditMillis(int groupId) {
    return 0;
  }

  void addListener(Listener listener);

  /** Receives changes, on the view's event loop. */
  interface Listener {
    /**
     * Called when a group has a new leader or term or regains its quorum, or when its leader is
     * reachable again after a connection failed. Messages sent to it earlier may have been lost.
     */
    default void onRouteChange(int groupId) {}

    /**
     * Called after the description or the metadata changed, before any resulting {@link
     * #onRouteChange}.
     *
     * @param changedGroupIds the partitions that were created, changed or deleted, or whose topic's
     *     settings changed
     */
    default void onMetadataChange(int[] changedGroupIds) {}

    /** Called after a controller has announced that some event loops grant reduced credit. */
    default void onCreditGrants() {}

    /** Called with each applied delta, before the other methods. A snapshot has base version 0. */
    default void onMetadataDelta(long baseVersion, MetadataDelta delta) {}

    /** Called when a pooled connection to {@code nodeId} has completed its handshake. */
    default void onConnectionOpen(int nodeId) {}

    /** Called when a pooled connection to {@code nodeId}, or an attempt to open one, has failed. */
    default void onConnectionClose(int nodeId, CloseReason reason) {}
  }
}
