package io.verdict.server.coordinator.decision;

import static io.verdict.server.coordinator.MeasuredControllers.SHARD_COUNT;
import static io.verdict.server.coordinator.MeasuredControllers.measureHeapMebibytes;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.verdict.protocol.net.EventLoop;
import io.verdict.protocol.net.Peer;
import io.verdict.protocol.netty.NettyNetwork;
import io.verdict.protocol.transaction.AbortReason;
import io.verdict.protocol.transaction.Decision;
import io.verdict.protocol.transaction.Shards;
import io.verdict.protocol.transaction.TransactionId;
import io.verdict.server.coordinator.CoordinatorClient;
import io.verdict.server.coordinator.CoordinatorConfig;
import io.verdict.server.coordinator.MeasuredControllers;
import io.verdict.server.coordinator.format.OutcomePage;
import io.verdict.server.coordinator.format.StateLogEntry;
import io.verdict.server.coordinator.format.StateRecord;
import io.verdict.server.coordinator.state.ShardState;
import io.verdict.server.coordinator.store.RocksDbStoreFactory;
import io.verdict.server.coordinator.store.ShardMemory;
import io.verdict.server.coordinator.store.ShardStore;
import io.verdict.server.runtime.MemoryConfig;
import io.verdict.server.runtime.NodeMemory;
import io.verdict.server.runtime.ThreadWorkerFactory;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.HdrHistogram.Histogram;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Measures outcome storage at scale. It runs only when selected by name;
 * journal/experiments/figures-0.1-to-0.3.md has the command and the results.
 */
class OutcomeStorageMeasurement {
  private static final long OUTCOME_COUNT = Long.getLong("outcomeCount", 1_000_000_000);
  private static final int PRODUCER_ID_COUNT = Integer.getInteger("producerIdCount", 1_000_000);
  private static final int PRODUCER_COUNT = 600;
  private static final int LOOKUP_COUNT = 20_000;
  private static final int CONCURRENT_PRODUCER_COUNT = 1_000;
  private static final long MEMORY_BYTES = 256L << 20;

  @TempDir Path directory;
  private final SplittableRandom random = new SplittableRandom(1);

  /** Applies the entries to one shard directly, since replicating them would take hours. */
  @Test
  void measureBillionOutcomes() throws IOException {
    try (RocksDbStoreFactory stores = new RocksDbStoreFactory(directory, MEMORY_BYTES);
        ThreadWorkerFactory workers =
            new ThreadWorkerFactory("shard", MeasuredControllers::haltProcess);
        NettyNetwork network = new NettyNetwork("shard", 1, MeasuredControllers::haltProcess)) {
      EventLoop loop = network.getLoops().get(0);
      ShardStore store =
          new ShardStore(
              0,
              loop,
              workers,
              stores,
              CoordinatorConfig.DEFAULT,
              ShardMemory.divideHeap(
                  new NodeMemory(MemoryConfig.DEFAULT), CoordinatorConfig.DEFAULT, 1));
      ShardState state = new ShardState(0, 1, store, new byte[0]);
      long sequenceCount = OUTCOME_COUNT / PRODUCER_COUNT;
      List<StateRecord> opens =
          LongStream.range(0, PRODUCER_COUNT)
              .<StateRecord>mapToObj(
                  producerId ->
                      new StateRecord.OpenEpoch(producerId, null, producerId, 0, Peer.ANONYMOUS))
              .toList();
      CompletableFuture.runAsync(() -> state.applyEntry(1, new StateLogEntry(0, 0, 0, opens)), loop)
          .join();
      for (int part = 0; part < 10; part++) {
        long firstSequence = sequenceCount * part / 10;
        long endSequence = sequenceCount * (part + 1) / 10;
        long startNanos = System.nanoTime();
        CompletableFuture<Void> flushed = new CompletableFuture<>();
        loop.execute(
            () -> {
              LongStream.range(firstSequence, endSequence)
                  .forEach(sequence -> applyDecisions(state, sequence));
              store.flush(() -> flushed.complete(null));
            });
        flushed.join();
        System.out.printf(
            "%d outcomes: %d ns each, heap=%d MiB, disk=%d MB%n",
            endSequence * PRODUCER_COUNT,
            (System.nanoTime() - startNanos) / ((endSequence - firstSequence) * PRODUCER_COUNT),
            measureHeapMebibytes(),
            MeasuredControllers.measureDiskBytes(directory) / 1_000_000);
      }
      loop.execute(() -> System.out.printf("Snapshot: %d bytes%n", state.createSnapshot().length));

      Histogram latencies = new Histogram(3);
      for (int count = 0; count < LOOKUP_COUNT; count++) {
        TransactionId id =
            new TransactionId(
                random.nextInt(PRODUCER_COUNT),
                0,
                0,
                random.nextLong(sequenceCount - OutcomePage.SIZE));
        CompletableFuture<Decision> decision = new CompletableFuture<>();
        long startNanos = System.nanoTime();
        loop.execute(
            () -> store.runQuery(schema -> schema.getStoredDecision(id), decision::complete));
        assertThat(decision.join().isCommitted()).isEqualTo(!isAborted(id));
        latencies.recordValue(NANOSECONDS.toMicros(System.nanoTime() - startNanos));
      }
      System.out.println("Lookup in the store: " + MeasuredControllers.formatLatencies(latencies));
    }
  }

  private static void applyDecisions(ShardState state, long sequence) {
    List<StateRecord> records = new ArrayList<>(PRODUCER_COUNT);
    for (int producerId = 0; producerId < PRODUCER_COUNT; producerId++) {
      TransactionId id = new TransactionId(producerId, 0, 0, sequence);
      records.add(
          isAborted(id)
              ? new StateRecord.Abort(id, AbortReason.REQUESTED, null)
              : new StateRecord.Commit(id, null));
    }
    // The indexes are as large as with 8 decisions per entry.
    state.applyEntry(2 + sequence * PRODUCER_COUNT / 8, new StateLogEntry(0, 0, 0, records));
  }

  private static boolean isAborted(TransactionId id) {
    return new SplittableRandom(id.sequence() * PRODUCER_COUNT + id.producerId()).nextInt(100) == 0;
  }

  /** Each producer opens with its own transactional id, commits once and closes. */
  @Test
  void measureMillionProducerIds() throws IOException {
    try (MeasuredControllers cluster = new MeasuredControllers(directory, MEMORY_BYTES)) {
      CoordinatorClient client = cluster.client;
      long[] producerIds = new long[PRODUCER_ID_COUNT];
      long startNanos = System.nanoTime();
      for (int first = 0; first < PRODUCER_ID_COUNT; first += CONCURRENT_PRODUCER_COUNT) {
        IntStream numbers =
            IntStream.range(first, Math.min(PRODUCER_ID_COUNT, first + CONCURRENT_PRODUCER_COUNT));
        cluster.runCall(
            () ->
                CompletableFuture.allOf(
                    numbers
                        .mapToObj(
                            number ->
                                client
                                    .openProducer("job-" + number)
                                    .thenCompose(
                                        producer -> {
                                          producerIds[number] = producer.producerId();
                                          return client.commitTransaction(
                                              createId(producer.producerId()), null);
                                        })
                                    .thenAccept(
                                        status -> {
                                          assertThat(status.decision().isCommitted()).isTrue();
                                          client.closeProducer(producerIds[number], 0);
                                        }))
                        .toArray(CompletableFuture[]::new)));
        if ((first + CONCURRENT_PRODUCER_COUNT) % (PRODUCER_ID_COUNT / 5) == 0) {
          System.out.printf(
              "%d producers after %d s: heap of all nodes=%d MiB, store of one node=%d MB%n",
              first + CONCURRENT_PRODUCER_COUNT,
              NANOSECONDS.toSeconds(System.nanoTime() - startNanos),
              measureHeapMebibytes(),
              MeasuredControllers.measureDiskBytes(
                      MeasuredControllers.getStoreDirectory(directory, 0))
                  / 1_000_000);
        }
      }

      Histogram latencies = new Histogram(3);
      for (int count = 0; count < LOOKUP_COUNT; count++) {
        latencies.recordValue(
            measureResolutionMicros(cluster, producerIds[random.nextInt(PRODUCER_ID_COUNT)]));
      }
      System.out.println("Resolution over TCP: " + MeasuredControllers.formatLatencies(latencies));

      int nodeId = cluster.getLeaderId(Shards.getHomeShard(producerIds[0], SHARD_COUNT));
      long stopNanos = System.nanoTime();
      cluster.stopNode(nodeId);
      measureResolutionMicros(cluster, producerIds[0]);
      System.out.printf("Failover: %d ms%n", NANOSECONDS.toMillis(System.nanoTime() - stopNanos));
    }
  }

  private static long measureResolutionMicros(MeasuredControllers cluster, long producerId) {
    long startNanos = System.nanoTime();
    assertThat(
            cluster
                .runCall(() -> cluster.client.resolveTransaction(createId(producerId)))
                .decision()
                .isCommitted())
        .isTrue();
    return NANOSECONDS.toMicros(System.nanoTime() - startNanos);
  }

  private static TransactionId createId(long producerId) {
    return new TransactionId(producerId, 0, Shards.getHomeShard(producerId, SHARD_COUNT), 0);
  }
}
