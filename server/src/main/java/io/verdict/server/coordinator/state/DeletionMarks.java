package io.verdict.server.coordinator.state;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import java.util.stream.IntStream;

/**
 * The partitions that a shard's log marks as deleted or about to be deleted. A mark outlasts the
 * deletion, since any later leader's metadata may lag. Adjacent ids share a range, so the size
 * depends on the existing topics, not on the deleted ones.
 */
public final class DeletionMarks {
  private final RangeSet<Integer> groupIds = TreeRangeSet.create();

  /** Takes the result of {@link #createImage}. */
  DeletionMarks(int[] image) {
    for (int index = 0; index < image.length; index += 2) {
      groupIds.add(Range.closedOpen(image[index], image[index + 1]));
    }
  }

  public boolean isEmpty() {
    return groupIds.isEmpty();
  }

  public boolean isMarked(int groupId) {
    return !isEmpty() && groupIds.contains(groupId);
  }

  void addMarks(int[] addedGroupIds) {
    for (int groupId : addedGroupIds) {
      groupIds.add(Range.closedOpen(groupId, groupId + 1));
    }
  }

  void removeMarks(int[] removedGroupIds) {
    for (int groupId : removedGroupIds) {
      groupIds.remove(Range.closedOpen(groupId, groupId + 1));
    }
  }

  /** Returns each range's first id and exclusive end. */
  int[] createImage() {
    return groupIds.asRanges().stream()
        .flatMapToInt(range -> IntStream.of(range.lowerEndpoint(), range.upperEndpoint()))
        .toArray();
  }
}
