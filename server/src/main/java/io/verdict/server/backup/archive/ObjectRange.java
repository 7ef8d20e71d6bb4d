package io.verdict.server.backup.archive;

import io.verdict.server.backup.archive.Manifest.DataObject;
import io.verdict.server.backup.archive.Manifest.Section;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;

/** The sections of a data object that one request reads, in ascending order. */
public record ObjectRange(long objectId, List<Slice> slices) {
  /** Reading this many unneeded bytes costs less than another request. */
  private static final int MAX_GAP_BYTES = 64 << 10;

  /** The bytes of one section. */
  public record Slice(int offset, int length) {}

  /** Returns the ranges that hold the sections of the groups that {@code isNeeded} accepts. */
  public static List<ObjectRange> selectRanges(DataObject object, IntPredicate isNeeded) {
    List<ObjectRange> ranges = new ArrayList<>();
    int offset = 0;
    for (Section section : object.sections()) {
      if (isNeeded.test(section.groupId())) {
        if (ranges.isEmpty()
            || offset - ranges.get(ranges.size() - 1).getEndOffset() > MAX_GAP_BYTES) {
          ranges.add(new ObjectRange(object.id(), new ArrayList<>()));
        }
        ranges.get(ranges.size() - 1).slices().add(new Slice(offset, section.sizeBytes()));
      }
      offset += section.sizeBytes();
    }
    return ranges;
  }

  int getOffset() {
    return slices.get(0).offset();
  }

  int getLength() {
    return getEndOffset() - getOffset();
  }

  private int getEndOffset() {
    Slice last = slices.get(slices.size() - 1);
    return last.offset() + last.length();
  }
}
