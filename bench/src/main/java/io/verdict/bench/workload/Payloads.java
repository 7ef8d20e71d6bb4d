package io.verdict.bench.workload;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.verdict.bench.workload.Workload.KeyDistribution;
import io.verdict.bench.workload.Workload.Topic;
import io.verdict.testkit.history.Event.Delivery;
import java.nio.ByteBuffer;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.jspecify.annotations.Nullable;

/**
 * Creates and recognizes the records of one run; thread-safe. A value is a checksum, the run id,
 * the checkout id, the attempt and the record index, followed by incompressible bytes.
 */
public final class Payloads {
  static final int HEADER_BYTES = 28;
  static final int MAX_VALUE_BYTES = 1_000_000;

  private static final int RUN_ID_POSITION = 4;
  private static final byte[] HOT_KEY = "product-hot".getBytes(US_ASCII);

  private final Workload workload;
  private final long runId;
  private final String namePrefix;
  private final List<WeightedSampler> keySamplers = new ArrayList<>();
  private final byte[] randomBytes = new byte[8 * MAX_VALUE_BYTES];

  public Payloads(Workload workload, long runId) {
    this.workload = workload;
    this.runId = runId;
    namePrefix = createNamePrefix(runId);
    new SplittableRandom(workload.seed()).nextBytes(randomBytes);
    for (Topic topic : workload.topics()) {
      int rankCount = topic.keyDistribution() == KeyDistribution.ZIPF ? topic.keyCount() : 1;
      keySamplers.add(
          WeightedSampler.createZipf(IntStream.range(0, rankCount), topic.keyExponent()));
    }
  }

  /** Keys and ids start with the run id, so that runs can share a cluster. */
  public static String createNamePrefix(long runId) {
    return "bench-" + Long.toUnsignedString(runId, Character.MAX_RADIX) + "-";
  }

  public String createName(String suffix) {
    return namePrefix + suffix;
  }

  public String createTransactionalId(int producerIndex) {
    return createName("producer-" + producerIndex);
  }

  /** Returns the idempotency key. */
  public String createOrderId(long checkoutId) {
    return namePrefix + checkoutId;
  }

  /** Returns records that differ between the attempts of a checkout in their headers only. */
  public List<ProducerRecord<byte[], byte[]>> createRecords(
      long checkoutId, int attempt, String orderId) {
    SplittableRandom random = new SplittableRandom(((long) workload.seed() << 40) ^ checkoutId);
    int[] recordCounts = new int[workload.topics().size()];
    int totalCount = 0;
    for (int topicIndex = 0; topicIndex < recordCounts.length; topicIndex++) {
      recordCounts[topicIndex] = workload.topics().get(topicIndex).recordCount().drawValue(random);
      totalCount += recordCounts[topicIndex];
    }
    return new LazyList<>(
        totalCount, () -> fillRecords(checkoutId, attempt, orderId, recordCounts, random));
  }

  private List<ProducerRecord<byte[], byte[]>> fillRecords(
      long checkoutId, int attempt, String orderId, int[] recordCounts, SplittableRandom random) {
    byte[] orderKey = orderId.getBytes(US_ASCII);
    List<ProducerRecord<byte[], byte[]>> records = new ArrayList<>(workload.topics().size());
    for (int topicIndex = 0; topicIndex < workload.topics().size(); topicIndex++) {
      Topic topic = workload.topics().get(topicIndex);
      for (int count = recordCounts[topicIndex]; count > 0; count--) {
        boolean isHot = topic.hotKeyFraction() > 0 && random.nextDouble() < topic.hotKeyFraction();
        byte[] key =
            isHot
                ? HOT_KEY
                : switch (topic.keyDistribution()) {
                  case ORDER -> orderKey;
                  case UNIFORM -> createProductKey(random.nextInt(topic.keyCount()));
                  case ZIPF -> createProductKey(keySamplers.get(topicIndex).drawIndex(random));
                };
        byte[] value = createValue(checkoutId, attempt, records.size(), topicIndex, key, random);
        records.add(new ProducerRecord<>(topic.name(), key, value));
      }
    }
    return records;
  }

  /** Returns a first attempt with one record for each of the first partitions of all topics. */
  public List<ProducerRecord<byte[], byte[]>> createPartitionRecords(
      long checkoutId, int partitionCount) {
    SplittableRandom random = new SplittableRandom(checkoutId);
    byte[] key = createOrderId(checkoutId).getBytes(US_ASCII);
    List<ProducerRecord<byte[], byte[]>> records = new ArrayList<>();
    for (int index = 0; index < partitionCount; index++) {
      int topicIndex = index % workload.topics().size();
      Topic topic = workload.topics().get(topicIndex);
      int partition = index / workload.topics().size() % topic.partitionCount();
      byte[] value = createValue(checkoutId, 0, index, topicIndex, key, random);
      records.add(new ProducerRecord<>(topic.name(), partition, key, value));
    }
    return records;
  }

  private byte[] createValue(
      long checkoutId,
      int attempt,
      int recordIndex,
      int topicIndex,
      byte[] key,
      SplittableRandom random) {
    Topic topic = workload.topics().get(topicIndex);
    ByteBuffer value = ByteBuffer.allocate(topic.valueBytes().drawValue(random));
    value.position(RUN_ID_POSITION);
    value.putLong(runId).putLong(checkoutId).putInt(attempt).putInt(recordIndex);
    value.put(randomBytes, random.nextInt(randomBytes.length - MAX_VALUE_BYTES), value.remaining());
    return value.putInt(0, computeChecksum(topicIndex, key, value.array())).array();
  }

  /**
   * Returns null for a record that is not of this run. If corruption made it look so, the checker
   * reports the original as lost.
   */
  public @Nullable Delivery parseDelivery(
      ConsumerRecord<byte[], byte[]> record,
      int topicIndex,
      int reader,
      int consumer,
      long timeNanos) {
    byte[] bytes = record.value();
    if (bytes == null || bytes.length < HEADER_BYTES) {
      return null;
    }
    ByteBuffer value = ByteBuffer.wrap(bytes);
    int checksum = value.getInt();
    if (value.getLong() != runId) {
      return null;
    }
    return new Delivery(
        timeNanos,
        value.getLong(),
        value.getInt(),
        value.getInt(),
        reader,
        consumer,
        topicIndex,
        record.partition(),
        record.offset(),
        record.key() != null && checksum == computeChecksum(topicIndex, record.key(), bytes));
  }

  private static byte[] createProductKey(int productIndex) {
    return ("product-" + productIndex).getBytes(US_ASCII);
  }

  private static int computeChecksum(int topicIndex, byte[] key, byte[] value) {
    CRC32C checksum = new CRC32C();
    checksum.update(key);
    checksum.update(value, RUN_ID_POSITION, value.length - RUN_ID_POSITION);
    return (int) checksum.getValue() + topicIndex;
  }

  /** A refused call reads no record, so the load of an overload leaves the cluster its cores. */
  private static final class LazyList<T> extends AbstractList<T> {
    private final int size;
    private final Supplier<List<T>> createElements;
    private @Nullable List<T> elements;

    LazyList(int size, Supplier<List<T>> createElements) {
      this.size = size;
      this.createElements = createElements;
    }

    @Override
    public T get(int index) {
      if (elements == null) {
        elements = createElements.get();
      }
      return elements.get(index);
    }

    @Override
    public int size() {
      return size;
    }
  }
}
