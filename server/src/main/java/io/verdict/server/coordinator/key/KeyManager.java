package io.verdict.server.coordinator.key;

import com.google.common.math.LongMath;
import com.google.common.primitives.Longs;
import io.verdict.protocol.ErrorCode;
import io.verdict.protocol.ThrottledLog;
import io.verdict.protocol.log.GroupIds;
import io.verdict.protocol.message.CoordinatorMessage.GetKeyCoverage;
import io.verdict.protocol.message.CoordinatorMessage.KeyCoverageReport;
import io.verdict.protocol.message.CoordinatorMessage.KeyStatus;
import io.verdict.protocol.message.CoordinatorMessage.ResolveKey;
import io.verdict.protocol.metadata.ClusterMetadata;
import io.verdict.protocol.net.Connection;
import io.verdict.protocol.net.Versions;
import io.verdict.protocol.transaction.KeyAge;
import io.verdict.protocol.transaction.KeyState;
import io.verdict.protocol.transaction.TransactionId;
import io.verdict.server.coordinator.CoordinatorConfig;
import io.verdict.server.coordinator.format.KeyRecord;
import io.verdict.server.coordinator.format.StateRecord;
import io.verdict.server.coordinator.format.WithheldOutcomes;
import io.verdict.server.coordinator.state.LeaderLog;
import io.verdict.server.coordinator.state.ShardState;
import io.verdict.server.coordinator.store.RequestBudgets;
import io.verdict.server.coordinator.store.ShardStore;
import io.verdict.server.runtime.NodeMemory;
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
public final class KeyManager {
  private static final ThrottledLog BROKER_WAITS = new ThrottledLog(KeyManager.class);

  // The most lookups take a few milliseconds of the event loop. A small heap means a small node.
  private static final int MIN_STARTED_LOOKUPS = 16;
  private static final int MAX_STARTED_LOOKUPS = 2_048;
  private static final int HEAP_BYTES_PER_STARTED_LOOKUP = 1 << 20;

  private final ClusterMetadata metadata;
  private final ShardState state;
  private final ShardStore store;
  private final LeaderLog log;
  private final CoordinatorConfig config;
  private final KeyAbsenceValidator horizon;
  private final LookupQueue lookups;
  private final Map<String, RecentKey> recentKeys = new HashMap<>();

  /** An appended key. Its record has the log index once it is committed. */
  private abstract class RecentKey implements LongConsumer, Runnable {
    private final String key;
    private final LongConsumer onCommit;
    private long logIndex;

    RecentKey(String key, LongConsumer onCommit) {
      this.key = key;
      this.onCommit = onCommit;
    }

    abstract KeyRecord createRecord(long index);

    /** Receives the index of the committed entry. */
    @Override
    public void accept(long index) {
      logIndex = index;
      store.runAfterSubmittedReads(this);
      onCommit.accept(index);
    }

    /** Runs once every read of the store finds the key. */
    @Override
    public void run() {
      recentKeys.remove(key, this);
    }
  }

  public KeyManager(
      ShardState state,
      ShardStore store,
      LeaderLog log,
      CoordinatorConfig config,
      ClusterMetadata metadata,
      NodeMemory memory) {
    this.metadata = metadata;
    this.state = state;
    this.store = store;
    this.log = log;
    this.config = config;
    this.horizon = new KeyAbsenceValidator(state, config);
    long maxStartedLookups =
        Longs.constrainToRange(
            memory.getHeapBytes() / HEAP_BYTES_PER_STARTED_LOOKUP,
            MIN_STARTED_LOOKUPS,
            MAX_STARTED_LOOKUPS);
    lookups = new LookupQueue(log.budgets.queries(), maxStartedLookups, this::runRequest);
  }

  /** Returns true only if {@link #readKey} would report the key as unused. It reads no disk. */
  public boolean isKnownUnused(String key) {
    return !store.mayContainKey(key) && !recentKeys.containsKey(key);
  }

  /**
   * Reports the key's state at the end of the log, or null if it is unused. The state may be
   * uncommitted, so it may be revealed only after {@link LeaderLog#runAfterCommit}.
   */
  public void readKey(String key, Consumer<@Nullable KeyRecord> callback) {
    store.readKey(
        key,
        storedRecord -> {
          if (log.isActive()) {
            RecentKey recentKey = recentKeys.get(key);
            callback.accept(
                recentKey != null ? recentKey.createRecord(recentKey.logIndex) : storedRecord);
          }
        });
  }

  /**
   * Uses a key that is being reported as unused. The caller appends the commit of {@code id} at
   * once, with the returned callback in place of {@code onCommit}.
   */
  public LongConsumer useKey(String key, TransactionId id, LongConsumer onCommit) {
    RecentKey recentKey =
        new RecentKey(key, onCommit) {
          @Override
          KeyRecord createRecord(long index) {
            return new KeyRecord.Committed(id, index, false);
          }
        };
    recentKeys.put(key, recentKey);
    return recentKey;
  }

  /** Returns why a transaction must neither commit its key nor report {@code record}, or NONE. */
  public ErrorCode getAgeError(@Nullable KeyRecord record, @Nullable KeyAge age) {
    if (isWithheld(record, age != null)) {
      return ErrorCode.OUTCOME_LOST;
    }
    if (age == null) {
      return ErrorCode.NONE;
    }
    ErrorCode error = horizon.getAgeError(record, horizon.getCurrentAgeMillis(age));
    return error == ErrorCode.NONE && precedesCutover(record, age.ageMillis())
        ? ErrorCode.EXPIRED
        : error;
  }

  /**
   * Returns whether the key precedes the cutover if its request was delayed since the producer's
   * log time. That time can be a minute old, so the attempt aborts, which renews it for the retry.
   */
  public boolean needsRecentLogTime(@Nullable KeyRecord record, @Nullable KeyAge age) {
    return age != null && horizon.mayPrecedeCutover(record, age.logTimeMillis(), age.ageMillis());
  }

  public void handleRequest(Connection connection, KeyRequest request) {
    if (request.resolve()) {
      runRequest(connection, request);
    } else {
      lookups.submitLookup(connection, request);
    }
  }

  public void reportCoverage(Connection connection, GetKeyCoverage request) {
    ErrorCode error = log.getQueryError();
    if (error != ErrorCode.NONE) {
      connection.send(KeyCoverageReport.createRefusal(request, error));
      return;
    }
    log.confirmLeadership(
        () ->
            connection.send(
                new KeyCoverageReport(
                    request.requestId(),
                    ErrorCode.NONE,
                    horizon.getCoveredAgeMillis(),
                    state.getLossHistory().getLostIntervals())));
  }

  private void runRequest(Connection connection, KeyRequest request) {
    if (state.isSealed()) {
      answerFromSealedStore(connection, request);
      return;
    }
    ErrorCode error = log.getQueryError();
    if (error != ErrorCode.NONE) {
      connection.send(createRefusal(request.requestId(), error));
      endRequest(request);
      return;
    }
    log.confirmLeadership(
        () -> {
          if (isKnownUnused(request.key())) {
            answerRequest(connection, request, null);
            endRequest(request);
            return;
          }
          log.budgets.queries().reserveBytes(RequestBudgets.QUERY_BYTES);
          readKey(
              request.key(),
              record -> {
                log.budgets.queries().releaseBytes(RequestBudgets.QUERY_BYTES);
                answerRequest(connection, request, record);
                endRequest(request);
              });
        });
  }

  /** A stored commit or closure is final, but the standby may have committed any other key. */
  private void answerFromSealedStore(Connection connection, KeyRequest request) {
    if (!log.budgets.queries().tryReserveBytes(RequestBudgets.QUERY_BYTES)) {
      connection.send(createRefusal(request.requestId(), ErrorCode.OVERLOADED));
      endRequest(request);
      return;
    }
    readKey(
        request.key(),
        record -> {
          log.budgets.queries().releaseBytes(RequestBudgets.QUERY_BYTES);
          if (record == null
              || record.logIndex() == 0
              // A sealed shard cannot log the retention, so the standby would let the key expire.
              || (needsRetention(request, record) && !config.hasPermanentKeys())) {
            connection.send(createRefusal(request.requestId(), ErrorCode.NO_QUORUM));
          } else if (!refuseUnprovenAnswer(connection, request, record)) {
            connection.send(createStatus(request.requestId(), record));
          }
          endRequest(request);
        });
  }

  /** The first answer to a key handle is permanent, so it exempts the commit from expiry. */
  private static boolean needsRetention(KeyRequest request, KeyRecord record) {
    return request.resolve()
        && request.handleLogTimeMillis() != ResolveKey.NO_HANDLE
        && record instanceof KeyRecord.Commit committed
        && !committed.permanent();
  }

  /** Returns whether it has sent a refusal, because {@code record} is no answer to the request. */
  private boolean refuseUnprovenAnswer(
      Connection connection, KeyRequest request, @Nullable KeyRecord record) {
    ErrorCode error = getKeyError(request, record);
    if (error != ErrorCode.NONE) {
      connection.send(
          createRefusal(
              request.requestId(),
              !request.hasCreationTime() && error == ErrorCode.OUTCOME_LOST
                  ? ErrorCode.UNKNOWN_PRODUCER
                  : error));
    }
    return error != ErrorCode.NONE;
  }

  private void endRequest(KeyRequest request) {
    if (!request.resolve()) {
      lookups.onLookupEnded();
    }
  }

  /** A delayed resolution may have closed a lost key, so that counts as unstored too. */
  private boolean isWithheld(@Nullable KeyRecord record, boolean hasCreationTime) {
    WithheldOutcomes withheld = state.getWithheldOutcomes();
    return withheld.containsKey(record, hasCreationTime)
        || (!hasCreationTime
            && record instanceof KeyRecord.Closure
            && withheld.followsUnacknowledgedLoss(
                record.logIndex() > 0 ? record.logIndex() : Long.MAX_VALUE));
  }

  private ErrorCode getKeyError(KeyRequest request, @Nullable KeyRecord record) {
    // A lookup of an unstored key changes nothing, and its answer names the lost intervals.
    if (request.resolve()
        ? isWithheld(record, request.hasCreationTime())
        : record != null
            && state.getWithheldOutcomes().containsKey(record, request.hasCreationTime())) {
      return ErrorCode.OUTCOME_LOST;
    }
    ErrorCode error =
        request.handleLogTimeMillis() == ResolveKey.NO_HANDLE
            ? horizon.getAgeError(record, request.ageMillis())
            : horizon.getHandleError(
                record, request.handleLogTimeMillis(), request.hasCreationTime());
    return error == ErrorCode.NONE
            && request.hasCreationTime()
            && mayPrecedeCutover(request, record)
        ? ErrorCode.EXPIRED
        : error;
  }

  /** The margin also ends the retries of a commit whose key is close to the cutover. */
  private boolean precedesCutover(@Nullable KeyRecord record, long ageMillis) {
    return horizon.mayPrecedeCutover(
        record,
        log.getLogTimeMillis(),
        LongMath.saturatedAdd(ageMillis, KeyAge.MAX_QUERY_DELAY_MILLIS));
  }

  private boolean mayPrecedeCutover(KeyRequest request, @Nullable KeyRecord record) {
    long handleTimeMillis = request.handleLogTimeMillis();
    if (handleTimeMillis == ResolveKey.NO_HANDLE) {
      return precedesCutover(record, request.ageMillis());
    }
    // Every key from before the shard's founding has a handle with the log time 0.
    return horizon.mayPrecedeCutover(
        record, handleTimeMillis, handleTimeMillis == 0 ? Long.MAX_VALUE : 0);
  }

  /**
   * Controllers that all lack their disks found a second cluster if every broker is down. A key
   * names no cluster, so only a broker that joins shows that no earlier one has committed it.
   */
  public boolean canReportUnusedKey() {
    if (!config.expectsBrokers()
        || !metadata.getBrokers().isEmpty()
        || metadata.getNextGroupId() > GroupIds.FIRST_PARTITION) {
      return true;
    }
    BROKER_WAITS.logEvent(() -> "No key is reported as unused until the first broker has joined");
    return false;
  }

  private void answerRequest(
      Connection connection, KeyRequest request, @Nullable KeyRecord record) {
    String key = request.key();
    if (record != null && record.logIndex() == 0) {
      log.runAfterCommit(() -> handleRequest(connection, request));
    } else if (refuseUnprovenAnswer(connection, request, record)) {
      return;
    } else if (record == null && !canReportUnusedKey()) {
      connection.send(createRefusal(request.requestId(), ErrorCode.NO_QUORUM));
    } else if (!request.resolve()) {
      connection.send(createStatus(request.requestId(), record));
    } else if (record == null) {
      StateRecord.KeyClosure closure = createClosure(request);
      appendKeyRecord(
          key,
          closure,
          closure::createKeyRecord,
          index ->
              connection.send(createStatus(request.requestId(), closure.createKeyRecord(index))));
    } else {
      if (record instanceof KeyRecord.Commit committed && needsRetention(request, record)) {
        StateRecord.KeyRetention retention =
            metadata.getClusterVersion() >= Versions.V5
                ? new StateRecord.RetainDatedKey(
                    key, committed.winner(), committed.logIndex(), committed.commitTimeSeconds())
                : new StateRecord.RetainKey(key, committed.winner(), committed.logIndex());
        appendKeyRecord(key, retention, index -> retention.createKeyRecord(), index -> {});
      }
      // A handle's answer must wait until the record that makes it permanent is committed.
      log.runAfterCommit(() -> connection.send(createStatus(request.requestId(), record)));
    }
  }

  private StateRecord.KeyClosure createClosure(KeyRequest request) {
    String key = request.key();
    long minCreationMillis =
        request.hasCreationTime() ? horizon.getMinCreationMillis() : Long.MAX_VALUE;
    long handleHorizonMillis = state.getHandleHorizonMillis();
    long keyHorizonMillis = state.getKeyHorizonMillis();
    return keyHorizonMillis < handleHorizonMillis
        ? new StateRecord.CloseKeyWithHorizons(
            key, handleHorizonMillis, keyHorizonMillis, minCreationMillis)
        : new StateRecord.CloseKey(key, handleHorizonMillis);
  }

  /**
   * Appends {@code record}; {@code createKeyRecord} maps its log index, or 0, to the key's state.
   */
  private void appendKeyRecord(
      String key,
      StateRecord record,
      LongFunction<KeyRecord> createKeyRecord,
      LongConsumer onCommit) {
    RecentKey recentKey =
        new RecentKey(key, onCommit) {
          @Override
          KeyRecord createRecord(long index) {
            return createKeyRecord.apply(index);
          }
        };
    recentKeys.put(key, recentKey);
    log.appendRecord(record, recentKey);
  }

  private KeyStatus createStatus(long requestId, @Nullable KeyRecord record) {
    long retentionMillis = horizon.getCompleteAgeMillis();
    if (record instanceof KeyRecord.Commit committed) {
      return new KeyStatus(
          requestId,
          ErrorCode.NONE,
          KeyState.COMMITTED,
          committed.winner(),
          committed.logIndex(),
          retentionMillis,
          committed.commitTimeSeconds());
    }
    return record == null
        ? new KeyStatus(requestId, ErrorCode.NONE, KeyState.NOT_FOUND, null, 0, retentionMillis)
        : new KeyStatus(
            requestId, ErrorCode.NONE, KeyState.CLOSED, null, record.logIndex(), retentionMillis);
  }

  public static KeyStatus createRefusal(long requestId, ErrorCode error) {
    return new KeyStatus(requestId, error, KeyState.NOT_FOUND, null, 0, 0);
  }
}
