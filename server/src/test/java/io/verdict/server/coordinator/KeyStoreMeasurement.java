package io.verdict.server.coordinator;

import static io.verdict.server.coordinator.MeasuredControllers.SHARD_COUNT;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import io.verdict.protocol.message.CoordinatorMessage.OpenProducerResponse;
import io.verdict.protocol.transaction.AbortReason;
import io.verdict.protocol.transaction.Shards;
import io.verdict.protocol.transaction.TransactionId;
import io.verdict.runtime.KeyValueStore;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.HdrHistogram.Histogram;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Measures commits, failover and rebuild with many stored keys. It runs only when selected by name;
 * docs/sizing.md has the command and the results.
 */
class KeyStoreMeasurement {
  private static final long KEY_COUNT = Long.getLong("keyCount", 200_000_000);
  private static final long MEMORY_BYTES = Long.getLong("storeMemoryMebibytes", 512) << 20;
  private static final int COMMITS_PER_SECOND = Integer.getInteger("commitsPerSecond", 40_000);
  private static final int PHASE_SECONDS = Integer.getInteger("phaseSeconds", 60);
  private static final int PRODUCER_COUNT = 600;
  private static final int GENERATION_COUNT = 5;
  private static final int BATCH_SIZE = 2_048;

  @TempDir Path directory;
  private final List<OpenProducerResponse> producers = new ArrayList<>();
  private final long[][] nextSequences = new long[PRODUCER_COUNT][SHARD_COUNT];
  private final SplittableRandom random = new SplittableRandom(1);
  private long nextKeyNumber = KEY_COUNT;

  @Test
  void measureKeyStore() throws IOException {
    preloadKeys();
    try (MeasuredControllers cluster = new MeasuredControllers(directory, MEMORY_BYTES)) {
      for (int number = 0; number < PRODUCER_COUNT; number++) {
        String transactionalId = "checkout-" + number;
        producers.add(cluster.runCall(() -> cluster.client.openProducer(transactionalId)));
      }
      reportPhase("warm-up", startLoad(cluster, COMMITS_PER_SECOND, PHASE_SECONDS / 2));
      Map<String, Long> cpuNanos = getCpuNanosByThreadKind();
      reportPhase("steady", startLoad(cluster, COMMITS_PER_SECOND, PHASE_SECONDS));
      getCpuNanosByThreadKind()
          .forEach(
              (kind, nanos) ->
                  System.out.printf(
                      "CPU of %s threads, all nodes: %.1f us per commit%n",
                      kind,
                      (nanos - cpuNanos.get(kind)) / 1e3 / COMMITS_PER_SECOND / PHASE_SECONDS));

      int nodeId = cluster.getLeaderId(0);
      CompletableFuture<Histogram> failover = startLoad(cluster, COMMITS_PER_SECOND, 10);
      Uninterruptibles.sleepUninterruptibly(Duration.ofSeconds(3));
      cluster.stopNode(nodeId);
      reportPhase("failover", failover);

      cluster.eraseNode(nodeId);
      long startNanos = System.nanoTime();
      cluster.startNode(nodeId);
      while (!cluster.isVoter(nodeId)) {
        reportPhase("rebuild", startLoad(cluster, COMMITS_PER_SECOND, 5));
      }
      long rebuiltBytes =
          MeasuredControllers.measureDiskBytes(
              MeasuredControllers.getStoreDirectory(directory, nodeId));
      System.out.printf(
          "Rebuilt in at most %d s: %d MB%n",
          NANOSECONDS.toSeconds(System.nanoTime() - startNanos), rebuiltBytes / 1_000_000);
      assertThat(rebuiltBytes).as("the preloaded keys were copied").isGreaterThan(20 * KEY_COUNT);
    }
  }

  /** Writes the keys through the production schema, and links the files into every node. */
  private void preloadKeys() throws IOException {
    Path source = MeasuredControllers.getStoreDirectory(directory, 0);
    long startNanos = System.nanoTime();
    try (RocksDbStoreFactory stores = new RocksDbStoreFactory(source, MEMORY_BYTES)) {
      IntStream.range(0, SHARD_COUNT)
          .mapToObj(
              shard ->
                  CompletableFuture.runAsync(
                      () -> preloadShard(stores, shard), task -> new Thread(task).start()))
          .toList()
          .forEach(CompletableFuture::join);
    }
    long diskBytes = MeasuredControllers.measureDiskBytes(source);
    System.out.printf(
        "Preloaded %d keys in %d s: %.1f bytes per key, write amplification %.1f%n",
        KEY_COUNT,
        NANOSECONDS.toSeconds(System.nanoTime() - startNanos),
        (double) diskBytes / KEY_COUNT,
        (double) MeasuredControllers.readProcessCounter("io", "wchar") / diskBytes);
    try (Stream<Path> files = Files.walk(source)) {
      for (Path file : files.toList()) {
        for (int nodeId = 1; nodeId < MeasuredControllers.NODE_COUNT; nodeId++) {
          Path target =
              MeasuredControllers.getStoreDirectory(directory, nodeId)
                  .resolve(source.relativize(file));
          if (file.toString().endsWith(".sst")) {
            Files.createLink(target, file);
          } else {
            Files.copy(file, target);
          }
        }
      }
    }
  }

  /** Spreads the keys over as many generations as a store at full retention has. */
  private static void preloadShard(KeyValueStore.Factory stores, int shard) {
    try {
      KeyValueStore store = stores.openStore(shard);
      StoreSchema schema =
          new StoreSchema(store, CoordinatorConfig.DEFAULT.getMinOpenEndedTableBytes());
      long keyCount = 0;
      for (long number = 0; number < KEY_COUNT; number++) {
        String key = createKey(number);
        if (Shards.getKeyShard(key, SHARD_COUNT) == shard) {
          // The last generation is the one that the cluster, whose log time starts at 0, extends.
          long tableId =
              CoordinatorConfig.DEFAULT.getKeyGenerationMillis()
                  - GENERATION_COUNT
                  + 1
                  + number * GENERATION_COUNT / KEY_COUNT;
          TransactionId winner =
              new TransactionId(keyCount % PRODUCER_COUNT + 5, 1, shard, keyCount / PRODUCER_COUNT);
          schema.putKey(tableId, key, new KeyRecord.Committed(winner, 1 + keyCount / 8, false));
          if (++keyCount % BATCH_SIZE == 0) {
            schema.completeWrites(0, 0);
          }
        }
      }
      schema.completeWrites(0, 0);
      store.flushWrites();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Commits in an open loop. One key in 100 is a preloaded one, which must be a duplicate. */
  private CompletableFuture<Histogram> startLoad(
      MeasuredControllers cluster, int commitsPerSecond, int seconds) {
    LoadPhase phase = new LoadPhase(cluster.client, commitsPerSecond, seconds);
    cluster.client.getLoop().execute(phase::sendDueCommits);
    return phase.result;
  }

  private final class LoadPhase {
    final CompletableFuture<Histogram> result = new CompletableFuture<>();
    private final Histogram latencies = new Histogram(3);
    private final long startNanos = System.nanoTime();
    private final CoordinatorClient client;
    private final int commitsPerSecond;
    private final long commitCount;
    private long sentCount;

    LoadPhase(CoordinatorClient client, int commitsPerSecond, int seconds) {
      this.commitsPerSecond = commitsPerSecond;
      this.client = client;
      this.commitCount = (long) commitsPerSecond * seconds;
    }

    void sendDueCommits() {
      for (; sentCount < commitCount; sentCount++) {
        long intendedNanos = startNanos + SECONDS.toNanos(sentCount) / commitsPerSecond;
        if (intendedNanos > System.nanoTime()) {
          client.getLoop().schedule(MILLISECONDS.toNanos(1), this::sendDueCommits);
          return;
        }
        sendCommit(intendedNanos);
      }
    }

    private void sendCommit(long intendedNanos) {
      boolean duplicate = random.nextInt(100) == 0;
      String key = createKey(duplicate ? random.nextLong(KEY_COUNT) : nextKeyNumber++);
      int shard = Shards.getKeyShard(key, SHARD_COUNT);
      int number = random.nextInt(PRODUCER_COUNT);
      TransactionId id =
          CoordinatorFixture.createId(producers.get(number), shard, nextSequences[number][shard]++);
      client
          .commitTransaction(id, key)
          .thenAccept(
              status -> {
                assertThat(status.decision())
                    .matches(
                        decision ->
                            duplicate
                                ? decision.isAbortedFor(AbortReason.DUPLICATE_KEY)
                                : decision.isCommitted());
                latencies.recordValue(NANOSECONDS.toMicros(System.nanoTime() - intendedNanos));
                if (latencies.getTotalCount() == commitCount) {
                  result.complete(latencies);
                }
              })
          .exceptionally(
              failure -> {
                result.completeExceptionally(failure);
                return null;
              });
    }
  }

  private static void reportPhase(String name, CompletableFuture<Histogram> latencies)
      throws IOException {
    System.out.printf(
        "%s: %s, resident=%d MiB%n",
        name,
        MeasuredControllers.formatLatencies(latencies.join()),
        MeasuredControllers.readProcessCounter("status", "VmRSS") >> 10);
  }

  private static Map<String, Long> getCpuNanosByThreadKind() {
    ThreadMXBean threads = ManagementFactory.getThreadMXBean();
    Map<String, Long> cpuNanos = new TreeMap<>();
    for (Thread thread : Thread.getAllStackTraces().keySet()) {
      if (thread.getName().startsWith("node")) {
        cpuNanos.merge(
            thread.getName().replaceAll("\\d", ""),
            threads.getThreadCpuTime(thread.getId()),
            Long::sum);
      }
    }
    return cpuNanos;
  }

  /** The store sees only a key's SHA-256 digest, so consecutive numbers are random keys to it. */
  private static String createKey(long number) {
    return "order-" + number;
  }
}
