package io.verdict.server.coordinator.decision;

import io.verdict.protocol.ErrorCode;
import io.verdict.protocol.log.GroupIds;
import io.verdict.protocol.message.CoordinatorMessage.AbandonedDeletions;
import io.verdict.protocol.message.CoordinatorMessage.FindAbandonedDeletions;
import io.verdict.protocol.metadata.ClusterMetadata;
import io.verdict.protocol.metadata.PartitionMetadata;
import io.verdict.server.coordinator.format.StateRecord;
import io.verdict.server.coordinator.state.DeletionMarks;
import io.verdict.server.coordinator.state.LeaderLog;
import io.verdict.server.coordinator.state.ShardState;
import io.verdict.server.runtime.LoopContext;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Logs a shard's {@link DeletionMarks} during one term. It removes those of deletions that the
 * metadata leader has abandoned, or that a recovery has lost.
 */
public final class DeletionMarker {
  private static final long NO_VERSION = -1;

  private final ShardState state;
  private final LeaderLog log;
  private final LoopContext context;

  /** The metadata version in which no marked partition exists. */
  private long checkedVersion = NO_VERSION;

  private @Nullable FindAbandonedDeletions pendingQuery;

  public DeletionMarker(ShardState state, LeaderLog log, LoopContext context) {
    this.state = state;
    this.log = log;
    this.context = context;
  }

  /** Works on a full disk too, like an abort, since a deletion may be what frees it. */
  public void markPartitions(int[] groupIds, Consumer<ErrorCode> callback) {
    ErrorCode error = log.getQueryError();
    if (error != ErrorCode.NONE) {
      callback.accept(error);
      return;
    }
    // Its response may be older than this deletion.
    pendingQuery = null;
    log.appendRecord(new StateRecord.MarkPartitions(groupIds));
    log.runAfterCommit(
        () -> {
          checkedVersion = NO_VERSION;
          callback.accept(ErrorCode.NONE);
        });
  }

  public void onTick() {
    ClusterMetadata metadata = context.cluster().getMetadata();
    DeletionMarks marks = state.getDeletionMarks();
    if (pendingQuery == null && checkedVersion != metadata.getVersion() && !marks.isEmpty()) {
      int[] groupIds =
          metadata.getPartitions().stream()
              .mapToInt(PartitionMetadata::groupId)
              .filter(marks::isMarked)
              .sorted()
              .toArray();
      if (groupIds.length == 0) {
        checkedVersion = metadata.getVersion();
      } else {
        pendingQuery =
            new FindAbandonedDeletions(
                context.loop().getRandom().nextLong(), state.getShard(), groupIds);
      }
    }
    if (pendingQuery != null && context.cluster().hasQuorum(GroupIds.METADATA)) {
      context.cluster().sendToLeader(GroupIds.METADATA, pendingQuery);
    }
  }

  public void handleResponse(AbandonedDeletions response) {
    if (pendingQuery != null && pendingQuery.requestId() == response.requestId()) {
      pendingQuery = null;
      if (response.groupIds().length > 0 && log.getResolutionError() == ErrorCode.NONE) {
        log.appendRecord(new StateRecord.UnmarkPartitions(response.groupIds()));
      }
    }
  }
}
