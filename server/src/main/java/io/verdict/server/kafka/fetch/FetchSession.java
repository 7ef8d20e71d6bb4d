package io.verdict.server.kafka.fetch;

import io.verdict.protocol.metadata.PartitionMetadata;
import io.verdict.protocol.net.EventLoop;
import io.verdict.protocol.security.Operation;
import io.verdict.server.kafka.connection.BatchList;
import io.verdict.server.kafka.connection.ConnectionAttachment;
import io.verdict.server.kafka.connection.KafkaConnection;
import io.verdict.server.kafka.connection.KafkaLoop;
import io.verdict.server.kafka.connection.KafkaRequest;
import io.verdict.server.kafka.connection.PartitionKey;
import io.verdict.server.kafka.connection.RequestReader;
import io.verdict.server.kafka.fetch.PartitionWatch.Update;
import io.verdict.server.kafka.proxy.ProxySelector;
import io.verdict.server.runtime.MemoryBudget;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import org.apache.kafka.common.errors.InvalidRequestException;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchRequestData.FetchPartition;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.FetchMetadata;
import org.jspecify.annotations.Nullable;

/**
 * The partitions that one connection fetches. Their loops push new records here, so a fetch asks no
 * other loop and visits only the partitions that changed. A watch is restarted only if the client
 * does not continue where the last response ended. Clients that send no session id use the same
 * state, and get every partition in each response.
 */
final class FetchSession implements ConnectionAttachment {
  private static final int MAX_BUFFERED_BYTES = 16 << 20;
  private static final int MAX_RESPONSE_BYTES = 8 << 20;
  private static final int MAX_WAIT_MILLIS = 300_000;

  /** An error is reported at once, and then at this interval while it lasts. */
  private static final int ERROR_WAIT_MILLIS = 100;

  /** No event reports free memory, a repaired segment or a stall, so a waiting fetch polls. */
  private static final long RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** A session without a fetch for this long gives up its watches and buffered records. */
  private static final long IDLE_NANOS = TimeUnit.SECONDS.toNanos(5);

  private final KafkaLoop loop;
  private final FetchNode node;
  private final BrokerFailureNotifier failureNotifier;
  private final ProxyWatcher proxyWatcher;
  private final KafkaConnection connection;
  private final EventLoop.Timer idleTimer;

  /** One per loop, so that a lagging consumer's partitions on one loop cannot starve the others. */
  private final List<MemoryBudget> budgets = new ArrayList<>();

  /** Holds {@link #partitions}. It is a fair share, so the largest sessions are refused first. */
  private final MemoryBudget stateBudget;

  private final Map<PartitionKey, SessionPartition> partitions = new LinkedHashMap<>();

  /** The partitions that the next response should contain, in the order they became ready. */
  private final PartitionQueue readyPartitions = new PartitionQueue(0);

  /** The partitions whose watch the next fetch may have to restart. */
  private final PartitionQueue unverifiedPartitions = new PartitionQueue(1);

  private final Set<SessionPartition> suspendedPartitions = new LinkedHashSet<>();

  private int sessionId = FetchMetadata.INVALID_SESSION_ID;
  private int nextEpoch;
  private boolean usesTopicIds;
  private long responseCount;
  private long accessChangeCount;
  private long bufferedBytes;
  private int startingCount;
  private boolean hasNewError;
  private boolean hasRecentFetch;
  private boolean isIdle;
  private boolean isCompletionScheduled;
  private boolean isRetryScheduled;
  private @Nullable PendingFetch fetch;

  private static final class PendingFetch {
    final KafkaRequest request;
    final int minBytes;
    final int maxBytes;
    final boolean isFull;
    final long startNanos;
    boolean isExpired;
    EventLoop.@Nullable Timer timer;

    PendingFetch(KafkaRequest request, FetchRequestData data, boolean isFull, long startNanos) {
      this.startNanos = startNanos;
      this.request = request;
      this.maxBytes = Math.max(1, Math.min(data.maxBytes(), MAX_RESPONSE_BYTES));
      this.minBytes = Math.min(data.minBytes(), maxBytes);
      this.isFull = isFull;
      this.isExpired = data.maxWaitMs() <= 0;
    }
  }

  FetchSession(
      KafkaLoop loop,
      FetchNode node,
      BrokerFailureNotifier failureNotifier,
      ProxyWatcher proxyWatcher,
      KafkaConnection connection) {
    this.loop = loop;
    this.node = node;
    this.failureNotifier = failureNotifier;
    this.proxyWatcher = proxyWatcher;
    this.connection = connection;
    stateBudget = MemoryBudget.createFairShare(Long.MAX_VALUE, loop.node.sessionBudget);
    int loopCount = loop.getContext().loopCount();
    for (int loopIndex = 0; loopIndex < loopCount; loopIndex++) {
      budgets.add(
          MemoryBudget.createFairShare(MAX_BUFFERED_BYTES / loopCount, loop.node.responseBudget));
    }
    idleTimer = loop.getEventLoop().scheduleRepeating(IDLE_NANOS, this::stopIfIdle);
    failureNotifier.addSession(this);
  }

  /** Checks that an incremental fetch continues the session. After an error, a full one follows. */
  Errors advanceEpoch(int requestedId, int epoch, boolean hasTopicIds) {
    if (sessionId == FetchMetadata.INVALID_SESSION_ID || requestedId != sessionId) {
      return Errors.FETCH_SESSION_ID_NOT_FOUND;
    }
    if (epoch != nextEpoch) {
      return Errors.INVALID_FETCH_SESSION_EPOCH;
    }
    if (hasTopicIds != usesTopicIds) {
      // The client would discard the records of every partition that it named in the other way.
      return Errors.FETCH_SESSION_TOPIC_ID_ERROR;
    }
    nextEpoch = FetchMetadata.nextEpoch(epoch);
    return Errors.NONE;
  }

  /** Starts over for a full fetch, which names all its partitions in {@code keys}. */
  void resetSession(int newSessionId, boolean hasTopicIds, Set<PartitionKey> keys) {
    sessionId = newSessionId;
    usesTopicIds = hasTopicIds;
    nextEpoch = FetchMetadata.nextEpoch(FetchMetadata.INITIAL_EPOCH);
    if (keys.size() < partitions.size()) {
      partitions.keySet().stream()
          .filter(key -> !keys.contains(key))
          .toList()
          .forEach(this::removePartition);
    }
  }

  void updatePartition(PartitionKey key, FetchPartition parameters) {
    SessionPartition partition = partitions.computeIfAbsent(key, this::admitPartition);
    int maxBytes = Math.max(1, Math.min(parameters.partitionMaxBytes(), MAX_RESPONSE_BYTES));
    if (maxBytes != partition.maxBytes
        || parameters.currentLeaderEpoch() != partition.expectedLeaderEpoch) {
      stopWatch(partition);
    }
    partition.fetchOffset = parameters.fetchOffset();
    partition.expectedLeaderEpoch = parameters.currentLeaderEpoch();
    partition.maxBytes = maxBytes;
    unverifiedPartitions.addPartition(partition);
  }

  private SessionPartition admitPartition(PartitionKey key) {
    if (partitions.size() >= RequestReader.MAX_ELEMENT_COUNT) {
      throw new InvalidRequestException(
          "The fetch session exceeds " + RequestReader.MAX_ELEMENT_COUNT + " partitions");
    }
    SessionPartition partition = new SessionPartition(key);
    if (!stateBudget.tryReserveBytes(partition.estimateHeapBytes())) {
      throw new InvalidRequestException(
          "The budget KAFKA_SESSIONS has no room for a fetch session of more than %d partitions"
              .formatted(partitions.size()));
    }
    return partition;
  }

  void removePartition(PartitionKey key) {
    SessionPartition partition = partitions.remove(key);
    if (partition != null) {
      stopWatch(partition);
      unverifiedPartitions.removePartition(partition);
      stateBudget.releaseBytes(partition.estimateHeapBytes());
    }
  }

  void startFetch(KafkaRequest request, FetchRequestData data, boolean isFull) {
    PendingFetch started =
        new PendingFetch(request, data, isFull, loop.getEventLoop().getActiveNanos());
    fetch = started;
    int waitMillis = Math.min(data.maxWaitMs(), MAX_WAIT_MILLIS);
    if (pollAccessChange()) {
      unverifiedPartitions.addPartitions(partitions.values());
    }
    for (SessionPartition partition : unverifiedPartitions.takePartitions()) {
      verifyWatch(partition, request);
      if (partition.error != Errors.NONE) {
        readyPartitions.addPartition(partition);
        waitMillis = Math.min(waitMillis, ERROR_WAIT_MILLIS);
      }
    }
    isIdle = false;
    resumeWatches();
    completeFetchIfReady();
    if (fetch == started && !started.isExpired) {
      started.timer =
          loop.getEventLoop().schedule(TimeUnit.MILLISECONDS.toNanos(waitMillis), this::endWait);
    }
  }

  @Override
  public void onRequestQueued() {
    endWait();
  }

  /** Answers the pending fetch, if there is one, without waiting for more records. */
  private void endWait() {
    if (fetch != null) {
      fetch.isExpired = true;
      completeFetchIfReady();
    }
  }

  /** Reports a retriable error once per topic, the only way to make a client ask for metadata. */
  void requestMetadataRefresh() {
    Set<PartitionKey> topics = new HashSet<>();
    for (SessionPartition partition : partitions.values()) {
      if (partition.watch != null && hasMovedAway(partition)) {
        failWatch(partition);
      } else if (topics.add(partition.key.getTopicKey())) {
        partition.needsMetadataRefresh = true;
        readyPartitions.addPartition(partition);
        hasNewError = true;
      }
    }
    completeFetchIfReady();
  }

  /** A partition's own loop reports a move too, unless it is stalled. */
  void endMovedWatches() {
    for (SessionPartition partition : partitions.values()) {
      if (partition.watch != null && hasMovedAway(partition)) {
        failWatch(partition);
      }
    }
    completeFetchIfReady();
  }

  @Override
  public void close() {
    stateBudget.close();
    failureNotifier.removeSession(this);
    idleTimer.cancel();
    partitions.values().forEach(this::stopWatch);
    PendingFetch abandoned = takeFetch();
    if (abandoned != null) {
      abandoned.request.completeRequest();
    }
  }

  /** Returns whether the ACLs have changed since the last call. */
  private boolean pollAccessChange() {
    long previousCount = accessChangeCount;
    accessChangeCount = loop.getMetadata().getAccess().getChangeCount();
    return accessChangeCount != previousCount;
  }

  private void verifyWatch(SessionPartition partition, KafkaRequest request) {
    long metadataVersion = loop.getMetadata().getVersion();
    if (partition.watch != null
        && partition.verifiedVersion == metadataVersion
        && partition.fetchOffset == partition.bufferOffset) {
      return;
    }
    partition.verifiedVersion = metadataVersion;
    boolean isAllowed = partition.key.isAllowed(request, Operation.READ, loop.getMetadata());
    int groupId = isAllowed ? partition.key.findGroupId(loop.getMetadata()) : PartitionKey.NO_GROUP;
    if (partition.watch != null
        && groupId == partition.groupId
        && partition.fetchOffset == partition.bufferOffset) {
      return;
    }
    stopWatch(partition);
    partition.groupId = groupId;
    partition.bufferOffset = partition.fetchOffset;
    if (groupId == PartitionKey.NO_GROUP) {
      recordError(
          partition,
          isAllowed
              ? partition.key.getUnknownError(loop.getMetadata())
              : Errors.TOPIC_AUTHORIZATION_FAILED);
      return;
    }
    partition.isProxied = ProxySelector.isProxied(request);
    if (hasMovedAway(partition) || isOnStalledLoop(partition)) {
      recordError(partition, Errors.NOT_LEADER_OR_FOLLOWER);
      return;
    }
    int loopIndex = loop.getLoopIndex(groupId);
    PartitionWatch watch =
        new PartitionWatch(
            groupId,
            partition.fetchOffset,
            partition.expectedLeaderEpoch,
            loop.getContext().loopIndex(),
            // Otherwise a slow client would get only the cached partitions, in every response.
            /* awaitsFirstRead= */ isIdle,
            /* rejectsGapOffsets= */ request.isFromStreamsRestoreConsumer(),
            new MemoryBudget(partition.maxBytes, budgets.get(loopIndex)),
            (source, update) -> receiveUpdate(partition, source, update));
    partition.watch = watch;
    partition.error = Errors.NONE;
    partition.isStarting = true;
    startingCount++;
    readyPartitions.addPartition(partition);
    scheduleRetry();
    callWatcher(partition, watch, Watcher::startWatch);
  }

  private void callWatcher(
      SessionPartition partition, PartitionWatch watch, BiConsumer<Watcher, PartitionWatch> call) {
    if (partition.isProxied) {
      call.accept(proxyWatcher, watch);
    } else {
      loop.postTask(
          loop.getLoopIndex(watch.groupId), owner -> call.accept(node.getWatcher(owner), watch));
    }
  }

  /** A client with a later leader epoch may know of this node's appointment before this loop. */
  private boolean hasMovedAway(SessionPartition partition) {
    PartitionMetadata metadata = loop.getMetadata().getPartition(partition.groupId);
    return !partition.isProxied
        && (metadata == null
            || (metadata.leaderId() != loop.getContext().identity().nodeId()
                && metadata.leaderEpoch() >= partition.expectedLeaderEpoch));
  }

  private boolean isOnStalledLoop(SessionPartition partition) {
    return !partition.isProxied && node.isLoopStalled(loop, partition.groupId);
  }

  private void failWatch(SessionPartition partition) {
    stopWatch(partition);
    recordError(partition, Errors.NOT_LEADER_OR_FOLLOWER);
    readyPartitions.addPartition(partition);
  }

  private void recordError(SessionPartition partition, Errors error) {
    hasNewError |= partition.error == Errors.NONE;
    partition.recordState(Update.createError(error));
  }

  private void stopWatch(SessionPartition partition) {
    readyPartitions.removePartition(partition);
    PartitionWatch watch = partition.watch;
    if (watch == null) {
      return;
    }
    partition.watch = null;
    clearStarting(partition);
    suspendedPartitions.remove(partition);
    for (ByteBuffer batch : partition.bufferedBatches) {
      watch.budget.releaseBytes(batch.remaining());
      bufferedBytes -= batch.remaining();
    }
    partition.bufferedBatches.clear();
    callWatcher(partition, watch, Watcher::cancelWatch);
  }

  private void clearStarting(SessionPartition partition) {
    if (partition.isStarting) {
      partition.isStarting = false;
      startingCount--;
    }
  }

  private void resumeWatches() {
    for (SessionPartition partition : suspendedPartitions) {
      callWatcher(partition, Objects.requireNonNull(partition.watch), Watcher::resumeWatch);
    }
    suspendedPartitions.clear();
  }

  private void scheduleRetry() {
    if (!isRetryScheduled) {
      isRetryScheduled = true;
      loop.getEventLoop()
          .schedule(
              RETRY_NANOS,
              () -> {
                isRetryScheduled = false;
                if (fetch != null) {
                  resumeWatches();
                }
                if (fetch != null && startingCount > 0) {
                  endBlockedStarts(fetch);
                }
              });
    }
  }

  /** A response waits for each first update, which a stalled loop or disk must not withhold. */
  private void endBlockedStarts(PendingFetch pending) {
    boolean isReadOverdue = loop.getEventLoop().getActiveNanos() - pending.startNanos > IDLE_NANOS;
    for (SessionPartition partition : partitions.values()) {
      if (!partition.isStarting) {
        continue;
      }
      if (isOnStalledLoop(partition)) {
        failWatch(partition);
      } else if (isReadOverdue && Objects.requireNonNull(partition.watch).awaitsFirstRead) {
        // The session is no longer idle, so the new watch reports its state at once.
        stopWatch(partition);
        verifyWatch(partition, pending.request);
        readyPartitions.addPartition(partition);
      }
    }
    scheduleRetry();
    completeFetchIfReady();
  }

  private void receiveUpdate(SessionPartition partition, PartitionWatch source, Update update) {
    if (source != partition.watch) {
      source.budget.releaseBytes(update.sizeBytes());
      return;
    }
    clearStarting(partition);
    partition.recordState(update);
    readyPartitions.addPartition(partition);
    hasNewError |= update.error() != Errors.NONE;
    for (int index = 0; index < update.batches().size(); index++) {
      partition.bufferedBatches.add(update.batches().get(index));
    }
    bufferedBytes += update.sizeBytes();
    if (update.isSuspended()) {
      suspendedPartitions.add(partition);
      scheduleRetry();
    }
    if (fetch != null && !isCompletionScheduled) {
      isCompletionScheduled = true;
      loop.getEventLoop()
          .runBeforeFlush(
              () -> {
                isCompletionScheduled = false;
                completeFetchIfReady();
              });
    }
  }

  private void completeFetchIfReady() {
    PendingFetch pending = fetch;
    if (pending != null && pollAccessChange()) {
      for (SessionPartition partition : partitions.values()) {
        verifyWatch(partition, pending.request);
        if (partition.error != Errors.NONE) {
          readyPartitions.addPartition(partition);
        }
      }
    }
    if (pending == null || startingCount > 0) {
      return;
    }
    boolean isBufferFull = bufferedBytes > 0 && !suspendedPartitions.isEmpty();
    if (pending.isExpired || hasNewError || isBufferFull || bufferedBytes >= pending.minBytes) {
      takeFetch();
      pending.request.sendResponse(createResponse(pending));
    }
  }

  private @Nullable PendingFetch takeFetch() {
    PendingFetch pending = fetch;
    fetch = null;
    hasRecentFetch = true;
    if (pending != null && pending.timer != null) {
      pending.timer.cancel();
    }
    return pending;
  }

  private FetchResponseData createResponse(PendingFetch pending) {
    FetchResponseBuilder response =
        new FetchResponseBuilder(loop.getMetadata(), pending.request.getVersion(), sessionId);
    if (pending.isFull) {
      readyPartitions.addPartitions(partitions.values());
    }
    List<SessionPartition> candidates = readyPartitions.takePartitions();
    List<SessionPartition> partlySent = new ArrayList<>();
    hasNewError = false;
    responseCount++;
    int sizeBytes = 0;
    // The fetches that wait together have all passed the quota. The next fetch waits for it.
    boolean exceedsQuota = pending.request.exceedsQuota();
    for (SessionPartition partition : candidates) {
      if (partition.needsMetadataRefresh) {
        partition.needsMetadataRefresh = false;
        response.addPartition(partition, BatchList.EMPTY, Errors.NOT_LEADER_OR_FOLLOWER);
        unverifiedPartitions.addPartition(partition);
        readyPartitions.addPartition(partition);
        continue;
      }
      // Buffered records are committed, so they are sent before a later error.
      Errors error = partition.bufferedBatches.isEmpty() ? partition.error : Errors.NONE;
      BatchList records =
          exceedsQuota
              ? BatchList.EMPTY
              : partition.takeRecords(pending.maxBytes - sizeBytes, sizeBytes == 0);
      boolean hasRecords = records.sizeInBytes() > 0;
      boolean isDelayed = !hasRecords && !partition.bufferedBatches.isEmpty();
      sizeBytes += records.sizeInBytes();
      hasNewError |= error != partition.error;
      if (!isDelayed || pending.isFull) {
        response.addPartition(partition, records, error);
      }
      if (hasRecords) {
        partition.lastResponseNumber = responseCount;
      }
      if (hasRecords || partition.error != Errors.NONE) {
        unverifiedPartitions.addPartition(partition);
      }
      // A partition that was served goes behind those that were not, in both queues.
      if (isDelayed) {
        readyPartitions.addPartition(partition);
      } else if (!partition.bufferedBatches.isEmpty()) {
        partlySent.add(partition);
      }
      if (hasRecords && suspendedPartitions.remove(partition)) {
        suspendedPartitions.add(partition);
      }
    }
    readyPartitions.addPartitions(partlySent);
    bufferedBytes -= sizeBytes;
    if (sizeBytes > 0) {
      // The next records are read while the client processes these.
      resumeWatches();
    }
    return response.getResponse();
  }

  private boolean haveAllPartitionsMoved() {
    int ownId = loop.getContext().identity().nodeId();
    return !partitions.isEmpty()
        && partitions.values().stream()
            .allMatch(
                partition ->
                    partition.groupId != PartitionKey.NO_GROUP
                        && loop.getContext().cluster().getLeaderId(partition.groupId) != ownId);
  }

  private void stopIfIdle() {
    if (fetch == null && !hasRecentFetch) {
      if (!isIdle) {
        isIdle = true;
        partitions.values().forEach(this::stopWatch);
        // The watches that restart first get the memory, so the least recently served go first.
        unverifiedPartitions.takePartitions();
        partitions.values().stream()
            .sorted(Comparator.comparingLong(partition -> partition.lastResponseNumber))
            .forEachOrdered(unverifiedPartitions::addPartition);
      }
      if (loop.node.responseBudget.isNearlyExhausted()) {
        // Unread responses would keep their memory from the other consumers for minutes.
        connection.closeIfUnwritable();
      }
      if (connection.isJavaClient() && haveAllPartitionsMoved()) {
        // That client requests metadata on an idle connection, also while its broker is silent.
        connection.closeAfterFlush();
      }
    }
    hasRecentFetch = false;
  }
}
