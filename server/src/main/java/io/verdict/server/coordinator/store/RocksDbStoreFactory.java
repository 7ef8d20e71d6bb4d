package io.verdict.server.coordinator.store;

import com.google.common.math.LongMath;
import com.google.common.util.concurrent.ThreadFactoryBuilder;
import io.verdict.runtime.KeyValueStore;
import java.io.IOException;
import java.math.RoundingMode;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.rocksdb.AbstractEventListener;
import org.rocksdb.BackgroundErrorReason;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.Cache;
import org.rocksdb.ColumnFamilyOptions;
import org.rocksdb.CompactionOptionsUniversal;
import org.rocksdb.CompactionStyle;
import org.rocksdb.CompressionOptions;
import org.rocksdb.CompressionType;
import org.rocksdb.DBOptions;
import org.rocksdb.Env;
import org.rocksdb.IndexType;
import org.rocksdb.InfoLogLevel;
import org.rocksdb.LRUCache;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileManager;
import org.rocksdb.Status;

/**
 * Opens the RocksDB stores of one node. They share one memory budget for Bloom filters, indexes and
 * data blocks.
 */
public final class RocksDbStoreFactory implements KeyValueStore.Factory, AutoCloseable {
  /** Holds the Bloom filters of about 700 million keys. */
  public static final long DEFAULT_MEMORY_BYTES = 1L << 30;

  private static final int BLOOM_BITS_PER_KEY = 10;

  /**
   * More sorted runs lower the write amplification, but each adds a probe to every lookup that
   * passes the {@link KeyFilter}. See journal/experiments/batched-shards.md.
   */
  static final int SORTED_RUN_TARGET = 16;

  private static final int MIN_MERGED_RUN_COUNT = 6;

  /**
   * A lookup whose filter is not cached reads one partition per sorted run. 64 KiB would save a
   * quarter of a cached lookup's CPU time, but saturate the disk otherwise; see
   * journal/decisions/key-store.md.
   */
  private static final int FILTER_PARTITION_BYTES = 4 << 10;

  /** Compression saves a quarter. A table's newest files are spared, since they are soon merged. */
  private static final int COMPRESSED_PERCENT = 90;

  /** A shard of the cache must have room for the filters of several flushed files. */
  private static final long MIN_CACHE_SHARD_BYTES = 8L << 20;

  private static final int MAX_CACHE_SHARD_BITS = 6;

  /** The free space that a compaction must leave, or else it is postponed. */
  private static final long COMPACTION_MARGIN_BYTES = 32L << 20;

  static {
    RocksDbLibrary.loadLibrary(null);
  }

  private final Path directory;
  private final Cache cache;
  private final BloomFilter filter = new BloomFilter(BLOOM_BITS_PER_KEY);
  private final RecoveryBlocker recoveryBlocker = new RecoveryBlocker();
  private final CompressionOptions compression = new CompressionOptions().setLevel(1);
  private final SstFileManager fileManager = createFileManager();
  private final CompactionOptionsUniversal compaction;
  private final DBOptions databaseOptions;
  private final ColumnFamilyOptions tableOptions;
  private final ColumnFamilyOptions flushOptions;
  private final ExecutorService lookupThreads =
      Executors.newCachedThreadPool(
          new ThreadFactoryBuilder().setNameFormat("key-lookup-%d").setDaemon(true).build());
  private final List<RocksDbStore> stores = new CopyOnWriteArrayList<>();
  private boolean closed;

  /** Keeps each shard's store in a subdirectory of {@code directory}. */
  public RocksDbStoreFactory(Path directory, long memoryBytes) {
    this.directory = directory;
    int shardBits =
        LongMath.log2(Math.max(1, memoryBytes / MIN_CACHE_SHARD_BYTES), RoundingMode.FLOOR);
    cache = new LRUCache(memoryBytes, Math.min(shardBits, MAX_CACHE_SHARD_BITS), false, 0.8);
    // Records are never overwritten, so there is no space amplification to compact away.
    compaction =
        new CompactionOptionsUniversal()
            .setMaxSizeAmplificationPercent(Integer.MAX_VALUE)
            .setCompressionSizePercent(COMPRESSED_PERCENT)
            .setSizeRatio(25)
            .setMinMergeWidth(MIN_MERGED_RUN_COUNT);
    databaseOptions =
        new DBOptions()
            .setCreateIfMissing(true)
            .setListeners(List.of(recoveryBlocker))
            .setMaxBackgroundJobs(4)
            // Spreads writeback, which would otherwise delay the fsyncs of the node's WAL.
            .setBytesPerSync(1 << 20)
            .setAllowFAllocate(false)
            .setInfoLogLevel(InfoLogLevel.WARN_LEVEL)
            .setStatsDumpPeriodSec(0)
            .setSstFileManager(fileManager)
            .setMaxLogFileSize(1 << 20)
            .setKeepLogFileNum(2);
    tableOptions =
        new ColumnFamilyOptions()
            .setCompressionType(CompressionType.ZSTD_COMPRESSION)
            .setCompressionOptions(compression)
            .setCompactionStyle(CompactionStyle.UNIVERSAL)
            .setCompactionOptionsUniversal(compaction)
            // Either default would rewrite every permanent key every 30 days.
            .setPeriodicCompactionSeconds(0)
            .setTtl(0)
            .setLevel0FileNumCompactionTrigger(SORTED_RUN_TARGET)
            // A postponed compaction must not stall a checkpoint.
            .setLevel0SlowdownWritesTrigger(Integer.MAX_VALUE)
            .setLevel0StopWritesTrigger(Integer.MAX_VALUE)
            .setTargetFileSizeBase(256L << 20)
            .setTableFormatConfig(createTableFormat().setPartitionFilters(true));
    // A flushed file is small and short-lived. An unpartitioned filter has fewer cache misses.
    flushOptions =
        new ColumnFamilyOptions(tableOptions)
            .setCompressionType(CompressionType.NO_COMPRESSION)
            .setTableFormatConfig(createTableFormat());
  }

  private static SstFileManager createFileManager() {
    try {
      SstFileManager manager = new SstFileManager(Env.getDefault());
      manager.setCompactionBufferSize(COMPACTION_MARGIN_BYTES);
      return manager;
    } catch (RocksDBException failure) {
      throw new IllegalStateException("Cannot create RocksDB's file manager", failure);
    }
  }

  private BlockBasedTableConfig createTableFormat() {
    return new BlockBasedTableConfig()
        .setBlockCache(cache)
        .setFilterPolicy(filter)
        .setIndexType(IndexType.kTwoLevelIndexSearch)
        .setMetadataBlockSize(FILTER_PARTITION_BYTES)
        .setCacheIndexAndFilterBlocks(true)
        .setCacheIndexAndFilterBlocksWithHighPriority(true)
        .setPinTopLevelIndexAndFilter(true);
  }

  @Override
  public synchronized KeyValueStore openStore(int shard) throws IOException {
    if (closed) {
      throw new IOException("The key-value stores in " + directory + " are closed");
    }
    RocksDbStore store =
        new RocksDbStore(
            directory.resolve("shard-" + shard),
            databaseOptions,
            tableOptions,
            flushOptions,
            fileManager,
            lookupThreads);
    stores.add(store);
    return new BufferedStore(store);
  }

  /** Prepares the exit of the process, which waits for compactions. Later writes fail. */
  public void cancelBackgroundWork() {
    stores.forEach(RocksDbStore::cancelBackgroundWork);
  }

  /** Closes every store without flushing it. Later calls to a store throw an IOException. */
  @Override
  public synchronized void close() {
    closed = true;
    stores.forEach(RocksDbStore::close);
    lookupThreads.shutdown();
    tableOptions.close();
    flushOptions.close();
    databaseOptions.close();
    fileManager.close();
    compaction.close();
    compression.close();
    recoveryBlocker.close();
    filter.close();
    cache.close();
  }

  /**
   * Turns off RocksDB's automatic recovery from a full disk, which can fail forever or deadlock.
   * {@link RocksDbStore} reopens the database instead. For a failed flush, RocksJava cannot decode
   * the reason; it then prints an exception, and also answers false.
   */
  private static final class RecoveryBlocker extends AbstractEventListener {
    RecoveryBlocker() {
      super(EnabledEventCallback.ON_ERROR_RECOVERY_BEGIN);
    }

    @Override
    public boolean onErrorRecoveryBegin(BackgroundErrorReason reason, Status error) {
      return false;
    }
  }
}
