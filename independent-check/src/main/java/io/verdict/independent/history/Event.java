package io.verdict.independent.history;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import java.util.List;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/** Something that a client observed. All times come from {@link Interval#getNowMicros}. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "type")
@JsonSubTypes({
  @JsonSubTypes.Type(Event.Run.class),
  @JsonSubTypes.Type(Event.ProducerOpening.class),
  @JsonSubTypes.Type(Event.Submission.class),
  @JsonSubTypes.Type(Event.Answer.class),
  @JsonSubTypes.Type(Event.Delivery.class),
  @JsonSubTypes.Type(Event.EndOffsets.class),
  @JsonSubTypes.Type(Event.ReaderFailure.class)
})
public sealed interface Event {
  /**
   * The parameters of a recording. It is written last, so a truncated history lacks it.
   *
   * @param topic the prefix of the topics' names
   * @param partitionCount the total of all topics. Events name a partition by an index below it
   */
  record Run(String runId, String topic, int partitionCount, long transactionTimeoutMicros)
      implements Event {
    public static final int TOPIC_COUNT = 3;

    public TopicPartition getPartition(int index) {
      return new TopicPartition(topic + "-" + index % TOPIC_COUNT, index / TOPIC_COUNT);
    }

    public int getPartitionIndex(String topicName, int partition) {
      return partition * TOPIC_COUNT + Integer.parseInt(topicName.substring(topic.length() + 1));
    }

    @JsonIgnore
    public String getCopyTopic() {
      return topic + "-copy-" + runId;
    }
  }

  /** A successful call that opened a producer instance. */
  record ProducerOpening(int producerId, String transactionalId, Interval call) implements Event {}

  /**
   * One transaction, or one {@code commitRecords} call with all its attempts.
   *
   * @param handle the transaction's handle; for {@code commitRecords}, that of its outcome
   * @param endCall the call that ended it, or that refused it
   * @param offsets the offsets that a fresh commit reported, in the order of {@code writes}
   */
  record Submission(
      long submissionId,
      int producerId,
      @Nullable String key,
      @Nullable String handle,
      Ending ending,
      long beginMicros,
      List<Write> writes,
      Interval endCall,
      Result result,
      String reason,
      int attemptCount,
      List<Long> offsets)
      implements Event {}

  /**
   * A record of a submission.
   *
   * @param flushCall the non-blocking flush or commit call that released the record
   */
  record Write(int partition, Interval flushCall) {}

  /**
   * What a call said about a transaction or an idempotency key.
   *
   * @param subject a transaction handle, or an idempotency key
   * @param winner for a committed key, the handle of the transaction that committed it
   * @param logIndex the position of the decision, or 0 if the call gave none
   */
  record Answer(
      String subject,
      Query query,
      Interval call,
      State state,
      @Nullable String winner,
      long logIndex)
      implements Event {}

  /**
   * A record that a consumer received.
   *
   * @param intact whether its value is the one that was sent
   */
  record Delivery(
      Reader reader,
      int partition,
      long offset,
      long submissionId,
      int writeIndex,
      boolean intact,
      long timeMicros)
      implements Event {}

  /** The end offsets, by partition index, that a {@code read_uncommitted} consumer was given. */
  record EndOffsets(Interval call, List<Long> offsets) implements Event {}

  /** An exception from a consumer, such as one that reports a truncated log. */
  record ReaderFailure(Reader reader, String exception) implements Event {}

  /** How the application ended a submission. */
  enum Ending {
    COMMIT_RECORDS,
    COMMIT,
    ABORT,
    ABANDON,
    HTTP_COMMIT,
    /** A stock producer's commit or abort. It has no handle. */
    KAFKA_TRANSACTION,
    /** One record of a stock idempotent producer, which needs no controller. */
    KAFKA_SEND;

    public boolean isNative() {
      return this != HTTP_COMMIT && this != KAFKA_TRANSACTION && this != KAFKA_SEND;
    }

    public boolean answersForKey() {
      return this == COMMIT_RECORDS || this == HTTP_COMMIT;
    }
  }

  /** What the application got back for a submission. */
  enum Result {
    COMMITTED,
    /** {@code commitRecords} found its key committed by another call. */
    DUPLICATE,
    ABORTED,
    UNKNOWN,
    REFUSED,
    /** The call threw an exception or did not return. */
    FAILED,
    /** The transaction was abandoned. */
    NONE
  }

  /** The kind of call that gave an answer. */
  enum Query {
    END_TRANSACTION,
    RESOLVE,
    STATUS,
    LOOKUP_KEY,
    /** A resolution after the last fault. */
    FINAL_RESOLVE
  }

  /** The content of an answer. For a key, {@code ABORTED} means closed. */
  enum State {
    COMMITTED,
    ABORTED,
    UNDECIDED,
    ERROR;

    public boolean isFinal() {
      return this == COMMITTED || this == ABORTED;
    }
  }

  /** The readers, each of which must receive every committed record once. */
  enum Reader {
    /** Reads during the faults. */
    LIVE,
    /** Reads from offset 0 after the last fault. */
    REREAD,
    /** Reads the output of a consume-transform-produce group, with the offsets of its input. */
    COPY
  }
}
