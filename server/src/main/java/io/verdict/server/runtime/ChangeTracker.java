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
  private record Change(long version, long sessionId, long sequence) {}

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

  public void recordChange(R resource, long version, RequestOrder order) {
    changes.remove(resource);
    changes.put(resource, new Change(version, order.sessionId(), order.sequence()));
    if (changes.size() > maxResourceCount) {
      Iterator<Change> oldest = changes.values().iterator();
      forgottenVersion = oldest.next().version();
      oldest.remove();
    }
  }
}
