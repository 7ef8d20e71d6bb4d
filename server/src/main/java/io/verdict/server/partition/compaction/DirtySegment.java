package io.verdict.server.partition.compaction;

import io.verdict.server.partition.log.SegmentHeads.Head;
import io.verdict.server.raft.LogReader.Segment;
import java.util.ArrayList;
import java.util.List;

/**
 * A closed segment with records that are neither compacted nor deleted.
 *
 * @param sizeBytes excludes the segment's head and chunks
 * @param isPartial whether {@code sizeBytes} includes records that are compacted or deleted
 * @param ageMillis the minimum age of its records
 */
record DirtySegment(long endOffset, long sizeBytes, boolean isPartial, long ageMillis) {
  /**
   * Lists the segments with records from {@code startOffset} up to {@code endOffset}.
   *
   * @param heads the head of each of {@code segments}
   */
  static List<DirtySegment> listSegments(
      List<Segment> segments, List<Head> heads, long startOffset, long endOffset) {
    List<DirtySegment> dirtySegments = new ArrayList<>();
    long offset = startOffset;
    for (int index = 0; index < segments.size() - 1; index++) {
      Head next = heads.get(index + 1);
      if (offset < Math.min(next.baseOffset(), endOffset)) {
        offset = Math.min(next.baseOffset(), endOffset);
        Segment segment = segments.get(index);
        long chunkBytes = next.appendedChunkBytes() - heads.get(index).appendedChunkBytes();
        dirtySegments.add(
            new DirtySegment(
                offset,
                segment.entryBytes() - chunkBytes,
                heads.get(index).baseOffset() < startOffset,
                segment.ageMillis()));
      }
    }
    return dirtySegments;
  }
}
