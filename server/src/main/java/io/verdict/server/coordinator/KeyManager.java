package io.verdict.server.coordinator;

import io.verdict.protocol.ErrorCode;
import io.verdict.protocol.message.CoordinatorMessage.KeyStatus;
import io.verdict.protocol.message.CoordinatorMessage.LookupKey;
import io.verdict.protocol.message.CoordinatorMessage.ResolveKey;
import io.verdict.protocol.net.Connection;
import io.verdict.protocol.transaction.KeyState;
import io.verdict.protocol.transaction.TransactionId;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * A leader's view of the idempotency keys: the store, overlaid with the keys that it has appended
 * and that a read in progress may have missed.
 */
final class KeyManager {
  private final ShardState state;
  private final ShardStore store;
  private final LeaderLog log;
  private final CoordinatorConfig config;
  private final Map<String, RecentKey> recentKeys = new HashMap<>();
  private int pendingRequestCount;

  /** An appended key. Its record has the log index once it is committed. */
  private static final class RecentKey {
    KeyRecord record;

    RecentKey(KeyRecord record) {
      this.record = record;
    }
  }

  KeyManager(ShardState state, ShardStore store, LeaderLog log, CoordinatorConfig config) {
    this.state = state;
    this.store = store;
    this.log = log;
    this.config = config;
  }

  /**
   * Reports the key's state at the end of the log, or null if it is unused. The state may be
   * uncommitted, so it may be revealed only after {@link LeaderLog#runAfterCommit}.
   */
  void readKey(String key, Consumer<@Nullable KeyRecord> callback) {
    store.readKey(
        key,
        storedRecord -> {
          if (log.isActive()) {
            RecentKey recentKey = recentKeys.get(key);
            callback.accept(recentKey != null ? recentKey.record : storedRecord);
          }
        });
  }

  /** Commits a transaction with a key that {@link #readKey} is reporting as unused. */
  void appendCommit(TransactionId id, String key, LongConsumer onCommit) {
    appendKeyRecord(
        key,
        new StateRecord.Commit(id, key),
        index -> new KeyRecord.Committed(id, index, false),
        onCommit);
  }

  void lookupKey(Connection connection, LookupKey request) {
    runRequest(
        connection,
        request.requestId(),
        request.key(),
        record -> {
          if (record != null && record.logIndex() == 0) {
            log.runAfterCommit(() -> lookupKey(connection, request));
          } else {
            connection.send(createStatus(request.requestId(), record));
          }
        });
  }

  void resolveKey(Connection connection, ResolveKey request) {
    runRequest(
        connection,
        request.requestId(),
        request.key(),
        record -> decideResolution(connection, request, record));
  }

  private void runRequest(
      Connection connection, long requestId, String key, Consumer<@Nullable KeyRecord> onRead) {
    ErrorCode error = log.getResolutionError();
    if (error == ErrorCode.NONE
        && pendingRequestCount + log.getWaitingTaskCount() >= config.maxPendingRequests()) {
      error = ErrorCode.OVERLOADED;
    }
    if (error != ErrorCode.NONE) {
      connection.send(createRefusal(requestId, error));
      return;
    }
    log.confirmLeadership(
        () -> {
          pendingRequestCount++;
          readKey(
              key,
              record -> {
                pendingRequestCount--;
                onRead.accept(record);
              });
        });
  }

  private void decideResolution(
      Connection connection, ResolveKey request, @Nullable KeyRecord record) {
    String key = request.key();
    long handleTimeMillis = request.handleLogTimeMillis();
    boolean hasHandle = handleTimeMillis != ResolveKey.NO_HANDLE;
    if (handleTimeMillis > state.getLogTimeMillis()) {
      connection.send(createRefusal(request.requestId(), ErrorCode.INVALID_REQUEST));
    } else if (record == null) {
      long horizonMillis = state.getHandleHorizonMillis();
      if (hasHandle && handleTimeMillis < horizonMillis) {
        connection.send(createRefusal(request.requestId(), ErrorCode.EXPIRED));
      } else {
        LongFunction<KeyRecord> closed = index -> new KeyRecord.Closed(horizonMillis, index);
        appendKeyRecord(
            key,
            new StateRecord.CloseKey(key, horizonMillis),
            closed,
            index -> connection.send(createStatus(request.requestId(), closed.apply(index))));
      }
    } else if (record.logIndex() == 0) {
      log.runAfterCommit(() -> resolveKey(connection, request));
    } else if (hasHandle
        && record instanceof KeyRecord.Closed closed
        && handleTimeMillis < closed.handleHorizonMillis()) {
      connection.send(createRefusal(request.requestId(), ErrorCode.EXPIRED));
    } else {
      if (hasHandle && record instanceof KeyRecord.Committed committed && !committed.permanent()) {
        appendKeyRecord(
            key,
            new StateRecord.RetainKey(key, committed.winner(), committed.logIndex()),
            index -> new KeyRecord.Committed(committed.winner(), committed.logIndex(), true),
            index -> {});
      }
      // A handle's answer must wait until the record that makes it permanent is committed.
      log.runAfterCommit(() -> connection.send(createStatus(request.requestId(), record)));
    }
  }

  /**
   * Appends {@code record}; {@code createKeyRecord} maps its log index, or 0, to the key's state.
   */
  private void appendKeyRecord(
      String key,
      StateRecord record,
      LongFunction<KeyRecord> createKeyRecord,
      LongConsumer onCommit) {
    RecentKey recentKey = new RecentKey(createKeyRecord.apply(0));
    recentKeys.put(key, recentKey);
    log.appendRecord(
        record,
        index -> {
          recentKey.record = createKeyRecord.apply(index);
          store.runAfterSubmittedReads(() -> recentKeys.remove(key, recentKey));
          onCommit.accept(index);
        });
  }

  private KeyStatus createStatus(long requestId, @Nullable KeyRecord record) {
    long retentionMillis =
        Math.min(config.keyRetention().toMillis(), state.getStoredKeyAgeMillis());
    if (record instanceof KeyRecord.Committed committed) {
      return new KeyStatus(
          requestId,
          ErrorCode.NONE,
          KeyState.COMMITTED,
          committed.winner(),
          committed.logIndex(),
          retentionMillis);
    }
    return record == null
        ? new KeyStatus(requestId, ErrorCode.NONE, KeyState.NOT_FOUND, null, 0, retentionMillis)
        : new KeyStatus(
            requestId, ErrorCode.NONE, KeyState.CLOSED, null, record.logIndex(), retentionMillis);
  }

  static KeyStatus createRefusal(long requestId, ErrorCode error) {
    return new KeyStatus(requestId, error, KeyState.NOT_FOUND, null, 0, 0);
  }
}
