package io.verdict.server.coordinator.format;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.verdict.protocol.InvariantViolation;
import io.verdict.protocol.codec.Codec;
import io.verdict.protocol.transaction.Decision;
import io.verdict.protocol.transaction.TransactionId;
import io.verdict.runtime.KeyValueStore;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The layout of a shard's records in its {@link KeyValueStore}. It is confined to a worker.
 *
 * <p>Except for the complete index, the stamped index and the copy cursor, a record never changes
 * once written, so replaying entries and merging another replica's records are safe in any order. A
 * committed key is in the table of its generation, whose id is the log time at which the generation
 * ends, or without a retention in one of the {@link OpenEndedTables}. A {@link LogIndexBlock} is in
 * a table whose id is the negated log index at which it ends; such tables are not copied, since
 * replaying the log restores them. All else is permanent.
 */
public final class StoreSchema {
  public static final long PERMANENT_TABLE_ID = Long.MAX_VALUE;

  public static final int DIGEST_KEY_BYTES = 1 + KeyDigest.BYTES;

  // The first byte of a store key.
  private static final byte COMPLETE_INDEX = 0;
  public static final byte IDEMPOTENCY_KEY = 1;
  private static final byte OUTCOME_PAGE = 2;
  private static final byte CLOSED_EPOCH = 3;
  private static final byte OPEN_REQUEST = 4;
  private static final byte NAMED_EPOCH = 5;
  private static final byte TRANSACTIONAL_ID = 6;
  private static final byte LOG_INDEX_BLOCK = 7;
  private static final byte ORDERED_EPOCH = 8;

  private static final byte[] COPY_CURSOR_KEY = {COMPLETE_INDEX, 1};

  /** The log index up to which timestamps cover all keys. Earlier releases do not advance it. */
  private static final byte[] STAMPED_INDEX_KEY = {COMPLETE_INDEX, 2};

  private static final byte[] ZERO_DIGEST_KEY =
      Arrays.copyOf(new byte[] {IDEMPOTENCY_KEY}, DIGEST_KEY_BYTES);

  public static final Codec<KeyRecord> KEY_CODEC = Codec.of(KeyRecord.class);
  private static final VersionedCodec<OutcomePage.Image> PAGE_CODEC =
      new VersionedCodec<>(OutcomePage.Image.class, 1);
  private static final VersionedCodec<LogIndexBlock.Image> BLOCK_CODEC =
      new VersionedCodec<>(LogIndexBlock.Image.class, 1);
  private static final VersionedCodec<ProducerEpoch.Image> EPOCH_CODEC =
      new VersionedCodec<>(ProducerEpoch.Image.class, 1);
  private static final VersionedCodec<EpochId> EPOCH_ID_CODEC =
      new VersionedCodec<>(EpochId.class, 1);

  private final KeyValueStore store;
  private final OpenEndedTables openEndedTables;
  private final GenerationTimestamps generationTimestamps;
  private final Map<Long, List<KeyValueStore.Entry>> writesByTable = new TreeMap<>();

  // Resent requests ask for the same pages, which are decoded once per batch.
  private final Map<ByteBuffer, OutcomePage> cachedPages = new HashMap<>();
  private final Map<EpochId, ProducerEpoch> cachedEpochs = new HashMap<>();

  private long latestGenerationId;
  private long checkedHorizonMillis;

  /** Names an epoch. */
  public record EpochId(long producerId, int epoch) {}

  public StoreSchema(KeyValueStore store, long minOpenEndedTableBytes) {
    this.store = store;
    this.openEndedTables = new OpenEndedTables(store, ZERO_DIGEST_KEY, minOpenEndedTableBytes);
    this.generationTimestamps = new GenerationTimestamps(store, ZERO_DIGEST_KEY);
  }

  public void putGenerationKeys(
      long tableId, List<byte[]> keys, List<KeyRecord> records, long logTimeMillis)
      throws IOException {
    generationTimestamps.stampTable(tableId, logTimeMillis);
    putKeys(tableId, keys, records);
  }

  /** Timestamps the keys up to a snapshot, if an earlier release or a copy has written some. */
  public void stampKeysThrough(long snapshotIndex, long snapshotLogTimeMillis) throws IOException {
    if (getIndex(STAMPED_INDEX_KEY) < snapshotIndex) {
      generationTimestamps.stampAllTables(snapshotLogTimeMillis);
    }
  }

  public void advanceStampedIndex(long index) throws IOException {
    advanceIndex(STAMPED_INDEX_KEY, index);
  }

  public void putOpenEndedKeys(List<byte[]> keys, List<KeyRecord> records, long logTimeMillis)
      throws IOException {
    putKeys(openEndedTables.prepareTable(logTimeMillis), keys, records);
  }

  /** {@code keys} are results of {@link #encodeKey}, here and in the other methods for keys. */
  public void putKeys(long tableId, List<byte[]> keys, List<KeyRecord> records) {
    List<KeyValueStore.Entry> writes = getWrites(tableId);
    for (int index = 0; index < keys.size(); index++) {
      writes.add(new KeyValueStore.Entry(keys.get(index), KEY_CODEC.encode(records.get(index))));
    }
  }

  public void putPage(long producerId, int epoch, OutcomePage.Image page) {
    bufferWrite(
        PERMANENT_TABLE_ID,
        createRangeKey(OUTCOME_PAGE, producerId, epoch, page.pageNumber()),
        PAGE_CODEC.encode(page));
  }

  public void putLogIndexes(
      long endLogIndex, long producerId, int epoch, LogIndexBlock.Image block) {
    bufferWrite(
        -endLogIndex,
        createRangeKey(LOG_INDEX_BLOCK, producerId, epoch, block.blockNumber()),
        BLOCK_CODEC.encode(block));
  }

  public void putClosedEpoch(ProducerEpoch.Image image) {
    bufferWrite(
        PERMANENT_TABLE_ID,
        createEpochKey(image.producerId(), image.epoch()),
        EPOCH_CODEC.encode(image));
  }

  @SuppressWarnings("ByteBufferBackingArray")
  public // The buffer comes from ByteBuffer.allocate.
  void putIssuedEpoch(StateRecord.OpenEpoch open) {
    putEpoch(
        open, id -> createDigestKey(NAMED_EPOCH, id, Integer.BYTES).putInt(~open.epoch()).array());
  }

  @SuppressWarnings("ByteBufferBackingArray")
  public // The buffer comes from ByteBuffer.allocate.
  void putOrderedEpoch(StateRecord.OpenEpoch open, long logIndex) {
    putEpoch(open, id -> createDigestKey(ORDERED_EPOCH, id, Long.BYTES).putLong(~logIndex).array());
  }

  /** {@code createOrderKey} maps a transactional id to a key that sorts its latest epoch first. */
  private void putEpoch(StateRecord.OpenEpoch open, Function<String, byte[]> createOrderKey) {
    byte[] value = EPOCH_ID_CODEC.encode(new EpochId(open.producerId(), open.epoch()));
    String transactionalId = open.transactionalId();
    bufferWrite(PERMANENT_TABLE_ID, createRequestKey(transactionalId, open.requestId()), value);
    if (transactionalId != null) {
      bufferWrite(PERMANENT_TABLE_ID, createOrderKey.apply(transactionalId), value);
      bufferWrite(
          PERMANENT_TABLE_ID, createNameKey(open.producerId()), transactionalId.getBytes(UTF_8));
    }
  }

  /**
   * Writes the buffered records. Drops the generations that end by {@code keyHorizonMillis}, and
   * the log indexes that end by {@code logBaseIndex}.
   */
  public void completeWrites(long keyHorizonMillis, long logBaseIndex) throws IOException {
    completeWrites(keyHorizonMillis, logBaseIndex, false);
  }

  /** While {@code isCopyPending}, a generation may hold keys that are newer than its timestamps. */
  public void completeWrites(long keyHorizonMillis, long logBaseIndex, boolean isCopyPending)
      throws IOException {
    long previousGenerationId = latestGenerationId;
    for (Map.Entry<Long, List<KeyValueStore.Entry>> writes : writesByTable.entrySet()) {
      long tableId = writes.getKey();
      store.putEntries(tableId, writes.getValue());
      if (tableId != PERMANENT_TABLE_ID && !OpenEndedTables.isOpenEnded(tableId)) {
        latestGenerationId = Math.max(latestGenerationId, tableId);
      }
    }
    writesByTable.clear();
    // The horizon falls after a batch that has used the leader's.
    if (keyHorizonMillis > 0
        && Math.abs(keyHorizonMillis - checkedHorizonMillis) >= OpenEndedTables.INTERVAL_MILLIS) {
      checkedHorizonMillis = keyHorizonMillis;
      openEndedTables.dropExpiredTables(keyHorizonMillis);
      if (!isCopyPending) {
        generationTimestamps.dropExpiredTables(keyHorizonMillis);
      }
    }
    for (long tableId : store.getTableIds()) {
      if (holdsLogIndexes(tableId)) {
        if (-tableId <= logBaseIndex) {
          store.dropTable(tableId);
        }
      } else if (tableId <= keyHorizonMillis) {
        store.dropTable(tableId);
      } else if (latestGenerationId > previousGenerationId
          && tableId != latestGenerationId
          && GenerationTimestamps.isGeneration(tableId)) {
        store.sealTable(tableId);
      }
    }
  }

  /** Returns each key's record, or null. */
  public @Nullable KeyRecord[] getKeys(List<byte[]> keys) throws IOException {
    @Nullable KeyRecord[] records = new KeyRecord[keys.size()];
    if (keys.isEmpty()) {
      return records;
    }
    for (long tableId : store.getTableIds()) {
      if (holdsLogIndexes(tableId)) {
        continue;
      }
      List<byte @Nullable []> values = store.getValues(tableId, keys);
      for (int index = 0; index < records.length; index++) {
        byte[] value = values.get(index);
        if (value != null) {
          // A replica may still hold a commit that had expired when the key was used again.
          KeyRecord record = KEY_CODEC.decode(value);
          KeyRecord other = records[index];
          if (other == null
              || tableId == PERMANENT_TABLE_ID
              || record.logIndex() > other.logIndex()) {
            records[index] = record;
          }
        }
      }
    }
    return records;
  }

  /** Returns the log index of a decision whose block is not on the heap, or 0 if it has expired. */
  public long getLogIndex(TransactionId id) throws IOException {
    byte[] key =
        createRangeKey(
            LOG_INDEX_BLOCK,
            id.producerId(),
            id.epoch(),
            LogIndexBlock.getBlockNumber(id.sequence()));
    for (long tableId : store.getTableIds()) {
      byte[] value =
          holdsLogIndexes(tableId) ? store.getValues(tableId, List.of(key)).get(0) : null;
      if (value != null) {
        return new LogIndexBlock(BLOCK_CODEC.decode(value)).getLogIndex(id.sequence());
      }
    }
    return 0;
  }

  public static boolean holdsLogIndexes(long tableId) {
    return tableId < 0;
  }

  /** Returns the decision of a transaction whose page is known to be stored. */
  public Decision getStoredDecision(TransactionId id) throws IOException {
    byte[] key =
        createRangeKey(
            OUTCOME_PAGE, id.producerId(), id.epoch(), OutcomePage.getPageNumber(id.sequence()));
    OutcomePage page = cachedPages.get(ByteBuffer.wrap(key));
    if (page == null) {
      byte[] value = getPermanentValue(key);
      if (value == null) {
        throw new InvariantViolation("The store has lost the outcome page of " + id);
      }
      page = new OutcomePage(PAGE_CODEC.decode(value));
      cachedPages.put(ByteBuffer.wrap(key), page);
    }
    return requireNonNull(page.getDecision(id.sequence()));
  }

  /** Returns the decision of a transaction of a closed epoch, if such an epoch closed. */
  public Optional<Decision> getClosedEpochDecision(TransactionId id) throws IOException {
    ProducerEpoch epoch = getClosedEpoch(id.producerId(), id.epoch());
    if (epoch == null) {
      return Optional.empty();
    }
    if (epoch.isStored(id.sequence())) {
      return Optional.of(getStoredDecision(id));
    }
    Decision decision = epoch.getHeapDecision(id.sequence());
    return Optional.of(decision != null ? decision : epoch.getFencedDecision());
  }

  public @Nullable ProducerEpoch getClosedEpoch(long producerId, int epoch) throws IOException {
    EpochId epochId = new EpochId(producerId, epoch);
    ProducerEpoch closedEpoch = cachedEpochs.get(epochId);
    if (closedEpoch == null) {
      byte[] value = getPermanentValue(createEpochKey(producerId, epoch));
      if (value != null) {
        closedEpoch = new ProducerEpoch(EPOCH_CODEC.decode(value));
        cachedEpochs.put(epochId, closedEpoch);
      }
    }
    return closedEpoch;
  }

  public boolean hasClosedEpoch(long producerId) throws IOException {
    byte[] prefix = Arrays.copyOf(createEpochKey(producerId, 0), 1 + Long.BYTES);
    return store.scanEntries(PERMANENT_TABLE_ID, prefix, 1).stream()
        .anyMatch(entry -> entry.hasKeyPrefix(prefix));
  }

  /** Returns the epoch that was issued to an open request, or null. */
  public @Nullable EpochId getIssuedEpoch(@Nullable String transactionalId, long requestId)
      throws IOException {
    byte[] value = getPermanentValue(createRequestKey(transactionalId, requestId));
    return value == null ? null : EPOCH_ID_CODEC.decode(value);
  }

  /** Returns the epoch that was issued to the lowest request id of an inclusive range, or null. */
  public @Nullable EpochId findIssuedEpoch(
      String transactionalId, long firstRequestId, long lastRequestId) throws IOException {
    byte[] lastKey = createRequestKey(transactionalId, lastRequestId);
    return findFirstEpoch(
        createRequestKey(transactionalId, firstRequestId),
        entry -> Arrays.compareUnsigned(entry.key(), lastKey) <= 0);
  }

  public @Nullable EpochId getLatestEpoch(String transactionalId) throws IOException {
    EpochId ordered = getLatestOrderedEpoch(transactionalId);
    return ordered != null ? ordered : findFirstEpoch(NAMED_EPOCH, transactionalId);
  }

  /** Returns null unless a {@link StateRecord.OpenOrderedEpoch} has opened the id. */
  public @Nullable EpochId getLatestOrderedEpoch(String transactionalId) throws IOException {
    return findFirstEpoch(ORDERED_EPOCH, transactionalId);
  }

  private @Nullable EpochId findFirstEpoch(byte type, String transactionalId) throws IOException {
    byte[] prefix = createDigestKey(type, transactionalId, 0).array();
    return findFirstEpoch(prefix, entry -> entry.hasKeyPrefix(prefix));
  }

  private @Nullable EpochId findFirstEpoch(
      byte[] firstKey, Predicate<KeyValueStore.Entry> isInRange) throws IOException {
    for (KeyValueStore.Entry entry : store.scanEntries(PERMANENT_TABLE_ID, firstKey, 1)) {
      if (isInRange.test(entry)) {
        return EPOCH_ID_CODEC.decode(entry.value());
      }
    }
    return null;
  }

  public @Nullable String getTransactionalId(long producerId) throws IOException {
    byte[] value = getPermanentValue(createNameKey(producerId));
    return value == null ? null : new String(value, UTF_8);
  }

  public void clearReadCache() {
    cachedPages.clear();
    cachedEpochs.clear();
  }

  /** Returns a log index up to which the store holds the effects of every entry. */
  public long getCompleteIndex() throws IOException {
    return getIndex(new byte[] {COMPLETE_INDEX});
  }

  public void advanceCompleteIndex(long index) throws IOException {
    advanceIndex(new byte[] {COMPLETE_INDEX}, index);
  }

  private long getIndex(byte[] key) throws IOException {
    byte[] value = getPermanentValue(key);
    return value == null ? 0 : ByteBuffer.wrap(value).getLong();
  }

  private void advanceIndex(byte[] key, long index) throws IOException {
    if (index > getIndex(key)) {
      byte[] value = ByteBuffer.allocate(Long.BYTES).putLong(index).array();
      store.putEntries(PERMANENT_TABLE_ID, List.of(new KeyValueStore.Entry(key, value)));
    }
  }

  /** Returns the last saved position of a copy into this store, or an empty array. */
  public byte[] getCopyCursor() throws IOException {
    return Objects.requireNonNullElse(getPermanentValue(COPY_CURSOR_KEY), new byte[0]);
  }

  /** Saves {@code cursor} durably, after the records that precede it. */
  public void saveCopyCursor(byte[] cursor) throws IOException {
    store.completeImport();
    store.flushWrites();
    store.putEntries(PERMANENT_TABLE_ID, List.of(new KeyValueStore.Entry(COPY_CURSOR_KEY, cursor)));
    store.flushWrites();
  }

  /** Returns whether a table holds only keys that committed before {@code logTimeMillis}. */
  public static boolean hasTableEnded(KeyValueStore store, long tableId, long logTimeMillis)
      throws IOException {
    if (logTimeMillis == 0 || !OpenEndedTables.isOpenEnded(tableId)) {
      return tableId <= logTimeMillis;
    }
    long endMillis = OpenEndedTables.readEndMillis(store, ZERO_DIGEST_KEY, tableId);
    return endMillis > 0 && endMillis <= logTimeMillis;
  }

  /** Returns a table's {@code entries} without the keys that committed up to {@code logIndex}. */
  public static List<KeyValueStore.Entry> omitKeysThrough(
      long logIndex, long tableId, List<KeyValueStore.Entry> entries) {
    // A retained key was written later than the index that it names. A timestamp has no value.
    return logIndex == 0 || tableId == PERMANENT_TABLE_ID
        ? entries
        : entries.stream()
            .filter(
                entry ->
                    entry.value().length == 0
                        || KEY_CODEC.decode(entry.value()).logIndex() > logIndex)
            .toList();
  }

  /**
   * Returns the first keys of the ranges in which records are copied to other replicas, which
   * excludes the complete index and the copy cursor. The first range holds only the timestamps of
   * {@link OpenEndedTables}.
   */
  public static List<byte[]> listRangeStarts() {
    byte[] lowestDigestKey = ZERO_DIGEST_KEY.clone();
    lowestDigestKey[KeyDigest.BYTES] = 1;
    List<byte[]> starts = new ArrayList<>(List.of(new byte[] {IDEMPOTENCY_KEY}, lowestDigestKey));
    for (int firstByte = 0x10; firstByte <= 0xF0; firstByte += 0x10) {
      starts.add(new byte[] {IDEMPOTENCY_KEY, (byte) firstByte});
    }
    return starts;
  }

  private void bufferWrite(long tableId, byte[] key, byte[] value) {
    getWrites(tableId).add(new KeyValueStore.Entry(key, value));
  }

  private List<KeyValueStore.Entry> getWrites(long tableId) {
    return writesByTable.computeIfAbsent(tableId, unused -> new ArrayList<>());
  }

  private byte @Nullable [] getPermanentValue(byte[] key) throws IOException {
    return store.getValues(PERMANENT_TABLE_ID, List.of(key)).get(0);
  }

  public static byte[] encodeKey(String idempotencyKey) {
    byte[] bytes = idempotencyKey.getBytes(UTF_8);
    return encodeKey(bytes, 0, bytes.length);
  }

  /** Returns the store key of the idempotency key in a range of {@code utf8Bytes}. */
  public static byte[] encodeKey(byte[] utf8Bytes, int offset, int length) {
    return KeyDigest.createKey(IDEMPOTENCY_KEY, utf8Bytes, offset, length, 0);
  }

  /** Returns whether {@code key} has the form that {@link #encodeKey} returns. */
  public static boolean isDigestKey(byte[] key) {
    return key.length == DIGEST_KEY_BYTES && key[0] == IDEMPOTENCY_KEY;
  }

  private static byte[] createRangeKey(byte type, long producerId, int epoch, long number) {
    return ByteBuffer.allocate(1 + Long.BYTES + Integer.BYTES + Long.BYTES)
        .put(type)
        .putLong(producerId)
        .putInt(epoch)
        .putLong(number)
        .array();
  }

  private static byte[] createEpochKey(long producerId, int epoch) {
    return ByteBuffer.allocate(1 + Long.BYTES + Integer.BYTES)
        .put(CLOSED_EPOCH)
        .putLong(producerId)
        .putInt(epoch)
        .array();
  }

  private static byte[] createNameKey(long producerId) {
    return ByteBuffer.allocate(1 + Long.BYTES).put(TRANSACTIONAL_ID).putLong(producerId).array();
  }

  private static byte[] createRequestKey(@Nullable String transactionalId, long requestId) {
    String name = Objects.requireNonNullElse(transactionalId, "");
    return createDigestKey(OPEN_REQUEST, name, Long.BYTES).putLong(requestId).array();
  }

  private static ByteBuffer createDigestKey(byte type, String text, int suffixBytes) {
    byte[] bytes = text.getBytes(UTF_8);
    return ByteBuffer.wrap(KeyDigest.createKey(type, bytes, 0, bytes.length, suffixBytes))
        .position(DIGEST_KEY_BYTES);
  }
}
