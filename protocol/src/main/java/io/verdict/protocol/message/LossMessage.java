package io.verdict.protocol.message;

import io.verdict.protocol.ErrorCode;
import io.verdict.protocol.codec.Tag;
import io.verdict.protocol.codec.TaggedField;
import io.verdict.protocol.transaction.LostInterval;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Messages about restores, recoveries, rollbacks and migrations, from wire version 3. */
public sealed interface LossMessage extends Message {
  /** Asks a shard's leader for its last loss. */
  @Tag(1)
  record GetLoss(long requestId, int shard) implements LossMessage {}

  /** Acknowledges a shard's last loss, if that is {@code lossId}. */
  @Tag(2)
  record AcknowledgeLoss(long requestId, int shard, long lossId) implements LossMessage {}

  /**
   * Answers both requests; {@code loss} is null if the shard has declared none.
   *
   * @param conflictingCutoverCount with {@link ErrorCode#CONFLICT}, the shard's number of cutovers,
   *     if a {@link DeclareKeyCutover} expected another
   */
  @Tag(3)
  record LossStatus(
      long requestId,
      ErrorCode error,
      @Nullable ShardLoss loss,
      @TaggedField(0) @Nullable Integer conflictingCutoverCount)
      implements LossMessage {
    public LossStatus(long requestId, ErrorCode error, @Nullable ShardLoss loss) {
      this(requestId, error, loss, null);
    }
  }

  /**
   * A client's first message to a node. If the node's directory has lost one of these runs, it
   * closes the connection, until every shard has declared a loss.
   *
   * @param generation the last one that a node confirmed to the client, or null for the initial
   *     one. A node whose generation it replaces closes the connection
   */
  @Tag(4)
  record ConfirmRuns(List<ObservedRun> runs, @TaggedField(0) @Nullable Generation generation)
      implements LossMessage {
    public static final int MAX_RUN_COUNT = 2;
  }

  /**
   * Answers {@link ConfirmRuns} with the controllers' runs, and is repeated when they change.
   *
   * @param generation the node's, or null for the initial one
   */
  @Tag(5)
  record RunsConfirmed(
      Map<Long, Long> incarnationIdsByDirectoryId, @TaggedField(0) @Nullable Generation generation)
      implements LossMessage {}

  /** Tells a shard's leader that the sender's directory has lost a run that a client observed. */
  @Tag(6)
  record ReportRollback(int shard, ObservedRun run) implements LossMessage, NodeOnly {}

  /** Answers {@link ReportRollback} once the shard has no undeclared loss. */
  @Tag(7)
  record RollbackHandled(int shard, long incarnationId) implements LossMessage, NodeOnly {}

  /** A node of release 0.3 sends it after a recovery. It is ignored. */
  @Tag(8)
  record RetireDirectories(Map<Long, Long> incarnationIdsByDirectoryId)
      implements LossMessage, NodeOnly {}

  /**
   * A restored node's first message to a node that it last witnessed before the backup, in the run
   * {@code incarnationId}.
   */
  @Tag(9)
  record RestoreNotice(long incarnationId) implements LossMessage, NodeOnly {}

  /**
   * Precedes the answer to a starting node. A broker's registration with one of these runs is from
   * before a restore or a move, so the original cluster may still run at its address.
   *
   * @param isClusterRestored false if the cluster has only moved
   */
  @Tag(10)
  record ExcludeRuns(List<Long> incarnationIds, boolean isClusterRestored)
      implements LossMessage, NodeOnly {}

  /** A serving node's last message to a node that a restore separates from it. */
  @Tag(11)
  record HistoryConflict() implements LossMessage, NodeOnly {}

  /**
   * Precedes the answer to a starting node. The sender has never witnessed its directory, but
   * another one with its node id.
   *
   * @param isFromCurrentRun if not, the sender read that from its disk, which may be an old copy
   * @param knownDirectoryIds all directories that the sender has witnessed
   */
  @Tag(12)
  record DirectoryReplaced(boolean isFromCurrentRun, List<Long> knownDirectoryIds)
      implements LossMessage, NodeOnly {}

  /**
   * The first message of a node that a recovery has moved beyond the initial generation, and the
   * answer to such a message. It needs wire version 4.
   *
   * @param generation null until the sender has joined a cluster
   * @param isActive false while the sender's logs still precede the recovery
   */
  @Tag(13)
  record GenerationNotice(@Nullable Generation generation, boolean isActive)
      implements LossMessage, NodeOnly {}

  /**
   * Tells a shard's leader that keys older than {@code ageMillis} may have committed in another
   * system. It needs cluster version 4. A {@link LossStatus} answers it.
   *
   * @param expectedCutoverCount the number of earlier cutovers, so that a delayed copy cannot
   *     replace a later one
   */
  @Tag(14)
  record DeclareKeyCutover(
      long requestId, int shard, long ageMillis, @TaggedField(0) int expectedCutoverCount)
      implements LossMessage {}

  /**
   * The history of a cluster from one recovery to the next.
   *
   * @param ancestorIds the generations that this one replaces, directly or indirectly
   * @param lastIncarnationIds the last known run of each data directory in those generations
   */
  record Generation(long id, List<Long> ancestorIds, List<Long> lastIncarnationIds) {
    public static final Generation INITIAL = new Generation(0, List.of(), List.of());
  }

  /** A declared loss of one shard. */
  record ShardLoss(long lossId, LostInterval interval, boolean needsAcknowledgement) {}

  /** A run of a node, of which a client learned {@code ageMillis} ago. */
  record ObservedRun(long incarnationId, long ageMillis) {}
}
