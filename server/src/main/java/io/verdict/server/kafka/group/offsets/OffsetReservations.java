package io.verdict.server.kafka.group.offsets;

import io.verdict.protocol.net.Clock;
import io.verdict.server.kafka.group.GroupConflicts;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * The offsets whose commit was refused because another connection had changed them. Other commits
 * wait for its retry, which a continuous committer would otherwise invalidate every time. Only
 * liveness depends on a reservation.
 */
public final class OffsetReservations {
  static final long NO_RESERVATION = Long.MIN_VALUE;

  private static final int MAX_COUNT = 4_096;

  private record Reservation(long sessionId, long expiryNanos) {}

  private final Clock clock;

  /** By the hash of the offset's key, and in the order of expiry. */
  private final Map<Long, Reservation> reservations = new LinkedHashMap<>();

  public OffsetReservations(Clock clock) {
    this.clock = clock;
  }

  /** Reserves those of {@code keys} that no other connection has reserved. */
  void reserveOffsets(List<?> keys, long sessionId, long durationNanos) {
    releaseOffsets(keys, sessionId);
    Reservation reservation = new Reservation(sessionId, clock.getMonotonicNanos() + durationNanos);
    for (Object key : keys) {
      if (reservations.size() < MAX_COUNT) {
        reservations.putIfAbsent(GroupConflicts.hashResource(key), reservation);
      }
    }
  }

  void releaseOffsets(List<?> keys, long sessionId) {
    if (hasReservations()) {
      for (Object key : keys) {
        reservations.computeIfPresent(
            GroupConflicts.hashResource(key),
            (hash, reservation) -> reservation.sessionId() == sessionId ? null : reservation);
      }
    }
  }

  /** Returns when other connections' reservations of {@code keys} end, or NO_RESERVATION. */
  long findForeignExpiryNanos(List<?> keys, long sessionId) {
    long expiryNanos = NO_RESERVATION;
    if (hasReservations()) {
      for (Object key : keys) {
        Reservation reservation = reservations.get(GroupConflicts.hashResource(key));
        if (reservation != null && reservation.sessionId() != sessionId) {
          expiryNanos = Math.max(expiryNanos, reservation.expiryNanos());
        }
      }
    }
    return expiryNanos;
  }

  /** Removes the expired ones first. */
  private boolean hasReservations() {
    var oldest = reservations.values().iterator();
    while (oldest.hasNext() && oldest.next().expiryNanos() <= clock.getMonotonicNanos()) {
      oldest.remove();
    }
    return !reservations.isEmpty();
  }
}
