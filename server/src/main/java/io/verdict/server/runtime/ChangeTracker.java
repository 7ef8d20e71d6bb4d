package io.verdict.server.runtime;

import io.verdict.protocol.RequestOrder;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Remembers the latest change of each resource during one leadership, so that a delayed or repeated
 * request cannot undo it. A forgotten change counts as a change of every resource.
 *
 * @param <R> the type that identifies a resource
 */
public final class ChangeTracker<R> {
  private record Change(
      long version, long sessionId, long sequence, long previousVersion, long previousSessionId) {}

  /** Ordered by version. */
  private final Map<R, Change> changes = new LinkedHashMap<>();

  private final int maxResourceCount;
  private long forgottenVersion;

  /** Creates a tracker that knows none of the changes up to {@code forgottenVersion}. */
  public ChangeTracker(long forgottenVersion, int maxResourceCount) {
    this.forgottenVersion = forgottenVersion;
    this.maxResourceCount = maxResourceCount;
  }

  /** Returns whether {@code resource} may have changed after the request was sent. */
  public boolean hasConflict(R resource, RequestOrder order) {
    Change change = changes.get(resource);
    if (change == null) {
      return forgottenVersion > order.baseVersion();
    }
    return change.version() > order.baseVersion()
        && (change.sessionId() != order.sessionId() || change.sequence() > order.sequence());
  }

  /**
   * Returns whether sessions other than {@code sessionId} made the last two changes, with at most
   * {@code maxInterval} between them and from the last one to {@code currentVersion}.
   */
  public boolean hasRecurringChanges(
      R resource, long sessionId, long currentVersion, long maxInterval) {
    Change change = changes.get(resource);
    return change != null
        && change.sessionId() != sessionId
        && change.previousSessionId() != sessionId
        && change.version() >= currentVersion - maxInterval
        && change.previousVersion() >= change.version() - maxInterval;
  }

  public void recordChange(R resource, long version, RequestOrder order) {
    Change previous = changes.remove(resource);
    changes.put(
        resource,
        new Change(
            version,
            order.sessionId(),
            order.sequence(),
            previous == null ? Long.MIN_VALUE : previous.version(),
            previous == null ? 0 : previous.sessionId()));
    if (changes.size() > maxResourceCount) {
      Iterator<Change> oldest = changes.values().iterator();
      forgottenVersion = oldest.next().version();
      oldest.remove();
    }
  }
}
