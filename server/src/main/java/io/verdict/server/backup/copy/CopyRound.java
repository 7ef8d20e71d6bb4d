package io.verdict.server.backup.copy;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.Maps;
import com.google.common.collect.MultimapBuilder;
import com.google.common.primitives.Bytes;
import io.verdict.protocol.ErrorCode;
import io.verdict.protocol.log.GroupIds;
import io.verdict.protocol.log.LogEntry;
import io.verdict.protocol.message.BackupMessage.Cut;
import io.verdict.protocol.message.BackupMessage.GroupCut;
import io.verdict.protocol.message.BackupMessage.HeadPart;
import io.verdict.protocol.message.BackupMessage.KeyPage;
import io.verdict.protocol.message.BackupMessage.LogPage;
import io.verdict.protocol.message.BackupMessage.LogPages;
import io.verdict.protocol.message.BackupMessage.LogRange;
import io.verdict.protocol.message.BackupMessage.PageStatus;
import io.verdict.protocol.message.BackupMessage.ReadHead;
import io.verdict.protocol.message.BackupMessage.ReadKeys;
import io.verdict.protocol.message.BackupMessage.ReadLogs;
import io.verdict.protocol.net.EventLoop;
import io.verdict.server.backup.archive.Archive;
import io.verdict.server.backup.archive.AsyncArchive;
import io.verdict.server.backup.archive.GroupCopy;
import io.verdict.server.backup.archive.LogDigest;
import io.verdict.server.backup.archive.Manifest;
import io.verdict.server.backup.archive.Manifest.DataObject;
import io.verdict.server.backup.archive.Piece;
import io.verdict.server.backup.archive.PointId;
import io.verdict.server.backup.call.BackupException;
import io.verdict.server.backup.call.Steps;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Copies what a chain lacks of one cut, for a limited time. A failed read only leaves the copy
 * incomplete, since all that was read is committed. A failed upload fails the round.
 */
final class CopyRound {
  /**
   * Bounds the work that a crash repeats, and the time for which one group's backlog delays the
   * others.
   */
  private static final long MAX_DURATION_NANOS = SECONDS.toNanos(5);

  private static final int MAX_RUNNING_NODE_COUNT = 12;
  private static final int ENTRY_HEAP_BYTES = 48;

  /** A node scans about this much for a page of keys, however many of them it omits. */
  private static final int SCANNED_PAGE_BYTES = 512 << 10;

  private final EventLoop loop;
  private final SourceCluster source;
  private final AsyncArchive archive;
  private final BacklogLimiter limiter;
  private final Map<Integer, GroupCopy> previousById;
  private final Cut cut;
  private final PointId id;
  private final Map<Integer, GroupCopy> copies = new TreeMap<>();
  private final List<DataObject> objects = new ArrayList<>();
  private final Manifest.Totals previousTotals;
  private final ListMultimap<Integer, LogDigest> digestsByGroupId =
      MultimapBuilder.treeKeys().arrayListValues().build();

  /** The groups whose next entries retention has deleted. */
  private final Set<Integer> overtakenGroupIds = new HashSet<>();

  /** Keys and snapshots are read after the cut, and may have the effects of later entries. */
  private boolean hasLaterState;

  private boolean hasDiverged;
  private @Nullable BackupException readFailure;

  /** {@code previous} must have been written before {@code cut} was requested. */
  CopyRound(
      EventLoop loop,
      SourceCluster source,
      AsyncArchive archive,
      BacklogLimiter limiter,
      Cut cut,
      PointId id,
      @Nullable Manifest previous) {
    this.loop = loop;
    this.source = source;
    this.archive = archive;
    this.limiter = limiter;
    this.cut = cut;
    this.id = id;
    limiter.startRound(cut);
    previousTotals = previous == null ? Manifest.Totals.NONE : previous.totals();
    previousById =
        previous == null ? Map.of() : Maps.uniqueIndex(previous.groups(), GroupCopy::groupId);
    if (previous != null) {
      previous.digests().forEach(digest -> digestsByGroupId.put(digest.groupId(), digest));
    }
    for (GroupCut group : cut.groups()) {
      GroupCopy copy =
          previousById.getOrDefault(group.groupId(), GroupCopy.createEmpty(group.groupId()));
      // The metadata's index is that of its last command, which a snapshot may follow.
      hasDiverged |= copy.endIndex() > group.upperIndex() && group.groupId() != GroupIds.METADATA;
      copies.put(group.groupId(), copy.withCut(group));
    }
  }

  /** Returns whether the cluster's logs do not continue those of the chain. */
  boolean hasDiverged() {
    return hasDiverged;
  }

  @Nullable BackupException getReadFailure() {
    return readFailure;
  }

  /**
   * Returns whether a group has advanced of which the previous manifest lacked a part. New entries
   * of the other groups bring no restore point closer.
   */
  boolean hasReducedBacklog() {
    return objects.stream()
        .flatMap(object -> object.sections().stream())
        .map(section -> previousById.get(section.groupId()))
        .anyMatch(
            previous ->
                previous == null
                    || !previous.hasHead()
                    || previous.scan() != null
                    || previous.endIndex() < previous.lowerIndex());
  }

  /** Returns the number of entries of the cut that the chain lacks. */
  long countMissingEntries() {
    return cut.groups().stream()
        .mapToLong(
            group ->
                Math.max(
                    0, group.upperIndex() - Math.max(group.baseIndex(), getCopy(group).endIndex())))
        .sum();
  }

  CompletableFuture<Void> copyGroups() {
    Map<Integer, List<GroupCut>> groupsByNodeId =
        cut.groups().stream()
            .collect(Collectors.groupingBy(GroupCut::nodeId, TreeMap::new, Collectors.toList()));
    return Steps.runForEach(
            groupsByNodeId.entrySet(),
            MAX_RUNNING_NODE_COUNT,
            node -> copyNode(node.getKey(), node.getValue()))
        .thenRun(limiter::endRound);
  }

  /** Its totals include its own size, to within a few bytes. */
  Manifest createManifest() {
    Manifest.Totals totals =
        previousTotals.addBytes(objects.stream().mapToLong(DataObject::getSizeBytes).sum());
    return createManifest(
        totals.addBytes(
            Archive.encodeManifest(createManifest(totals), source.allowsCompressedManifests())
                .length));
  }

  private Manifest createManifest(Manifest.Totals totals) {
    boolean isRestorable = !hasLaterState && cut.groups().stream().allMatch(this::isComplete);
    Manifest.Kind pointKind = cut.isFinal() ? Manifest.Kind.FINAL_POINT : Manifest.Kind.POINT;
    return new Manifest(
        id,
        source.getOrigin(cut),
        isRestorable ? pointKind : Manifest.Kind.INCOMPLETE,
        isRestorable ? totals.addPoint(cut) : totals,
        cut.controllerIds(),
        cut.groups().stream().map(group -> getCopy(group).withLogTime(group)).toList(),
        List.copyOf(objects),
        List.copyOf(digestsByGroupId.values()),
        HistoryCheck.listShardEnds(cut));
  }

  static BackupException createReadFailure(GroupCut group) {
    return new BackupException(
        ErrorCode.TIMED_OUT,
        "Node %d cannot read groupId=%d".formatted(group.nodeId(), group.groupId()));
  }

  private boolean isComplete(GroupCut group) {
    GroupCopy copy = getCopy(group);
    return copy.hasHead()
        && copy.scan() == null
        && copy.lowerIndex() >= copy.minLowerIndex()
        && copy.endIndex() >= group.upperIndex();
  }

  private boolean needsHead(GroupCut group) {
    return !getCopy(group).hasHead() || overtakenGroupIds.contains(group.groupId());
  }

  private GroupCopy getCopy(GroupCut group) {
    return requireNonNull(copies.get(group.groupId()));
  }

  private CompletableFuture<Void> copyNode(int nodeId, List<GroupCut> groups) {
    long deadlineNanos = loop.getMonotonicNanos() + MAX_DURATION_NANOS;
    BooleanSupplier hasTime = () -> !hasDiverged && loop.getMonotonicNanos() < deadlineNanos;
    ObjectWriter logWriter = new ObjectWriter(archive, loop.getRandom(), id, objects::add);
    ObjectWriter keyWriter = new ObjectWriter(archive, loop.getRandom(), id, objects::add);
    List<GroupCut> shards =
        groups.stream().filter(group -> GroupIds.isShard(group.groupId())).toList();
    return source
        .findLoops(nodeId, groups.get(0).groupId())
        .thenCompose(
            loopIndexes ->
                Steps.runForEach(
                    groups.stream()
                        .collect(
                            Collectors.groupingBy(
                                group -> loopIndexes.applyAsInt(group.groupId()),
                                TreeMap::new,
                                Collectors.toList()))
                        .values(),
                    Integer.MAX_VALUE,
                    loopGroups ->
                        tolerateReadFailure(
                            copyLogs(nodeId, rotateRandomly(loopGroups), logWriter, hasTime))))
        .thenCompose(
            unused ->
                Steps.runForEach(
                    shards, 2, shard -> tolerateReadFailure(copyKeys(shard, keyWriter, hasTime))))
        .thenCompose(
            unused -> CompletableFuture.allOf(logWriter.flushPieces(), keyWriter.flushPieces()));
  }

  /** A round that runs out of time must not always omit the same groups. */
  private Deque<GroupCut> rotateRandomly(List<GroupCut> groups) {
    Collections.rotate(groups, loop.getRandom().nextInt(groups.size()));
    return new ArrayDeque<>(groups);
  }

  private CompletableFuture<Void> tolerateReadFailure(CompletableFuture<Void> copy) {
    return copy.exceptionallyCompose(
        failure -> {
          if (Steps.getCause(failure) instanceof BackupException refusal && refusal.isRetriable()) {
            readFailure = refusal;
            return Steps.completeNow();
          }
          return CompletableFuture.failedFuture(failure);
        });
  }

  /**
   * {@code groups} belong to one event loop of one node. They take turns, so that each stays ahead
   * of its retention.
   */
  private CompletableFuture<Void> copyLogs(
      int nodeId, Deque<GroupCut> groups, ObjectWriter writer, BooleanSupplier hasTime) {
    Predicate<GroupCut> isCopied =
        group -> getCopy(group).hasHead() && getCopy(group).endIndex() >= group.upperIndex();
    groups.removeIf(isCopied);
    return Steps.repeatWhile(
        () -> !groups.isEmpty() && hasTime.getAsBoolean(),
        () ->
            (needsHead(groups.element())
                    ? copyHead(groups.element(), writer)
                    : copyEntries(groups, writer))
                .thenRun(() -> groups.removeIf(isCopied))
                .thenCompose(unused -> limiter.awaitCapacity(nodeId))
                .thenCompose(unused -> writer.awaitCapacity()));
  }

  private CompletableFuture<Void> copyEntries(Deque<GroupCut> groups, ObjectWriter writer) {
    List<LogRange> ranges =
        groups.stream()
            .takeWhile(group -> !needsHead(group))
            .limit(ReadLogs.MAX_RANGE_COUNT)
            .map(
                group ->
                    new LogRange(
                        group.groupId(),
                        getCopy(group).endIndex(),
                        getCopy(group).endTerm(),
                        group.upperIndex()))
            .toList();
    GroupCut first = groups.element();
    return source
        .sendRequest(
            first.nodeId(),
            first.groupId(),
            requestId -> new ReadLogs(requestId, ranges),
            LogPages.class)
        .thenAccept(
            response -> {
              for (LogPage page : response.pages()) {
                GroupCut group = groups.remove();
                if (addPage(group, page, writer)) {
                  groups.add(group);
                }
              }
            });
  }

  /** Returns false if this round cannot continue the group. */
  private boolean addPage(GroupCut group, LogPage page, ObjectWriter writer) {
    GroupCopy copy = getCopy(group);
    int groupId = group.groupId();
    switch (page.status()) {
      case READ -> {
        List<LogEntry> entries = page.entries();
        limiter.recordEntries(group, entries);
        HistoryCheck.addEntries(
            digestsByGroupId.get(groupId), groupId, copy.endIndex(), copy.endTerm(), entries);
        writer.addPiece(
            new Piece.Entries(groupId, copy.headIndex(), copy.endIndex() + 1, entries),
            entries.stream().mapToLong(entry -> ENTRY_HEAP_BYTES + entry.payload().length).sum());
        copies.put(
            groupId,
            copy.withEnd(copy.endIndex() + entries.size(), entries.get(entries.size() - 1).term()));
      }
      case DELETED -> overtakenGroupIds.add(groupId);
      case DIVERGED -> hasDiverged = true;
      case UNAVAILABLE -> readFailure = createReadFailure(group);
    }
    return page.status() != PageStatus.UNAVAILABLE;
  }

  private CompletableFuture<Void> copyHead(GroupCut group, ObjectWriter writer) {
    int groupId = group.groupId();
    List<HeadPart> parts = new ArrayList<>();
    return Steps.repeatWhile(
            () -> parts.stream().noneMatch(HeadPart::isLast),
            () ->
                source
                    .sendRequest(
                        group.nodeId(),
                        groupId,
                        requestId ->
                            new ReadHead(
                                requestId,
                                groupId,
                                parts.isEmpty() ? group.upperIndex() : parts.get(0).index(),
                                parts.stream().mapToInt(part -> part.data().length).sum()),
                        HeadPart.class)
                    .thenAccept(parts::add))
        .thenRun(
            () -> {
              HeadPart head = parts.get(0);
              GroupCopy copy = getCopy(group);
              overtakenGroupIds.remove(groupId);
              hasLaterState |= head.index() > group.lowerIndex();
              byte[] data = Bytes.concat(parts.stream().map(HeadPart::data).toArray(byte[][]::new));
              writer.addPiece(
                  new Piece.Head(groupId, head.index(), head.term(), data), data.length);
              long minLowerIndex =
                  GroupIds.isPartition(groupId) && head.index() > 0 ? head.appliedIndex() : 0;
              GroupCopy.KeyScan scan =
                  GroupIds.isShard(groupId)
                      ? new GroupCopy.KeyScan(group.nodeId(), 0, new byte[0])
                      : null;
              GroupCopy previous = previousById.get(groupId);
              GroupCopy.KeyBase keyBase =
                  scan == null || previous == null
                      ? null
                      : previous.findNextKeyBase(id.number() - 1);
              limiter.recordBytes(group.nodeId(), data.length);
              copies.put(
                  groupId, copy.withHead(head.index(), head.term(), minLowerIndex, scan, keyBase));
            });
  }

  /**
   * A scan stays on one node while that answers, because a change of node repeats a sixteenth of
   * it.
   */
  private CompletableFuture<Void> copyKeys(
      GroupCut shard, ObjectWriter writer, BooleanSupplier hasTime) {
    int groupId = shard.groupId();
    return Steps.repeatWhile(
        () -> getCopy(shard).scan() != null && hasTime.getAsBoolean(),
        () -> {
          GroupCopy copy = getCopy(shard);
          GroupCopy.KeyScan scan = requireNonNull(copy.scan());
          GroupCopy.KeyBase base = copy.keyBase();
          hasLaterState = true;
          copies.put(
              groupId,
              copy.withScan(
                  new GroupCopy.KeyScan(shard.nodeId(), scan.incarnationId(), scan.cursor())));
          return source
              .sendRequest(
                  scan.nodeId(),
                  groupId,
                  requestId ->
                      new ReadKeys(
                          requestId,
                          groupId,
                          copy.headIndex(),
                          base == null ? 0 : base.index(),
                          base == null ? 0 : base.logTimeMillis(),
                          scan.cursor(),
                          scan.incarnationId()),
                  KeyPage.class)
              .thenCompose(
                  page -> {
                    byte[] cursor = page.nextCursor();
                    writer.addPiece(
                        new Piece.Keys(groupId, copy.headIndex(), page.data(), cursor),
                        page.data().length);
                    copies.put(
                        groupId,
                        copy.withScan(
                            cursor == null
                                ? null
                                : new GroupCopy.KeyScan(
                                    scan.nodeId(), page.incarnationId(), cursor)));
                    limiter.recordBytes(
                        scan.nodeId(), base == null ? page.data().length : SCANNED_PAGE_BYTES);
                    return limiter
                        .awaitCapacity(scan.nodeId())
                        .thenCompose(unused -> writer.awaitCapacity());
                  });
        });
  }
}
