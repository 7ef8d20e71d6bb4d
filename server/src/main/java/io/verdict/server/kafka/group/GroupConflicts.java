package io.verdict.server.kafka.group;

import com.google.common.hash.Hashing;
import io.verdict.protocol.RequestOrder;
import io.verdict.protocol.net.Clock;
import io.verdict.server.runtime.ChangeTracker;
import java.nio.charset.StandardCharsets;
import java.util.List;
import org.apache.kafka.common.errors.CoordinatorLoadInProgressException;
import org.apache.kafka.coordinator.common.runtime.CoordinatorRecord;
import org.apache.kafka.coordinator.common.runtime.CoordinatorResult;
import org.apache.kafka.coordinator.group.generated.OffsetCommitKey;

/**
 * Keeps a delayed request from undoing a later offset commit, or from displacing a member that
 * joined later. Its versions are the broker's monotonic time.
 */
public final class GroupConflicts {
  private static final int MAX_RESOURCE_COUNT = 100_000;

  /** A tracked resource takes about a quarter of this. */
  private static final int HEAP_LIMIT_BYTES_PER_RESOURCE = 440;

  /** A member, by its instance id if it is static and else by its member id. */
  public record MemberKey(String consumerGroupId, String name) {}

  /** Makes the client repeat its request, which then has a later bound. */
  public static final class ConflictException extends CoordinatorLoadInProgressException {
    private static final long serialVersionUID = 1;

    public ConflictException() {
      super("The group may have changed since this request was sent; repeat it");
    }
  }

  private final Clock clock;

  /** Has hashes, because a refused request may name resources of many kilobytes. */
  private final ChangeTracker<Long> tracker;

  /** With {@code hasRecords}, earlier coordinators may have changed anything until now. */
  GroupConflicts(Clock clock, boolean hasRecords, long heapLimitBytes) {
    this.clock = clock;
    tracker =
        new ChangeTracker<>(
            hasRecords ? clock.getMonotonicNanos() : Long.MIN_VALUE,
            getMaxResourceCount(heapLimitBytes));
  }

  /** Records a request's changes, or throws {@link ConflictException} and records none. */
  void admitChanges(List<?> resources, RequestOrder order) {
    if (!tryAdmitChanges(resources, order)) {
      throw new ConflictException();
    }
  }

  /** Records a request's changes, or returns false and records none. */
  public boolean tryAdmitChanges(List<?> resources, RequestOrder order) {
    List<Long> hashes = resources.stream().map(GroupConflicts::hashResource).toList();
    if (hashes.stream().anyMatch(hash -> tracker.hasConflict(hash, order))) {
      return false;
    }
    long nowNanos = clock.getMonotonicNanos();
    hashes.forEach(hash -> tracker.recordChange(hash, nowNanos, order));
    return true;
  }

  /** Admits the records of {@code result}, which must not have been applied, and returns it. */
  <T> CoordinatorResult<T, CoordinatorRecord> admitRecords(
      CoordinatorResult<T, CoordinatorRecord> result, RequestOrder order) {
    admitChanges(listOffsetKeys(result), order);
    return result;
  }

  public boolean hasConflict(List<?> resources, RequestOrder order) {
    return !listConflicts(resources, order).isEmpty();
  }

  /**
   * Returns whether there are conflicts, and other sessions change each conflicting resource at
   * least every {@code intervalNanos}.
   */
  public boolean hasOnlyRecurringConflicts(
      List<?> resources, RequestOrder order, long intervalNanos) {
    long nowNanos = clock.getMonotonicNanos();
    List<Long> hashes = listConflicts(resources, order);
    return !hashes.isEmpty()
        && hashes.stream()
            .allMatch(
                hash ->
                    tracker.hasRecurringChanges(hash, order.sessionId(), nowNanos, intervalNanos));
  }

  private List<Long> listConflicts(List<?> resources, RequestOrder order) {
    return resources.stream()
        .map(GroupConflicts::hashResource)
        .filter(hash -> tracker.hasConflict(hash, order))
        .toList();
  }

  public static int getMaxResourceCount(long heapLimitBytes) {
    return (int) Math.min(MAX_RESOURCE_COUNT, heapLimitBytes / HEAP_LIMIT_BYTES_PER_RESOURCE);
  }

  public static List<?> listOffsetKeys(CoordinatorResult<?, CoordinatorRecord> result) {
    return result.records().stream()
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
