package io.verdict.server.backup.archive;

import io.verdict.protocol.message.BackupMessage.GroupCut;
import org.jspecify.annotations.Nullable;

/**
 * How much of a group a chain holds: a snapshot and the entries after it. If retention overtakes
 * the archiver, the copy starts again at a later snapshot, and the group's earlier pieces are
 * obsolete.
 *
 * @param headIndex the index of the snapshot, or -1 if there is none
 * @param minLowerIndex the copy is incomplete until {@code lowerIndex} reaches it
 * @param scan null unless the copy of a shard's key store is in progress
 * @param baseIndex as in the cut, and so is {@code lowerIndex}
 * @param endIndex the last entry, which in a restore point is the cut's upper index
 */
public record GroupCopy(
    int groupId,
    long headIndex,
    long minLowerIndex,
    @Nullable KeyScan scan,
    long baseIndex,
    long lowerIndex,
    long endIndex,
    long endTerm) {
  /** The position of the copy of a key store, and the node and run that have returned it. */
  public record KeyScan(int nodeId, long incarnationId, byte[] cursor) {}

  public static GroupCopy createEmpty(int groupId) {
    return new GroupCopy(groupId, -1, 0, null, 0, 0, -1, 0);
  }

  public boolean hasHead() {
    return headIndex >= 0;
  }

  public GroupCopy withHead(
      long index, long term, long newMinLowerIndex, @Nullable KeyScan newScan) {
    return new GroupCopy(
        groupId, index, newMinLowerIndex, newScan, baseIndex, lowerIndex, index, term);
  }

  public GroupCopy withScan(@Nullable KeyScan newScan) {
    return new GroupCopy(
        groupId, headIndex, minLowerIndex, newScan, baseIndex, lowerIndex, endIndex, endTerm);
  }

  public GroupCopy withEnd(long index, long term) {
    return new GroupCopy(
        groupId, headIndex, minLowerIndex, scan, baseIndex, lowerIndex, index, term);
  }

  /** The entries that were copied before {@code cut} was requested also precede its hold. */
  public GroupCopy withCut(GroupCut cut) {
    return new GroupCopy(
        groupId,
        headIndex,
        minLowerIndex,
        scan,
        cut.baseIndex(),
        Math.max(cut.lowerIndex(), endIndex),
        endIndex,
        endTerm);
  }
}
