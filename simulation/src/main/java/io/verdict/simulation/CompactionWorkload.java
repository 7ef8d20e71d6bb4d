package io.verdict.simulation;

import com.google.common.collect.Maps;
import com.google.common.primitives.Ints;
import io.verdict.client.Committed;
import io.verdict.client.RefusedException;
import io.verdict.client.Transaction;
import io.verdict.client.VerdictProducer;
import io.verdict.protocol.ErrorCode;
import io.verdict.protocol.transaction.TransactionHandle;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.apache.kafka.clients.producer.ProducerRecord;

/**
 * Replaces and deletes the keys of a compacted topic. Each key has one client, which resolves a
 * transaction before it begins the next, so promise 4 determines every key's latest value.
 */
final class CompactionWorkload {
  private static final int CLIENT_COUNT = 4;
  private static final int KEYS_PER_CLIENT = 20;
  private static final int MAX_VALUE_BYTES = 300;
  private static final int LARGE_VALUE_BYTES = 40_000;
  private static final double LARGE_VALUE_PROBABILITY = 0.02;

  /** Below this catch-up rate, a replica cannot copy large values as fast as they are compacted. */
  private static final long LARGE_VALUE_BYTES_PER_SECOND = 1 << 20;

  private static final double TOMBSTONE_PROBABILITY = 0.3;

  /** The transactions in the order of their versions, which is the order of each key. */
  final Map<TransactionHandle, List<ProducerRecord<byte[], byte[]>>> recordsByHandle =
      new LinkedHashMap<>();

  private final RunContext context;
  private final SimulatedCluster cluster;
  private final CheckoutWorkload checkouts;
  private final List<SequentialClient> clients = new ArrayList<>();
  private final List<Table> tables = new ArrayList<>();

  /** A version is the number of a transaction, with which each of its values begins. */
  private final Map<Integer, Integer> expectedVersionsByKey = new TreeMap<>();

  private final BitSet committedVersions = new BitSet();
  private final BitSet deliveredVersions = new BitSet();
  private int nextVersion;

  /** What one reader has materialized. */
  private record Table(SimulatedReader reader, Map<Integer, Integer> versionsByKey) {}

  CompactionWorkload(RunContext context, SimulatedCluster cluster, CheckoutWorkload checkouts) {
    this.context = context;
    this.cluster = cluster;
    this.checkouts = checkouts;
  }

  void startClients() {
    checkouts
        .resolvers
        .get(0)
        .performOperation(Topics.createOperation(Topics.COMPACTED, 1), ErrorCode.TOPIC_EXISTS);
    startReader();
    for (int index = 0; index < CLIENT_COUNT; index++) {
      int firstKey = index * KEYS_PER_CLIENT;
      clients.add(
          new SequentialClient(context, onCompletion -> runTransaction(firstKey, onCompletion)));
    }
  }

  void stopClients() {
    clients.forEach(SequentialClient::stopSteps);
  }

  boolean isIdle() {
    return clients.stream().allMatch(SequentialClient::isIdle);
  }

  /** Compares the tables of the first reader and of a new one with the committed transactions. */
  void checkLatestValues(Duration readTimeout) {
    if (clients.isEmpty()) {
      return;
    }
    startReader();
    context.waitUntil(
        "the compacted topic is read",
        readTimeout,
        () -> tables.stream().allMatch(table -> table.reader().hasReachedEnd()));
    // Faults may have delayed the first reader for longer than a tombstone is retained.
    tables.get(0).versionsByKey().keySet().retainAll(expectedVersionsByKey.keySet());
    for (Table table : tables) {
      if (!table.versionsByKey().equals(expectedVersionsByKey)) {
        throw new AssertionError(
            "The compacted topic (left) differs from the committed versions (right): "
                + Maps.difference(table.versionsByKey(), expectedVersionsByKey));
      }
    }
    deliveredVersions.andNot(committedVersions);
    if (!deliveredVersions.isEmpty()) {
      throw new AssertionError("The compacted topic had uncommitted versions " + deliveredVersions);
    }
  }

  private void startReader() {
    Map<Integer, Integer> versionsByKey = new TreeMap<>();
    SimulatedReader.Sink sink =
        (topicIndex, partitionIndex, record) -> {
          if (record.hasValue()) {
            int version = record.value().getInt();
            deliveredVersions.set(version);
            versionsByKey.put(record.key().getInt(), version);
          } else {
            versionsByKey.remove(record.key().getInt());
          }
        };
    SimulatedReader reader =
        new SimulatedReader(
            context, cluster, List.of(Topics.COMPACTED), /* readsFollowers= */ false, sink);
    tables.add(new Table(reader, versionsByKey));
  }

  /** Calls the producer from outside its process, as an application's thread does. */
  private void runTransaction(int firstKey, Runnable onCompletion) {
    SimulatedProducer producer = checkouts.producers.drawOpenProducer();
    if (producer == null
        || producer.process.isPaused()
        || cluster.getMetadata().getTopic(Topics.COMPACTED) == null) {
      onCompletion.run();
      return;
    }
    VerdictProducer<byte[], byte[]> client = producer.getClient();
    Transaction transaction;
    try {
      transaction = client.beginTransaction();
    } catch (RefusedException refusal) {
      onCompletion.run();
      return;
    }
    int version = nextVersion++;
    List<ProducerRecord<byte[], byte[]>> records = drawRecords(firstKey, version);
    recordsByHandle.put(transaction.getHandle(), records);
    records.forEach(record -> client.sendRecord(transaction, record));
    context.handleCompletion(client.flushTransactionAsync(transaction), (unused, failure) -> {});
    Duration openDuration = context.drawDuration(0.1, 300);
    producer
        .getLoop()
        .schedule(
            openDuration.toNanos(),
            () ->
                context.handleCompletion(
                    client.commitTransactionAsync(transaction), (outcome, failure) -> {}));
    Consumer<Boolean> onOutcome =
        isCommitted -> {
          if (isCommitted) {
            applyRecords(records, version);
          }
          onCompletion.run();
        };
    context.simulator.schedule(
        openDuration.plus(context.drawDuration(5, 1_000)),
        () -> resolveHandle(transaction.getHandle(), onOutcome));
  }

  private List<ProducerRecord<byte[], byte[]>> drawRecords(int firstKey, int version) {
    List<ProducerRecord<byte[], byte[]>> records = new ArrayList<>();
    for (int count = context.random.nextInt(1, 5); count > 0; count--) {
      // Some keys are rare, so that their records must survive many passes.
      int key = firstKey + context.random.nextInt(context.random.nextInt(KEYS_PER_CLIENT) + 1);
      byte[] value =
          context.drawEvent(TOMBSTONE_PROBABILITY)
              ? null
              : ByteBuffer.allocate(drawValueSize()).putInt(version).array();
      records.add(new ProducerRecord<>(Topics.COMPACTED, Ints.toByteArray(key), value));
    }
    return records;
  }

  private int drawValueSize() {
    return cluster.plan.components().raft().catchUpBytesPerSecond() >= LARGE_VALUE_BYTES_PER_SECOND
            && context.drawEvent(LARGE_VALUE_PROBABILITY)
        ? LARGE_VALUE_BYTES
        : context.random.nextInt(Integer.BYTES, MAX_VALUE_BYTES);
  }

  private void resolveHandle(TransactionHandle handle, Consumer<Boolean> onOutcome) {
    context.handleCompletion(
        context.drawElement(checkouts.resolvers).admin.resolveOutcomeAsync(handle),
        (outcome, failure) -> {
          if (outcome == null) {
            context.simulator.schedule(
                Duration.ofMillis(200), () -> resolveHandle(handle, onOutcome));
          } else {
            onOutcome.accept(outcome instanceof Committed);
          }
        });
  }

  private void applyRecords(List<ProducerRecord<byte[], byte[]>> records, int version) {
    context.incrementCounter("commits to the compacted topic");
    committedVersions.set(version);
    for (ProducerRecord<byte[], byte[]> record : records) {
      int key = Ints.fromByteArray(record.key());
      if (record.value() == null) {
        expectedVersionsByKey.remove(key);
      } else {
        expectedVersionsByKey.put(key, version);
      }
    }
  }
}
