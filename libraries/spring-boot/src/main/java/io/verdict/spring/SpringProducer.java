package io.verdict.spring;

import io.verdict.client.kafka.CommitInDoubtException;
import io.verdict.client.kafka.VerdictKafkaProducer;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.Future;
import org.apache.kafka.clients.consumer.ConsumerGroupMetadata;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.Callback;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.ProducerFencedException;
import org.apache.kafka.common.errors.TransactionAbortableException;
import org.apache.kafka.common.serialization.Serializer;
import org.jspecify.annotations.Nullable;
import org.springframework.kafka.support.KafkaUtils;

/** Keeps Spring from treating a commit in doubt as a rollback, and from skipping input. */
final class SpringProducer<K, V> extends VerdictKafkaProducer<K, V> {
  private static final int QUORUM_TIMEOUT_MILLIS = 1_000;

  private volatile boolean hasConsumerOffsets;

  /** Whether an enclosing or an aborted transaction of the thread had sent a record. */
  private volatile boolean hasEarlierOutput;

  SpringProducer(
      Map<String, Object> properties,
      @Nullable Serializer<K> keySerializer,
      @Nullable Serializer<V> valueSerializer) {
    super(addQuorumTimeout(properties), keySerializer, valueSerializer);
  }

  /** Spring opens a producer as part of beginning a transaction, which must be refused quickly. */
  private static Map<String, Object> addQuorumTimeout(Map<String, Object> properties) {
    Map<String, Object> result = new HashMap<>(properties);
    result.putIfAbsent("quorum.timeout.ms", QUORUM_TIMEOUT_MILLIS);
    return result;
  }

  @Override
  public void beginTransaction() {
    super.beginTransaction();
    hasConsumerOffsets = false;
    hasEarlierOutput = LatestSend.getCurrent().hasUncommittedOutput();
  }

  @Override
  public Future<RecordMetadata> send(ProducerRecord<K, V> record, @Nullable Callback callback) {
    LatestSend.setCurrent(new LatestSend(/* hasUncommittedOutput= */ true, trackRejection()));
    return super.send(record, callback);
  }

  @Override
  public void sendOffsetsToTransaction(
      Map<TopicPartition, OffsetAndMetadata> offsets, ConsumerGroupMetadata groupMetadata) {
    super.sendOffsetsToTransaction(offsets, groupMetadata);
    hasConsumerOffsets = true;
  }

  @Override
  public void commitTransaction() {
    // From here on, the commit's outcome classifies a failure of this transaction.
    LatestSend.setCurrent(new LatestSend(hasEarlierOutput, () -> null));
    try {
      super.commitTransaction();
    } catch (CommitInDoubtException inDoubt) {
      throw new TransactionInDoubtException(inDoubt);
    } catch (ProducerFencedException fenced) {
      if (!hasConsumerOffsets) {
        throw fenced;
      }
      // After this exception alone, a container would skip the rest of its poll.
      KafkaException abort = new TransactionAbortableException(fenced.getMessage());
      abort.initCause(fenced);
      throw abort;
    }
  }

  /**
   * After any exception, a listener container seeks back and processes its input again, even if it
   * does not manage the transaction.
   */
  @Override
  protected boolean resolvesWithoutTimeout() {
    // A container without a group id registers its thread nowhere.
    return hasConsumerOffsets
        || KafkaUtils.getConsumerGroupId() != null
        || !ContainerFrames.listMethodNames().isEmpty();
  }
}
