package io.verdict.server.backup.archive;

import io.verdict.protocol.message.BackupMessage.GroupCut;
import org.jspecify.annotations.Nullable;

/**
 * How much of a group a chain holds: a snapshot and the entries after it. If retention overtakes
 * the archiver, the copy starts again at a later snapshot, and the group's earlier pieces are
 * obsolete, unless {@code keyBase} names them.
 *
 * @param headIndex the index of the snapshot, or -1 if there is none
 * @param minLowerIndex the copy is incomplete until {@code lowerIndex} reaches it
 * @param scan null unless the copy of a shard's key store is in progress
 * @param keyBase null unless a shard's key scan omits the keys of its earlier copy
 * @param logTimeMillis for a shard, a log time no later than that of {@code endIndex}
 * @param baseIndex as in the cut, and so is {@code lowerIndex}
 * @param endIndex the last entry, which in a restore point is the cut's upper index
 */
public record GroupCopy(
    int groupId,
    long headIndex,
    long minLowerIndex,
    @Nullable KeyScan scan,
    @Nullable KeyBase keyBase,
    long logTimeMillis,
    long baseIndex,
    long lowerIndex,
    long endIndex,
    long endTerm) {
  /** The position of the copy of a key store, and the node and run that have returned it. */
  public record KeyScan(int nodeId, long incarnationId, byte[] cursor) {}

  /**
   * The end of a shard's earlier copy, whose key scan was complete, and the manifest that has it.
   */
  public record KeyBase(long manifestNumber, long index, long logTimeMillis) {}

  public static GroupCopy createEmpty(int groupId) {
    return new GroupCopy(groupId, -1, 0, null, null, 0, 0, 0, -1, 0);
  }

  public boolean hasHead() {
    return headIndex >= 0;
  }

  public GroupCopy withHead(
      long index,
      long term,
      long newMinLowerIndex,
      @Nullable KeyScan newScan,
      @Nullable KeyBase newKeyBase) {
    return new GroupCopy(
        groupId,
        index,
        newMinLowerIndex,
        newScan,
        newKeyBase,
        logTimeMillis,
        baseIndex,
        lowerIndex,
        index,
        term);
  }

  public GroupCopy withScan(@Nullable KeyScan newScan) {
    return new GroupCopy(
        groupId,
        headIndex,
        minLowerIndex,
        newScan,
        keyBase,
        logTimeMillis,
        baseIndex,
        lowerIndex,
        endIndex,
        endTerm);
  }

  public GroupCopy withEnd(long index, long term) {
    return new GroupCopy(
        groupId,
        headIndex,
        minLowerIndex,
        scan,
        keyBase,
        logTimeMillis,
        baseIndex,
        lowerIndex,
        index,
        term);
  }

  /** Takes the log time of {@code cut} if this copy has reached it. */
  public GroupCopy withLogTime(GroupCut cut) {
    return endIndex < cut.upperIndex()
        ? this
        : new GroupCopy(
            groupId,
            headIndex,
            minLowerIndex,
            scan,
            keyBase,
            cut.logTimeMillis(),
            baseIndex,
            lowerIndex,
            endIndex,
            endTerm);
  }

  /**
   * Returns the base for a copy that replaces this one, which is that of {@code manifestNumber}.
   */
  public @Nullable KeyBase findNextKeyBase(long manifestNumber) {
    return hasHead() && scan == null
        ? new KeyBase(manifestNumber, endIndex, logTimeMillis)
        : keyBase;
  }

  /** The entries that were copied before {@code cut} was requested also precede its hold. */
  public GroupCopy withCut(GroupCut cut) {
    return new GroupCopy(
        groupId,
        headIndex,
        minLowerIndex,
        scan,
        keyBase,
        logTimeMillis,
        cut.baseIndex(),
        Math.max(cut.lowerIndex(), endIndex),
        endIndex,
        endTerm);
  }
}
