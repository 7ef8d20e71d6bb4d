package io.verdict.server.partition.log;

import io.verdict.protocol.codec.Codec;
import io.verdict.protocol.codec.Tag;
import io.verdict.protocol.codec.TaggedField;
import io.verdict.protocol.net.Versions;
import io.verdict.protocol.transaction.TransactionId;
import io.verdict.server.partition.producer.ProducerEpoch;
import java.nio.ByteBuffer;
import java.util.List;

/** A log entry without records. */
public sealed interface ControlEntry {

  /** The first byte of a control entry; no {@link WriteKind} has this ordinal. */
  byte PREFIX = -1;

  Codec<ControlEntry> CODEC = Codec.of(ControlEntry.class);

  /** Ends transactions. A marker for a transaction that is not open has no effect. */
  @Tag(1)
  record Markers(List<TransactionId> committed, List<TransactionId> aborted)
      implements ControlEntry {}

  /**
   * Updates a long transaction's timeout, for replicas that apply its first write late or restart.
   * From the leader that assigned a native transaction's offsets, it also allows later leaders to
   * defer it.
   */
  @Tag(2)
  record RemainingTimeout(TransactionId transactionId, int timeoutMillis) implements ControlEntry {}

  /** Drops the sequence state of fenced epochs or, below version 3, of expired producers. */
  @Tag(3)
  record DropProducers(List<ProducerEpoch> producers) implements ControlEntry {}

  /**
   * Turns the offsets of open transactions into gaps, and those of their further writes. Their
   * commit markers follow the {@link WriteKind#MOVED} copies of all their batches.
   */
  @Tag(4)
  record DeferTransactions(List<TransactionId> transactionIds) implements ControlEntry {}

  /**
   * Replaces the records from {@code startOffset} to the chunk's end offset.
   *
   * @param timeMillis the time of the {@link CompactedLog}
   * @param batches an encoded {@link io.verdict.server.partition.read.CompactedBatch.Sequence},
   *     which only readers decode
   */
  @Tag(10)
  record CompactedRecords(
      long startOffset, long timeMillis, CompactedLog.Chunk chunk, byte[] batches)
      implements ControlEntry {}

  /** Advances the log start offset to {@code endOffset}, and sets the time of the compacted log. */
  @Tag(11)
  record DeleteRecords(long endOffset, long timeMillis) implements ControlEntry {}

  /** Raises the next offset to {@code endOffset}, which adds one of the {@link OffsetGaps}. */
  @Tag(20)
  record SkipOffsets(long endOffset) implements ControlEntry {}

  /**
   * Drops the sequence states of idempotent producers, and stores them for {@link
   * io.verdict.server.partition.write.ExpiredProducers}.
   *
   * @param index the index of this entry
   * @param previousIndex the index of the previous entry of this kind, or 0
   * @param sequenceTable an encoded {@link io.verdict.server.partition.producer.SequenceTable}
   */
  @Tag(21)
  record ExpireProducers(long index, long previousIndex, long[] sequenceTable)
      implements ControlEntry {}

  /**
   * Notes that a recovery continued the log here, so committed records may be lost. It needs
   * cluster version 4. {@link Markers} that directly follow it drop the deferred transactions,
   * whatever their outcomes are.
   *
   * @param formerGroupId the id of the lost log that this one replaces, or 0. Only an audit reads
   *     it
   */
  @Tag(30)
  record MarkRecovery(@TaggedField(0) int formerGroupId) implements ControlEntry {}

  /**
   * Drops the timed sequence states that end at or below {@code maxSequence}, whose last write is
   * below {@code endOffset}, and whose producer has no transaction without a marker. It raises the
   * partition's lower bound above them, and needs cluster version 4.
   */
  @Tag(31)
  record ExpireSequences(long maxSequence, long endOffset) implements ControlEntry {}

  static boolean isControlEntry(byte[] payload) {
    return payload[0] == PREFIX;
  }

  static ControlEntry decodeEntry(byte[] payload) {
    return CODEC.decode(payload, 1, payload.length - 1);
  }

  default byte[] encodeEntry() {
    byte[] body = CODEC.encode(this, Versions.LATEST);
    return ByteBuffer.allocate(1 + body.length).put(PREFIX).put(body).array();
  }
}
