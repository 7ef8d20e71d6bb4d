package io.verdict.protocol.cluster;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Tracks how current a metadata image is. An image that has the version of an announcement by the
 * metadata leader contains every change that was acknowledged before a majority last confirmed that
 * leader.
 */
final class MetadataConfirmations {
  private record AnnouncedVersion(long version, long confirmationNanos) {}

  private record Request(long startNanos, Consumer<Boolean> callback) {}

  private final Queue<Request> requests = new ArrayDeque<>();
  private @Nullable AnnouncedVersion announced;

  /** Is kept until the image reaches it, since a lagging image may never reach the latest one. */
  private @Nullable AnnouncedVersion oldestUnreached;

  private long lastImageVersion;
  private boolean isCaughtUp;

  boolean isCaughtUp() {
    return isCaughtUp;
  }

  boolean hasRequests() {
    return !requests.isEmpty();
  }

  void addRequest(long nowNanos, Consumer<Boolean> callback) {
    requests.add(new Request(nowNanos, callback));
  }

  /** A majority confirmed the announcing leader after the time {@code confirmationNanos}. */
  void recordAnnouncement(long version, long confirmationNanos) {
    announced = new AnnouncedVersion(version, confirmationNanos);
  }

  /** Must be called when an older image may replace the present one. */
  void discardAnnouncement() {
    announced = null;
    oldestUnreached = null;
    isCaughtUp = false;
  }

  /** Must be called after each announcement, and after each change of the image. */
  void completeRequests(long imageVersion) {
    isCaughtUp &= imageVersion >= lastImageVersion;
    lastImageVersion = imageVersion;
    AnnouncedVersion reached = null;
    if (announced != null && imageVersion >= announced.version()) {
      reached = announced;
      oldestUnreached = null;
    } else if (oldestUnreached == null || imageVersion >= oldestUnreached.version()) {
      reached = oldestUnreached;
      oldestUnreached = announced;
    }
    if (reached != null) {
      isCaughtUp = true;
      endRequests(reached.confirmationNanos(), /* isConfirmed= */ true);
    }
  }

  void failRequestsBefore(long timeNanos) {
    endRequests(timeNanos, /* isConfirmed= */ false);
  }

  private void endRequests(long endNanos, boolean isConfirmed) {
    while (!requests.isEmpty() && requests.element().startNanos() < endNanos) {
      requests.remove().callback().accept(isConfirmed);
    }
  }
}
