package io.verdict.client.internal.admin;

import io.verdict.client.internal.admin.AdminSession.Call;
import io.verdict.protocol.cluster.ClusterView;
import io.verdict.protocol.log.GroupIds;
import io.verdict.protocol.message.HealthMessage.GetGroupStates;
import io.verdict.protocol.message.HealthMessage.GroupStates;
import io.verdict.protocol.metadata.PartitionSummary;
import io.verdict.protocol.net.EventLoop;
import io.verdict.protocol.net.NodeIdentity;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** Gets the counts that a client's own metadata cannot give, because ACLs filter it. */
record PartitionSummaryCalls(AdminSession session, EventLoop loop) {
  private static final long RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** Reports a summary that is at least as recent as this client's metadata. */
  void requestSummary(Call<?> call, Consumer<PartitionSummary> callback) {
    ClusterView view = session.cluster;

    long minVersion = view.getMetadata().getVersion();
    long requestId = session.createRequestId();
    call.sendRequest(
        requestId,
        GroupIds.METADATA,
        NodeIdentity.NO_NODE,
        new GetGroupStates(requestId),
        response -> {
          GroupStates states = (GroupStates) response;
          if (states.partitionSummary() != null && states.metadataVersion() >= minVersion) {
            callback.accept(states.partitionSummary());
          } else {
            long retryNanos = loop.getMonotonicNanos() + RETRY_DELAY_NANOS;
            call.runWhen(
                "the metadata leader",
                () -> loop.getMonotonicNanos() >= retryNanos,
                () -> requestSummary(call, callback));
          }
        });
  }
}
