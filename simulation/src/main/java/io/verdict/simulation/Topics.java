package io.verdict.simulation;

import io.verdict.protocol.metadata.AdminOperation;
import io.verdict.testkit.history.Event.Delivery;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;

/** The topics of a run, and the records in them. */
final class Topics {
  /** These keep every record, so the history check covers them. */
  static final List<String> PERMANENT = List.of("orders", "audit");

  /** This one has a small retention limit, and is deleted and created again. */
  static final String TEMPORARY = "temporary";

  /** Its keys are replaced and deleted, so {@link CompactionWorkload} checks it. */
  static final String COMPACTED = "compacted";

  private static final int HEADER_BYTES = Long.BYTES + 2 * Integer.BYTES;

  private Topics() {}

  static AdminOperation createOperation(String topic, int partitionCount) {
    Map<String, String> configs = new TreeMap<>();
    if (topic.equals(TEMPORARY)) {
      configs.put("retention.bytes", "4096");
      configs.put("segment.bytes", "1024");
    }
    if (topic.equals(COMPACTED)) {
      configs.putAll(createCompactionSettings("compact"));
    }
    return new AdminOperation.CreateTopic(
        topic, partitionCount, SimulatedCluster.REPLICATION_FACTOR, configs);
  }

  static Map<String, String> createCompactionSettings(String cleanupPolicy) {
    return new TreeMap<>(
        Map.of(
            "cleanup.policy",
            cleanupPolicy,
            "segment.bytes",
            "1024",
            "delete.retention.ms",
            "3000"));
  }

  /** Returns a key that no other record has, so that compaction must keep the record. */
  static byte[] createKey(byte[] value) {
    return Arrays.copyOf(value, HEADER_BYTES);
  }

  /** Returns a value that names its record; the padding is a function of the header. */
  static byte[] createValue(long checkoutId, int attempt, int recordIndex) {
    SplittableRandom random = new SplittableRandom(checkoutId << 20 | attempt << 8 | recordIndex);
    byte[] value = new byte[HEADER_BYTES + random.nextInt(random.nextInt(50) == 0 ? 3_000 : 60)];
    random.nextBytes(value);
    ByteBuffer.wrap(value).putLong(checkoutId).putInt(attempt).putInt(recordIndex);
    return value;
  }

  /** Returns a value of the size that {@code context} sets. Zeros take no memory on a disk. */
  static byte[] createValue(RunContext context, long checkoutId, int attempt, int recordIndex) {
    byte[] value = createValue(checkoutId, attempt, recordIndex);
    return recordIndex >= 0 && recordIndex < context.valueSizes.size()
        ? Arrays.copyOf(value, context.valueSizes.get(recordIndex))
        : value;
  }

  static Delivery parseDelivery(
      RunContext context, int reader, int topic, int partition, long offset, ByteBuffer value) {
    ByteBuffer header = value.duplicate();
    long checkoutId = header.getLong();
    int attempt = header.getInt();
    int recordIndex = header.getInt();
    boolean intact =
        value.equals(ByteBuffer.wrap(createValue(context, checkoutId, attempt, recordIndex)));
    return new Delivery(
        context.createTimestamp(),
        checkoutId,
        attempt,
        recordIndex,
        reader,
        reader,
        topic,
        partition,
        offset,
        intact);
  }
}
