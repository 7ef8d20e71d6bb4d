package io.verdict.server.controller;

import com.google.common.collect.Lists;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import io.verdict.protocol.metadata.ClusterMetadata;
import io.verdict.protocol.metadata.MetadataDelta.SetUnlocatedGroups;
import java.util.stream.Stream;

/** A mutable copy of the group ids whose replicas no broker deletes. */
final class UnlocatedGroups {
  private final RangeSet<Integer> groupIds = TreeRangeSet.create();

  UnlocatedGroups(ClusterMetadata metadata) {
    Lists.partition(metadata.getUnlocatedGroupBounds(), 2)
        .forEach(bounds -> addRange(bounds.get(0), bounds.get(1)));
  }

  /** {@code endGroupId} is exclusive. */
  void addRange(int firstGroupId, int endGroupId) {
    groupIds.add(Range.closedOpen(firstGroupId, endGroupId));
  }

  void removeGroup(int groupId) {
    groupIds.remove(Range.closedOpen(groupId, groupId + 1));
  }

  SetUnlocatedGroups createChange() {
    return new SetUnlocatedGroups(
        groupIds.asRanges().stream()
            .flatMap(range -> Stream.of(range.lowerEndpoint(), range.upperEndpoint()))
            .toList());
  }
}
