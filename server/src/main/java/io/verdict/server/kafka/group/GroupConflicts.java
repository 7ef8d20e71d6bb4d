package io.verdict.server.kafka.group;

import com.google.common.hash.Hashing;
import io.verdict.protocol.RequestOrder;
import io.verdict.protocol.net.Clock;
import io.verdict.server.runtime.ChangeTracker;
import java.nio.charset.StandardCharsets;
import java.util.List;
import org.apache.kafka.common.errors.CoordinatorLoadInProgressException;
import org.apache.kafka.coordinator.common.runtime.CoordinatorRecord;
import org.apache.kafka.coordinator.group.generated.OffsetCommitKey;

/**
 * Keeps a delayed request from undoing a later offset commit, or from displacing a member that
 * joined later. Its versions are the broker's monotonic time.
 */
public final class GroupConflicts {
  private static final int MAX_RESOURCE_COUNT = 100_000;

  /** A resource takes about a quarter of this in each tracker. */
  private static final int HEAP_LIMIT_BYTES_PER_RESOURCE = 440;

  /** A member, by its instance id if it is static and else by its member id. */
  public record MemberKey(String consumerGroupId, String name) {}

  /** Stands among the barriers for a transaction's write that lowered an offset. */
  private record Rewind(Object offsetKey) {}

  /** Changes whenever a heartbeat or a commit of the member shows its current connection. */
  private record MemberConnection(String consumerGroupId, String memberId) {}

  /** Makes the client repeat its request, which then has a later bound. */
  public static final class ConflictException extends CoordinatorLoadInProgressException {
    private static final long serialVersionUID = 1;

    public ConflictException() {
      super("The group may have changed since this request was sent; repeat it");
    }
  }

  private final Clock clock;

  /** Earlier coordinators may have changed anything until then. */
  private final long loadNanos;

  /** The trackers have hashes, because a refused request may name resources of many kilobytes. */
  private final ChangeTracker<Long> changes;

  private final ChangeTracker<Long> barriers;

  GroupConflicts(Clock clock, boolean hasRecords, long heapLimitBytes) {
    this.clock = clock;
    loadNanos = hasRecords ? clock.getMonotonicNanos() : Long.MIN_VALUE;
    int maxResourceCount =
        (int) Math.min(MAX_RESOURCE_COUNT, heapLimitBytes / HEAP_LIMIT_BYTES_PER_RESOURCE);
    changes = new ChangeTracker<>(loadNanos, maxResourceCount);
    barriers = new ChangeTracker<>(loadNanos, maxResourceCount);
  }

  public void recordChanges(List<?> resources, RequestOrder order) {
    recordResources(changes, resources, order);
  }

  /**
   * Marks recorded changes as barriers, which no earlier commit may overwrite even if its caller
   * still waits. Other changes are concurrent with such a commit, so either order is correct.
   */
  public void recordBarriers(List<?> resources, RequestOrder order) {
    recordResources(barriers, resources, order);
  }

  public boolean hasConflict(List<?> resources, RequestOrder order) {
    return resources.stream()
        .anyMatch(resource -> changes.hasConflict(hashResource(resource), order));
  }

  public boolean hasLaterBarrier(Object resource, RequestOrder order) {
    return barriers.hasConflict(hashResource(resource), order);
  }

  void recordRewind(OffsetCommitKey key) {
    recordBarriers(List.of(new Rewind(key)), RequestOrder.UNCONDITIONAL);
  }

  /** Only this coordinator's rewinds count, because a delayed request stays with its broker. */
  public boolean hasLaterRewind(OffsetCommitKey key, RequestOrder order) {
    return hasLaterBarrier(new Rewind(key), limitToLeadership(order));
  }

  /** Ignores a request that may precede the latest one on another connection. */
  public void recordConnection(String consumerGroupId, String memberId, RequestOrder order) {
    if (!hasLaterConnection(consumerGroupId, memberId, order)) {
      recordChanges(List.of(new MemberConnection(consumerGroupId, memberId)), order);
    }
  }

  /** Returns whether the member has used another connection since the request may have left. */
  public boolean hasLaterConnection(String consumerGroupId, String memberId, RequestOrder order) {
    return hasConflict(
        List.of(new MemberConnection(consumerGroupId, memberId)), limitToLeadership(order));
  }

  private RequestOrder limitToLeadership(RequestOrder order) {
    return order.withBaseVersion(Math.max(order.baseVersion(), loadNanos));
  }

  public boolean precedesLoading(RequestOrder order) {
    return order.baseVersion() < loadNanos;
  }

  private void recordResources(ChangeTracker<Long> tracker, List<?> resources, RequestOrder order) {
    long nowNanos = clock.getMonotonicNanos();
    resources.forEach(resource -> tracker.recordChange(hashResource(resource), nowNanos, order));
  }

  public static List<?> listOffsetKeys(List<CoordinatorRecord> records) {
    return records.stream()
        .map(CoordinatorRecord::key)
        .filter(OffsetCommitKey.class::isInstance)
        .toList();
  }

  public static long hashResource(Object resource) {
    return Hashing.farmHashFingerprint64()
        .hashString(resource.toString(), StandardCharsets.UTF_8)
        .asLong();
  }
}
