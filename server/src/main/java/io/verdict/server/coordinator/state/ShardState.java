package io.verdict.server.coordinator.state;

import static io.verdict.protocol.InvariantViolation.check;

import com.google.common.math.LongMath;
import io.verdict.protocol.InvariantViolation;
import io.verdict.protocol.message.BackupMessage.LeaderRun;
import io.verdict.protocol.message.CoordinatorMessage.EpochChange;
import io.verdict.protocol.transaction.Decision;
import io.verdict.protocol.transaction.Shards;
import io.verdict.protocol.transaction.TransactionId;
import io.verdict.server.coordinator.format.CommitBatchReader;
import io.verdict.server.coordinator.format.KeyRecord;
import io.verdict.server.coordinator.format.LogIndexBlock;
import io.verdict.server.coordinator.format.OutcomePage;
import io.verdict.server.coordinator.format.ProducerEpoch;
import io.verdict.server.coordinator.format.StateLogEntry;
import io.verdict.server.coordinator.format.StateRecord;
import io.verdict.server.coordinator.format.StoreSchema;
import io.verdict.server.coordinator.format.VersionedCodec;
import io.verdict.server.coordinator.format.WithheldOutcomes;
import io.verdict.server.coordinator.store.ShardStore;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.LongPredicate;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The part of a shard's committed state that is on the heap. Only {@link #applyEntry} changes it,
 * in the same way on every replica.
 */
public final class ShardState {

  private static final VersionedCodec<Image> CODEC = new VersionedCodec<>(Image.class, 1);
  private static final VersionedCodec<ImageV2> CODEC_V2 = new VersionedCodec<>(ImageV2.class, 2);
  private static final VersionedCodec<ImageV3> CODEC_V3 = new VersionedCodec<>(ImageV3.class, 3);
  private static final VersionedCodec<ImageV4> CODEC_V4 = new VersionedCodec<>(ImageV4.class, 4);
  private static final VersionedCodec<ImageV5> CODEC_V5 = new VersionedCodec<>(ImageV5.class, 5);

  /** Far more than a replica can lag by, and small against the 32 bits of a Kafka producer id. */
  private static final long SKIPPED_PRODUCER_IDS = 1 << 24;

  private final int shard;
  private final int shardCount;
  private final ShardStore store;
  private final Long2ObjectHashMap<ProducerEpoch> openEpochs = new Long2ObjectHashMap<>();
  private final EpochOutbox outbox;
  private final DataLossHistory lossHistory;
  private final WithheldOutcomes withheldOutcomes;
  private final KeyCutovers keyCutovers;
  private final LeaderHistory leaderHistory;
  private final SettledOutcomes settledOutcomes;
  private final TransactionRegistry registry;
  private final DeletionMarks deletionMarks;
  private final KeyRateMeter keyRate;
  private final long[] importedNumbers;
  private final long[] logTimesMillis;
  private long lastEntryIndex;
  private long keyHorizonMillis;
  private long handleHorizonMillis;
  private long generationId;
  private boolean isSealed;

  // Only a leader of version 1 uses these, after it has received them in a snapshot.
  private long lastProducerId;
  private long lastRetiredProducerId;

  /**
   * A snapshot.
   *
   * @param logTimesMillis this shard's log time, and a past log time of each other shard
   * @param importedNumbers the number of the last epoch change applied from each other shard
   */
  record Image(
      long lastEntryIndex,
      long[] logTimesMillis,
      long keyHorizonMillis,
      long handleHorizonMillis,
      long lastProducerId,
      long lastRetiredProducerId,
      long[] importedNumbers,
      EpochOutbox.Image outbox,
      List<ProducerEpoch.Image> openEpochs) {}

  /** A snapshot of a log that holds records of cluster version 2. */
  record ImageV2(Image image, DataLossHistory.Image lossHistory) {}

  /** A snapshot of a log that holds records of cluster version 3. */
  record ImageV3(
      ImageV2 base,
      TransactionRegistry.Image registry,
      WithheldOutcomes.Image withheldOutcomes,
      int[] deletionMarks) {}

  /** A snapshot of a log that holds records of cluster version 4. */
  record ImageV4(
      ImageV3 base,
      List<StateRecord.SettleTransactions> settlements,
      long generationId,
      boolean isSealed,
      List<KeyCutovers.Cutover> keyCutovers) {}

  /** A snapshot of a log that names its leaders, which needs cluster version 5. */
  record ImageV5(ImageV4 base, List<LeaderRun> leaderRuns) {}

  /** Restores {@code snapshot}, which is empty for the initial state. */
  public ShardState(int shard, int shardCount, ShardStore store, byte[] snapshot) {
    this.shard = shard;
    this.shardCount = shardCount;
    this.store = store;
    ImageV5 imageV5 =
        snapshot.length == 0
            ? new ImageV5(upgradeImage(createInitialImage()), List.of())
            : decodeSnapshot(snapshot);
    leaderHistory = new LeaderHistory(imageV5.leaderRuns());
    ImageV4 imageV4 = imageV5.base();
    settledOutcomes = new SettledOutcomes(imageV4.settlements());
    keyCutovers = new KeyCutovers(imageV4.keyCutovers());
    generationId = imageV4.generationId();
    isSealed = imageV4.isSealed();
    ImageV3 imageV3 = imageV4.base();
    deletionMarks = new DeletionMarks(imageV3.deletionMarks());
    withheldOutcomes = new WithheldOutcomes(imageV3.withheldOutcomes());
    registry = new TransactionRegistry(imageV3.registry());
    ImageV2 decoded = imageV3.base();
    Image image = decoded.image();
    lossHistory = new DataLossHistory(decoded.lossHistory());
    lastEntryIndex = image.lastEntryIndex();
    logTimesMillis = image.logTimesMillis();
    keyHorizonMillis = image.keyHorizonMillis();
    handleHorizonMillis = image.handleHorizonMillis();
    lastProducerId = image.lastProducerId();
    lastRetiredProducerId = image.lastRetiredProducerId();
    importedNumbers = image.importedNumbers();
    outbox = new EpochOutbox(image.outbox());
    for (ProducerEpoch.Image epoch : image.openEpochs()) {
      openEpochs.put(epoch.producerId(), new ProducerEpoch(epoch));
    }
    keyRate = new KeyRateMeter(getRunningTimeMillis());
    store.checkComplete(lastEntryIndex);
    store.stampKeysThrough(lastEntryIndex, getLogTimeMillis());
    store.setApplied(lastEntryIndex, getLogTimeMillis(), keyHorizonMillis);
  }

  public static long readLogTimeMillis(int shard, byte[] snapshot) {
    return snapshot.length == 0
        ? 0
        : decodeSnapshot(snapshot).base().base().base().image().logTimesMillis()[shard];
  }

  public static long readWallClockMillis(byte[] snapshot) {
    return snapshot.length == 0
        ? 0
        : decodeSnapshot(snapshot).base().base().base().lossHistory().wallClockMillis();
  }

  private ImageV2 createInitialImage() {
    EpochOutbox.Image emptyOutbox = new EpochOutbox.Image(0, List.of());
    return new ImageV2(
        new Image(
            0, new long[shardCount], 0, 0, shard, -1, new long[shardCount], emptyOutbox, List.of()),
        DataLossHistory.Image.EMPTY);
  }

  private static ImageV5 decodeSnapshot(byte[] snapshot) {
    return CODEC_V5.canDecode(snapshot)
        ? CODEC_V5.decode(snapshot)
        : new ImageV5(decodeEarlierSnapshot(snapshot), List.of());
  }

  private static ImageV4 decodeEarlierSnapshot(byte[] snapshot) {
    if (CODEC.canDecode(snapshot)) {
      return upgradeImage(new ImageV2(CODEC.decode(snapshot), DataLossHistory.Image.EMPTY));
    }
    if (CODEC_V2.canDecode(snapshot)) {
      return upgradeImage(CODEC_V2.decode(snapshot));
    }
    return CODEC_V3.canDecode(snapshot)
        ? new ImageV4(CODEC_V3.decode(snapshot), List.of(), 0, false, List.of())
        : CODEC_V4.decode(snapshot);
  }

  private static ImageV4 upgradeImage(ImageV2 image) {
    return new ImageV4(
        new ImageV3(
            image, TransactionRegistry.Image.EMPTY, WithheldOutcomes.Image.EMPTY, new int[0]),
        List.of(),
        0,
        false,
        List.of());
  }

  public byte[] createSnapshot() {
    List<ProducerEpoch.Image> epochs = new ArrayList<>(openEpochs.size());
    for (ProducerEpoch epoch : openEpochs.values()) {
      epochs.add(epoch.createImage());
    }
    Image image =
        new Image(
            lastEntryIndex,
            logTimesMillis,
            keyHorizonMillis,
            handleHorizonMillis,
            lastProducerId,
            lastRetiredProducerId,
            importedNumbers,
            outbox.createImage(),
            epochs);
    ImageV2 imageV2 = new ImageV2(image, lossHistory.createImage());
    ImageV3 imageV3 =
        new ImageV3(
            imageV2,
            registry.createImage(),
            withheldOutcomes.createImage(),
            deletionMarks.createImage());
    List<StateRecord.SettleTransactions> settlements = settledOutcomes.listRecords();
    List<KeyCutovers.Cutover> cutovers = keyCutovers.createImage();
    ImageV4 imageV4 = new ImageV4(imageV3, settlements, generationId, isSealed, cutovers);
    List<LeaderRun> leaderRuns = leaderHistory.listRuns();

    // The earliest format that holds the state, because the cluster may have older replicas.
    if (!leaderRuns.isEmpty()) {
      return CODEC_V5.encode(new ImageV5(imageV4, leaderRuns));
    }
    if (generationId != 0 || isSealed || !cutovers.isEmpty() || !settlements.isEmpty()) {
      return CODEC_V4.encode(imageV4);
    }
    if (!registry.isEmpty() || !withheldOutcomes.isEmpty() || !deletionMarks.isEmpty()) {
      return CODEC_V3.encode(imageV3);
    }
    return lossHistory.isEmpty() ? CODEC.encode(image) : CODEC_V2.encode(imageV2);
  }

  public void applyEntry(long index, StateLogEntry entry) {
    check(entry.logTimeMillis() >= getLogTimeMillis(), "Log time decreases at index %d", index);
    long previousLogTimeMillis = getLogTimeMillis();
    lastEntryIndex = index;
    logTimesMillis[shard] = entry.logTimeMillis();
    keyHorizonMillis = Math.max(keyHorizonMillis, entry.keyHorizonMillis());
    handleHorizonMillis = Math.max(handleHorizonMillis, entry.handleHorizonMillis());
    for (StateRecord record : entry.records()) {
      applyRecord(index, record, previousLogTimeMillis);
    }
    keyRate.advanceTime(getRunningTimeMillis());
    store.setApplied(index, getLogTimeMillis(), keyHorizonMillis);
  }

  private void applyRecord(long index, StateRecord record, long previousLogTimeMillis) {
    if (record instanceof StateRecord.CommitBatch batch) {
      applyCommits(index, batch);
    } else if (record instanceof StateRecord.Commit commit) {
      applyDecision(commit.transactionId(), new Decision.Commit(index));
      String key = commit.idempotencyKey();
      if (key != null) {
        KeyRecord keyRecord = new KeyRecord.Committed(commit.transactionId(), index, false);
        putCommittedKeys(List.of(StoreSchema.encodeKey(key)), List.of(keyRecord));
      }
    } else if (record instanceof StateRecord.Abort abort) {
      applyDecision(
          abort.transactionId(), new Decision.Abort(abort.reason(), abort.keyWinner(), index));
    } else if (record instanceof StateRecord.KeyClosure close) {
      store.putPermanentKey(close.key(), close.createKeyRecord(index));
    } else if (record instanceof StateRecord.KeyRetention retain) {
      store.putPermanentKey(retain.key(), retain.createKeyRecord());
    } else if (record instanceof StateRecord.OpenEpoch open) {
      store.queueWrite(schema -> schema.putIssuedEpoch(open));
      applyOpen(open);
    } else if (record instanceof StateRecord.OpenOrderedEpoch ordered) {
      store.queueWrite(schema -> schema.putOrderedEpoch(ordered.open(), index));
      applyOpen(ordered.open());
      if (ordered.registersTransactions()) {
        registry.trackEpoch(ordered.open().producerId());
      }
    } else if (record instanceof StateRecord.MarkIncomplete mark) {
      registry.markIncomplete(mark.transactionId());
    } else if (record instanceof StateRecord.MarkPartitions mark) {
      deletionMarks.addMarks(mark.groupIds());
    } else if (record instanceof StateRecord.UnmarkPartitions unmark) {
      deletionMarks.removeMarks(unmark.groupIds());
    } else if (record instanceof StateRecord.RegisterTransaction register) {
      if (isUndecided(register.registration().transactionId())) {
        registry.addRegistration(register.registration());
        renewProducer(register.registration().transactionId().producerId());
      }
    } else if (record instanceof StateRecord.CloseEpoch close) {
      applyEpochChange(new EpochChange(close.producerId(), close.epoch(), null));
    } else if (record instanceof StateRecord.ImportEpochChange imported) {
      importedNumbers[imported.homeShard()]++;
      applyEpochChange(imported.change());
    } else if (record instanceof StateRecord.CompletePropagation propagation) {
      outbox.removeChangesThrough(propagation.lastNumber());
      Arrays.setAll(
          logTimesMillis,
          other -> Math.max(logTimesMillis[other], propagation.logTimesMillis()[other]));
    } else if (record instanceof StateRecord.RenewProducer renew) {
      renewProducer(renew.producerId());
    } else if (record instanceof StateRecord.SkipEpochChanges skip) {
      importedNumbers[skip.homeShard()] = skip.lastNumber();
    } else if (record instanceof StateRecord.RecoverShard) {
      applyRecovery();
    } else if (record instanceof StateRecord.DeclareLoss loss) {
      lossHistory.addLoss(index, loss, previousLogTimeMillis, getLogTimeMillis());
      applyRecovery();
    } else if (record instanceof StateRecord.WithholdOutcomes withhold) {
      withheldOutcomes.addLoss(index, withhold);
    } else if (record instanceof StateRecord.SettleTransactions settlement) {
      settledOutcomes.addRecord(settlement);
    } else if (record instanceof StateRecord.StartGeneration generation) {
      startGeneration(generation.generationId(), producerId -> true);
    } else if (record instanceof StateRecord.StartLosslessGeneration generation) {
      startGeneration(generation.generationId(), this::isClosedByEveryPromotion);
    } else if (record instanceof StateRecord.Seal) {
      isSealed = true;
    } else if (record instanceof StateRecord.DeclareKeyCutover cutover) {
      keyCutovers.addCutover(
          new KeyCutovers.Cutover(index, getRunningTimeMillis() - cutover.ageMillis()));
    } else if (record instanceof StateRecord.AcknowledgeLoss) {
      withheldOutcomes.acknowledgeLoss();
    } else if (record instanceof StateRecord.NameLeader leader) {
      leaderHistory.addRun(index, leader.incarnationId());
    } else if (record instanceof StateRecord.SetWallClock clock) {
      lossHistory.setWallClock(clock.wallClockMillis());
    } else {
      throw new InvariantViolation("Unhandled state record: " + record);
    }
  }

  private void applyCommits(long index, StateRecord.CommitBatch batch) {
    Decision decision = new Decision.Commit(index);
    long timeSeconds = TimeUnit.MILLISECONDS.toSeconds(batch.wallClockMillis());
    List<byte[]> keys = new ArrayList<>();
    List<KeyRecord> keyRecords = new ArrayList<>();
    CommitBatchReader reader = new CommitBatchReader(batch);
    while (reader.advanceToNextCommit()) {
      TransactionId id = reader.getTransactionId();
      applyDecision(id, decision);
      byte[] key = reader.createStoreKey();
      if (key != null) {
        keys.add(key);
        keyRecords.add(new KeyRecord.DatedCommit(id, index, timeSeconds));
      }
    }
    if (!keys.isEmpty()) {
      putCommittedKeys(keys, keyRecords);
    }
  }

  private void putCommittedKeys(List<byte[]> keys, List<KeyRecord> keyRecords) {
    keyRate.countKeys(keys.size());
    store.putCommittedKeys(keys, keyRecords, getLogTimeMillis());
  }

  private void applyOpen(StateRecord.OpenEpoch open) {
    lastProducerId = Math.max(lastProducerId, open.producerId());
    applyEpochChange(new EpochChange(open.producerId(), open.epoch(), open.principal()));
  }

  private void renewProducer(long producerId) {
    ProducerEpoch epoch = openEpochs.get(producerId);
    if (epoch != null) {
      epoch.recordActivity(getLogTimeMillis());
    }
  }

  /** Abandons the numbers that lost entries may have used, and the epochs they may have fenced. */
  private void applyRecovery() {
    lastProducerId += SKIPPED_PRODUCER_IDS / shardCount * shardCount;
    lastRetiredProducerId = lastProducerId;
    outbox.skipChanges();
    closeEpochs(producerId -> true);
  }

  private void startGeneration(long id, LongPredicate closesProducer) {
    generationId = id;
    isSealed = false;
    closeEpochs(closesProducer);
  }

  /** A Kafka producer uses only its home shard, and only that shard tracks its epoch. */
  private boolean isClosedByEveryPromotion(long producerId) {
    return !registry.isTracked(producerId);
  }

  private void closeEpochs(LongPredicate closesProducer) {
    // The map's order differs between replicas, and the outbox must not.
    openEpochs.values().stream()
        .filter(epoch -> closesProducer.test(epoch.getProducerId()))
        .sorted(Comparator.comparingLong(ProducerEpoch::getProducerId))
        .toList()
        .forEach(
            epoch ->
                applyEpochChange(new EpochChange(epoch.getProducerId(), epoch.getEpoch(), null)));
  }

  private void applyDecision(TransactionId id, Decision decision) {
    ProducerEpoch epoch = getOpenEpoch(id.producerId(), id.epoch());
    if (epoch == null) {
      throw new InvariantViolation("Decision outside an open epoch: " + id + ", " + decision);
    }
    epoch.recordActivity(getLogTimeMillis());
    registry.removeTransaction(id);
    OutcomePage.Image fullPage = epoch.putDecision(id.sequence(), decision);
    if (fullPage != null) {
      store.queueWrite(schema -> schema.putPage(id.producerId(), id.epoch(), fullPage));
    }
    LogIndexBlock.Image fullBlock = epoch.putLogIndex(id.sequence(), lastEntryIndex);
    if (fullBlock != null) {
      store.putLogIndexes(id.producerId(), id.epoch(), fullBlock, lastEntryIndex);
    }
  }

  private void applyEpochChange(EpochChange change) {
    long producerId = change.producerId();
    String principal = change.principal();
    if (principal == null && getOpenEpoch(producerId, change.epoch()) == null) {
      return;
    }
    ProducerEpoch previous = openEpochs.remove(producerId);
    if (previous != null) {
      check(
          principal == null || previous.getEpoch() < change.epoch(),
          "Epoch does not increase: producerId=%d, epoch=%d",
          producerId,
          change.epoch());
      for (LogIndexBlock.Image block : previous.closeEpoch(lastEntryIndex)) {
        store.putLogIndexes(producerId, previous.getEpoch(), block, lastEntryIndex);
      }
      registry.removeEpoch(producerId);
      ProducerEpoch.Image image = previous.createImage();
      store.queueWrite(schema -> schema.putClosedEpoch(image));
    }
    if (principal != null) {
      openEpochs.put(
          producerId, new ProducerEpoch(producerId, change.epoch(), principal, getLogTimeMillis()));
    }
    if (isHomeShard(producerId)) {
      outbox.addChange(change);
    }
  }

  public int getShard() {
    return shard;
  }

  public int getShardCount() {
    return shardCount;
  }

  public boolean isHomeShard(long producerId) {
    return Shards.getHomeShard(producerId, shardCount) == shard;
  }

  /** Returns the producer's open epoch, whichever it is, or null. */
  public @Nullable ProducerEpoch getOpenEpoch(long producerId) {
    return openEpochs.get(producerId);
  }

  /** Returns null if the epoch is closed or was never opened. */
  public @Nullable ProducerEpoch getOpenEpoch(long producerId, int epoch) {
    ProducerEpoch openEpoch = openEpochs.get(producerId);
    return openEpoch != null && openEpoch.getEpoch() == epoch ? openEpoch : null;
  }

  public Collection<ProducerEpoch> getOpenEpochs() {
    return openEpochs.values();
  }

  /** Returns whether {@code id} belongs to an open epoch, and has no decision. */
  public boolean isUndecided(TransactionId id) {
    ProducerEpoch epoch = getOpenEpoch(id.producerId(), id.epoch());
    return epoch != null
        && id.sequence() >= 0
        && epoch.getHeapDecision(id.sequence()) == null
        && !epoch.isStored(id.sequence());
  }

  public TransactionRegistry getRegistry() {
    return registry;
  }

  public DeletionMarks getDeletionMarks() {
    return deletionMarks;
  }

  public EpochOutbox getOutbox() {
    return outbox;
  }

  public long getImportedNumber(int homeShard) {
    return importedNumbers[homeShard];
  }

  /** Returns whether a {@link StateRecord.Seal} forbids further entries. */
  public boolean isSealed() {
    return isSealed;
  }

  List<LeaderRun> listLeaderRuns() {
    return leaderHistory.listRuns();
  }

  public DataLossHistory getLossHistory() {
    return lossHistory;
  }

  /**
   * Returns the outcome that partitions get in place of the logged one, or null. A sealed shard
   * logs no abort, so its partitions get the one that the standby will log.
   */
  public @Nullable Decision findSettledDecision(TransactionId id) {
    return isSealed && isUndecided(id) && isClosedByEveryPromotion(id.producerId())
        ? SettledOutcomes.ABORT
        : settledOutcomes.findDecision(id);
  }

  public WithheldOutcomes getWithheldOutcomes() {
    return withheldOutcomes;
  }

  /**
   * Returns whether lost entries may have decided otherwise, so that only partitions learn this.
   */
  public boolean isOutcomeLost(TransactionId id, Decision decision) {
    return lossHistory.isPresumedByLoss(decision)
        || withheldOutcomes.containsDecision(id, decision);
  }

  public double getKeysPerDay() {
    return keyRate.getKeysPerDay();
  }

  /** Returns the id of the last {@link StateRecord.StartGeneration}, or 0. */
  public long getGenerationId() {
    return generationId;
  }

  public long getLastEntryIndex() {
    return lastEntryIndex;
  }

  public long getLogTimeMillis() {
    return logTimesMillis[shard];
  }

  public long[] getLogTimesMillis() {
    return logTimesMillis.clone();
  }

  /** Returns the running time since {@code logTimeMillis}. */
  public long getAgeMillis(long logTimeMillis) {
    return getRunningTimeMillis() - lossHistory.toRunningTime(Math.max(0, logTimeMillis));
  }

  /** Returns the running time since {@code cutover}, which is at least 0. */
  public long getAgeMillis(KeyCutovers.Cutover cutover) {
    return LongMath.saturatedSubtract(getRunningTimeMillis(), cutover.runningTimeMillis());
  }

  public KeyCutovers getKeyCutovers() {
    return keyCutovers;
  }

  private long getRunningTimeMillis() {
    return lossHistory.toRunningTime(getLogTimeMillis());
  }

  /** Returns the log time before which keys may have been deleted, or 0. */
  public long getKeyHorizonMillis() {
    return keyHorizonMillis;
  }

  public long getHandleHorizonMillis() {
    return handleHorizonMillis;
  }
}
