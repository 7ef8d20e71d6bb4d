package io.verdict.server.backup.archive;

import io.verdict.protocol.codec.TaggedField;
import io.verdict.protocol.message.BackupMessage.Cut;
import java.util.List;

/**
 * The state of a chain after one round of copying. It is written after its objects.
 *
 * @param totals those of this manifest and all earlier ones
 * @param groups those of the cut, by ascending id
 * @param objects the new objects. One group's pieces are in their order
 * @param digests of the last entries of the shards and the metadata. Release 0.4 wrote none
 * @param shardEnds those of the cut, from cluster version 5
 */
public record Manifest(
    PointId id,
    Origin origin,
    Kind kind,
    Totals totals,
    List<Integer> controllerIds,
    List<GroupCopy> groups,
    List<DataObject> objects,
    @TaggedField(0) List<LogDigest> digests,
    @TaggedField(1) List<ShardEnd> shardEnds) {
  /** The end of a shard's log, and the process that has appended that entry. */
  public record ShardEnd(int groupId, long index, long incarnationId) {}

  /** The ordinal is stored. */
  public enum Kind {
    /** The chain lacks a part of this round's cut. */
    INCOMPLETE,
    POINT,
    /** A restore point that has all decisions and writes of a fenced cluster. */
    FINAL_POINT,
    /** A promotion has ended the chain. The manifest has no groups. */
    CLOSED
  }

  public boolean isRestorable() {
    return kind == Kind.POINT || isFinal();
  }

  public boolean isFinal() {
    return kind == Kind.FINAL_POINT;
  }

  public boolean isClosed() {
    return kind == Kind.CLOSED;
  }

  /**
   * Summarizes the manifests of a chain.
   *
   * @param pointMillis the time of the last restore point's hold, after which commits are lost, or
   *     0
   * @param unorderedCount the restore points before the last decrease of their times, which
   *     corrections of a clock cause. The times of the later ones are in ascending order
   * @param endMillis the end of the last restore point's cut, or 0 from release 0.4
   */
  public record Totals(
      long pointCount,
      long pointMillis,
      long sizeBytes,
      @TaggedField(0) long unorderedCount,
      @TaggedField(1) long endMillis) {
    public static final Totals NONE = new Totals(0, 0, 0, 0, 0);

    /** Returns the time of the last restore point, which has no later change. */
    long getTimeMillis() {
      return Math.max(pointMillis, endMillis);
    }

    public Totals addBytes(long addedBytes) {
      return new Totals(pointCount, pointMillis, sizeBytes + addedBytes, unorderedCount, endMillis);
    }

    public Totals addPoint(Cut cut) {
      boolean isOrdered = Math.max(cut.wallClockMillis(), cut.endMillis()) >= getTimeMillis();
      return new Totals(
          pointCount + 1,
          cut.wallClockMillis(),
          sizeBytes,
          isOrdered ? unorderedCount : pointCount,
          cut.endMillis());
    }
  }

  /**
   * An object of {@link Piece}s. Either all of them are {@link Piece.Keys}, or none is.
   *
   * @param sections in the order of their bytes
   */
  public record DataObject(long id, boolean hasKeys, List<Section> sections) {
    public long getSizeBytes() {
      return sections.stream().mapToLong(Section::sizeBytes).sum();
    }
  }

  /** One group's pieces in an object. It has its own checksum, so a node reads only its groups. */
  public record Section(int groupId, int sizeBytes) {}
}
