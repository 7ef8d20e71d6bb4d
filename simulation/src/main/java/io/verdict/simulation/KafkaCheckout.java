package io.verdict.simulation;

import io.verdict.testkit.history.Event;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.record.internal.SimpleRecord;

/** Records a Kafka producer's transaction, or one batch outside a transaction, in the history. */
final class KafkaCheckout {
  private final RunContext context;
  private final long id;
  private int createdCount;
  private int acknowledgedCount;
  private int positionDigest;
  private long callStartNanos;

  KafkaCheckout(
      RunContext context,
      long id,
      int producer,
      Event.Api api,
      int recordCount,
      int timeoutMillis) {
    this.context = context;
    this.id = id;
    callStartNanos = context.createTimestamp();
    context.recordEvent(
        new Event.Begin(callStartNanos, id, 0, producer, api, recordCount, timeoutMillis));
  }

  SimpleRecord[] createRecords(int recordCount) {
    SimpleRecord[] records = new SimpleRecord[recordCount];
    for (int index = 0; index < recordCount; index++) {
      byte[] value = Topics.createValue(id, 0, createdCount++);
      records[index] = new SimpleRecord(Topics.createKey(value), value);
    }
    return records;
  }

  /** Notes the acknowledged position of the records that were created last. */
  void recordPosition(TopicPartition partition, long baseOffset) {
    for (long offset = baseOffset; acknowledgedCount < createdCount; offset++) {
      positionDigest +=
          Event.Answer.hashPosition(acknowledgedCount++, partition.partition(), offset);
    }
  }

  /** Notes that a broker has stored all records so far, which starts a transaction's timeout. */
  void recordFlush() {
    context.recordEvent(new Event.Flush(context.createTimestamp(), id, 0, acknowledgedCount));
  }

  void recordCommitCall() {
    callStartNanos = context.createTimestamp();
    context.recordEvent(new Event.CommitCall(callStartNanos, id, 0));
  }

  void recordUnknownCommit() {
    context.recordEvent(
        new Event.Answer(
            context.createTimestamp(),
            id,
            0,
            Event.Call.COMMIT,
            callStartNanos,
            Event.Result.UNKNOWN));
  }

  void recordAnswer(Event.Call call, boolean isCommitted) {
    context.recordEvent(
        new Event.Answer(
            context.createTimestamp(),
            id,
            0,
            call,
            callStartNanos,
            isCommitted ? Event.Result.COMMITTED : Event.Result.ABORTED,
            /* retried= */ false,
            Event.Answer.NO_DIGEST,
            isCommitted ? positionDigest : Event.Answer.NO_DIGEST));
  }
}
