package io.verdict.server.backup.copy;

import com.google.common.collect.Streams;
import io.verdict.protocol.ErrorCode;
import io.verdict.protocol.log.GroupIds;
import io.verdict.protocol.log.LogEntry;
import io.verdict.protocol.message.BackupMessage.Cut;
import io.verdict.protocol.message.BackupMessage.GroupCut;
import io.verdict.protocol.message.BackupMessage.LeaderRun;
import io.verdict.protocol.message.BackupMessage.LogPage;
import io.verdict.protocol.message.BackupMessage.LogPages;
import io.verdict.protocol.message.BackupMessage.LogRange;
import io.verdict.protocol.message.BackupMessage.ReadLogs;
import io.verdict.server.backup.archive.LogDigest;
import io.verdict.server.backup.archive.Manifest;
import io.verdict.server.backup.archive.Manifest.ShardEnd;
import io.verdict.server.backup.call.BackupException;
import io.verdict.server.backup.call.Steps;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Checks that the cluster of {@code cut} has the entries at which a manifest ends. Indexes and
 * terms do not show that, since a cluster that was rolled back uses them again. But the last
 * entries of the shards have wall clock times, and those of the metadata have the brokers'
 * incarnation ids. From cluster version 5, each shard also remembers its leaders' incarnation ids,
 * which outlast the entries.
 */
record HistoryCheck(SourceCluster source, Cut cut) {
  /** An idle shard logs the wall clock in every fifth entry. */
  private static final int DIGEST_ENTRY_COUNT = 32;

  static BackupException createRollbackFailure() {
    return new BackupException(
        ErrorCode.INVALID_REQUEST,
        "The cluster lacks entries that this backup holds, so it was rolled back. Keep this backup, and use another URL");
  }

  /**
   * Adds the entries after {@code previousIndex} to one group's digests. There are at most two, of
   * which the earlier is full.
   */
  static void addEntries(
      List<LogDigest> digests,
      int groupId,
      long previousIndex,
      long previousTerm,
      List<LogEntry> entries) {
    if (GroupIds.isPartition(groupId)) {
      return;
    } else if (digests.isEmpty() || digests.get(digests.size() - 1).lastIndex() != previousIndex) {
      digests.clear();
      digests.add(LogDigest.createEmpty(groupId, previousIndex, previousTerm));
    }

    for (LogEntry entry : entries) {
      LogDigest last = digests.get(digests.size() - 1);
      if (last.lastIndex() - last.previousIndex() >= DIGEST_ENTRY_COUNT) {
        digests.subList(0, digests.size() - 1).clear();
        digests.add(
            LogDigest.createEmpty(groupId, last.lastIndex(), last.lastTerm()).addEntry(entry));
      } else {
        digests.set(digests.size() - 1, last.addEntry(entry));
      }
    }
  }

  static List<ShardEnd> listShardEnds(Cut cut) {
    return cut.groups().stream()
        .flatMap(group -> findShardEnd(cut, group.groupId(), group.upperIndex()).stream())
        .toList();
  }

  /** Returns nothing if {@code index} precedes the runs that the shard remembers. */
  private static Optional<ShardEnd> findShardEnd(Cut cut, int groupId, long index) {
    return Streams.findLast(
            cut.leaderRunsByGroupId().getOrDefault(groupId, List.of()).stream()
                .filter(run -> run.firstIndex() <= index))
        .map(run -> new ShardEnd(groupId, index, run.incarnationId()));
  }

  private boolean contradictsEnd(ShardEnd end) {
    int runCount = cut.leaderRunsByGroupId().getOrDefault(end.groupId(), List.of()).size();
    return findShardEnd(cut, end.groupId(), end.index())
        .map(actual -> !actual.equals(end))
        .orElse(runCount < LeaderRun.MAX_RETAINED_COUNT);
  }

  /** It omits the digests of entries that retention has deleted. */
  CompletableFuture<Void> checkManifest(Manifest manifest) {
    if (manifest.shardEnds().stream().anyMatch(this::contradictsEnd)) {
      return CompletableFuture.failedFuture(createRollbackFailure());
    }
    return Steps.runForEach(
        manifest.digests(),
        1,
        expected ->
            checkDigest(
                expected,
                LogDigest.createEmpty(
                    expected.groupId(), expected.previousIndex(), expected.previousTerm())));
  }

  private CompletableFuture<Void> checkDigest(LogDigest expected, LogDigest actual) {
    if (actual.lastIndex() == expected.lastIndex()) {
      return actual.equals(expected)
          ? Steps.completeNow()
          : CompletableFuture.failedFuture(createRollbackFailure());
    }

    int groupId = expected.groupId();
    GroupCut group =
        cut.groups().stream().filter(other -> other.groupId() == groupId).findFirst().orElseThrow();
    var range = new LogRange(groupId, actual.lastIndex(), actual.lastTerm(), expected.lastIndex());
    return source
        .sendRequest(
            group.nodeId(),
            groupId,
            requestId -> new ReadLogs(requestId, List.of(range)),
            LogPages.class)
        .thenCompose(
            response -> {
              LogPage page = response.pages().get(0);
              LogDigest extended = actual;
              for (LogEntry entry : page.entries()) {
                extended = extended.addEntry(entry);
              }
              return switch (page.status()) {
                case READ -> checkDigest(expected, extended);
                case DELETED -> Steps.completeNow();
                case DIVERGED -> throw createRollbackFailure();
                case UNAVAILABLE ->
                    throw group.upperIndex() < expected.lastIndex()
                        ? createRollbackFailure()
                        : CopyRound.createReadFailure(group);
              };
            });
  }
}
