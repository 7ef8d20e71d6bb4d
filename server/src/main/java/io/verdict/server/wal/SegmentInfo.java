package io.verdict.server.wal;

/**
 * The layout and valid extent of a segment file. Whatever the file holds beyond it is ignored.
 *
 * @param segmentId distinguishes the file from those of earlier logs of the same group
 * @param headBytes the size of the header and snapshot, which the index slots follow
 * @param slotCount the number of index slots, which the entries follow
 * @param pointCount the number of slots in use
 * @param end the point after the last entry
 */
record SegmentInfo(
    int groupId,
    long segmentId,
    long baseIndex,
    int headBytes,
    int slotCount,
    int pointCount,
    IndexPoint end,
    long lastAppendMillis) {
  static final String DIRECTORY = "segments";
  static final String SUFFIX = ".segment";

  String getPath() {
    return DIRECTORY + "/" + groupId + "-" + baseIndex + "-" + segmentId + SUFFIX;
  }

  SegmentInfo withGroupId(int newGroupId) {
    return new SegmentInfo(
        newGroupId, segmentId, baseIndex, headBytes, slotCount, pointCount, end, lastAppendMillis);
  }

  long getLastIndex() {
    return end.lastIndex();
  }
}
