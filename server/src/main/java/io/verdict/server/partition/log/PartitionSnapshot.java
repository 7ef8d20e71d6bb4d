package io.verdict.server.partition.log;

import io.verdict.protocol.codec.Codec;
import io.verdict.protocol.codec.Tag;
import io.verdict.protocol.codec.TaggedField;
import io.verdict.protocol.net.Versions;
import io.verdict.protocol.transaction.TransactionId;
import java.util.Arrays;
import java.util.List;

/** The stored form of {@link PartitionState}. The tag is the format version. */
public sealed interface PartitionSnapshot {
  Codec<PartitionSnapshot> CODEC = Codec.of(PartitionSnapshot.class);

  /**
   * The first format.
   *
   * @param leaderEpochs the first offset of each leader epoch that has records
   * @param abortedDeltas complete from {@code abortedStartOffset} up to the first offset of {@code
   *     transactions}
   * @param transactions those without a marker, by first offset
   */
  @Tag(1)
  record Version1(
      long nextOffset,
      long maxTimestamp,
      List<EpochOffset> leaderEpochs,
      long abortedStartOffset,
      long[] abortedDeltas,
      List<Transaction> transactions,
      long[] sequenceTable,
      boolean hasExpiredProducers,
      List<KeyedRecords.KeyedRecord> keyedRecords,
      List<byte[]> unstableKeyedWrites)
      implements PartitionSnapshot {

    @Override
    public Version1 base() {
      return this;
    }

    long getFirstUnmarkedOffset() {
      return transactions.stream()
          .flatMapToLong(transaction -> Arrays.stream(transaction.baseOffsets()))
          .min()
          .orElse(nextOffset);
    }

    AbortedBatches decodeAbortedBatches() {
      return new AbortedBatches(abortedStartOffset, abortedDeltas);
    }
  }

  /**
   * Adds to each transaction of {@code base} what a restarted replica needs to continue it.
   *
   * @param details in the order of the transactions
   */
  @Tag(2)
  record Version2(Version1 base, List<TransactionDetail> details) implements PartitionSnapshot {}

  /**
   * The part of a transaction that the first format lacks.
   *
   * @param timeoutMillis the remaining timeout that the log last stated, or {@link
   *     PartitionTransaction#UNKNOWN_TIMEOUT}
   * @param deferredBatchCount how many of its last batches have given up their offsets
   */
  record TransactionDetail(int timeoutMillis, int deferredBatchCount) {}

  /** The format of a partition whose records have been compacted, or deleted on request. */
  @Tag(3)
  record Version3(Version2 uncompacted, CompactedLog.Stored compactedLog)
      implements PartitionSnapshot {
    @Override
    public Version1 base() {
      return uncompacted.base();
    }
  }

  /**
   * The format of a partition with skipped offsets, expired producers, or consumer offsets of
   * native producers.
   *
   * @param nativeOffsetIds the transactions whose writes are {@link WriteKind#KEYED_NATIVE}
   * @param lastExpirationIndex the index of the latest {@link ControlEntry.ExpireProducers}, or 0
   * @param minTimedSequence the bound that {@link ControlEntry.ExpireSequences} has raised, or 0
   */
  @Tag(4)
  record Version4(
      Version3 previous,
      List<OffsetGaps.Gap> gaps,
      List<TransactionId> nativeOffsetIds,
      long lastExpirationIndex,
      @TaggedField(1) long minTimedSequence)
      implements PartitionSnapshot {
    @Override
    public Version1 base() {
      return previous.base();
    }

    @Override
    public CompactedLog.Stored compactedLog() {
      return previous.compactedLog();
    }
  }

  /**
   * Adds one replica's {@link SourceOffsets} to the replicated state.
   *
   * @param state a snapshot of an earlier format
   */
  @Tag(5)
  record Version5(byte[] state, SourceOffsets sourceOffsets) implements PartitionSnapshot {
    /** The first byte of its encoding. */
    private static final byte TAG = 5;

    @Override
    public Version1 base() {
      return decodeSnapshot(state).base();
    }
  }

  /** Separates the source offsets from {@code data} of any format. */
  static Version5 splitSnapshot(byte[] data) {
    // The first byte is negative if tagged fields precede the tag. Other states are not decoded.
    return data.length > 0
            && (data[0] == Version5.TAG || data[0] < 0)
            && CODEC.decode(data) instanceof Version5 version5
        ? version5
        : new Version5(data, SourceOffsets.UNKNOWN);
  }

  /** Replaces the source offsets of {@code data}. Known ones need cluster version 3. */
  static byte[] replaceSourceOffsets(byte[] data, SourceOffsets offsets) {
    byte[] state = splitSnapshot(data).state();
    return offsets.equals(SourceOffsets.UNKNOWN)
        ? state
        : CODEC.encodeLargeValue(new Version5(state, offsets), Versions.LATEST);
  }

  default List<OffsetGaps.Gap> gaps() {
    return List.of();
  }

  default CompactedLog.Stored compactedLog() {
    return CompactedLog.Stored.EMPTY;
  }

  /** Returns the part that all formats share. */
  Version1 base();

  /** A transaction and the base offsets of its batches. */
  record Transaction(TransactionId id, boolean isNative, long[] baseOffsets) {}

  /** Returns the replicated state. An empty array is the initial one. */
  static PartitionSnapshot decodeSnapshot(byte[] data) {
    byte[] state = splitSnapshot(data).state();
    return state.length == 0
        ? new Version1(
            0, -1, List.of(), 0, new long[0], List.of(), new long[0], false, List.of(), List.of())
        : CODEC.decode(state);
  }
}
