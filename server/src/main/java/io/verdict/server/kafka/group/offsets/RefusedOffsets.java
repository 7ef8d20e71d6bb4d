package io.verdict.server.kafka.group.offsets;

import io.verdict.server.kafka.group.GroupConflicts;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.message.OffsetCommitRequestData;

/** The values that one connection's recently refused commits had for each offset, as hashes. */
final class RefusedOffsets {
  private static final int MAX_OFFSET_COUNT = 1_024;

  /** An offset's latest refusal, and the time of its latest refusal with a different value. */
  private record Refusal(long valueHash, long timeNanos, long otherValueNanos) {}

  private final Map<Long, Refusal> refusalsByKeyHash = new LinkedHashMap<>();
  private long minRefusalNanos = Long.MIN_VALUE;

  /** The time of the latest refusal of an offset beyond {@link #MAX_OFFSET_COUNT}. */
  private long overflowNanos = Long.MIN_VALUE;

  void recordRefusal(OffsetCommitRequestData commit, long refusalNanos) {
    hashOffsets(commit)
        .forEach(
            (keyHash, valueHash) -> {
              if (refusalsByKeyHash.size() < MAX_OFFSET_COUNT
                  || refusalsByKeyHash.containsKey(keyHash)) {
                refusalsByKeyHash.put(
                    keyHash,
                    new Refusal(valueHash, refusalNanos, getOtherValueNanos(keyHash, valueHash)));
              } else {
                overflowNanos = refusalNanos;
              }
            });
  }

  void removeRefusalsBefore(long timeNanos) {
    minRefusalNanos = timeNanos;
    refusalsByKeyHash.values().removeIf(refusal -> refusal.timeNanos() < timeNanos);
  }

  /** Returns whether an offset of {@code commit} may have been refused with a different value. */
  boolean mayHaveOtherValue(OffsetCommitRequestData commit) {
    return overflowNanos >= minRefusalNanos
        || hashOffsets(commit).entrySet().stream()
            .anyMatch(
                offset ->
                    getOtherValueNanos(offset.getKey(), offset.getValue()) >= minRefusalNanos);
  }

  private long getOtherValueNanos(long keyHash, long valueHash) {
    Refusal refusal = refusalsByKeyHash.get(keyHash);
    if (refusal == null) {
      return Long.MIN_VALUE;
    }
    return refusal.valueHash() == valueHash ? refusal.otherValueNanos() : refusal.timeNanos();
  }

  /** Maps the hash of each offset's key to the hash of its value. */
  private static Map<Long, Long> hashOffsets(OffsetCommitRequestData commit) {
    Map<Long, Long> hashes = new LinkedHashMap<>();
    long groupHash = GroupConflicts.hashResource(commit.groupId());
    for (var topic : commit.topics()) {
      long topicHash = GroupConflicts.hashResource(List.of(groupHash, topic.name()));
      for (var partition : topic.partitions()) {
        hashes.put(topicHash + partition.partitionIndex(), GroupConflicts.hashResource(partition));
      }
    }
    return hashes;
  }
}
