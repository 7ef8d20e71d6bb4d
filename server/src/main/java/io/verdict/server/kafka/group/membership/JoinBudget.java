package io.verdict.server.kafka.group.membership;

import io.verdict.protocol.net.Clock;
import io.verdict.server.kafka.group.offsets.OffsetsBudget;
import io.verdict.server.runtime.MemoryBudget;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.apache.kafka.common.message.JoinGroupRequestData;

/**
 * Limits the memory of one coordinator's joining classic members. The state machine keeps them for
 * a session timeout without writing a record, so the limit on the log's state does not cover them.
 */
public final class JoinBudget {
  private static final long MAX_BYTES = 32 << 20;
  private static final long MEMBER_OVERHEAD_BYTES = 512;

  private final Clock clock;
  private final LongSupplier heapLimit;
  private final Map<Object, Reservation> reservations = new HashMap<>();
  private final MemoryBudget budget;

  private record MemberKey(String consumerGroupId, String memberId) {}

  private record Reservation(long sizeBytes, long expiryNanos) {}

  /** Joins may take half of {@code heapLimit}, the limit on the partition's stored state. */
  public JoinBudget(Clock clock, LongSupplier heapLimit, MemoryBudget nodeBudget) {
    this.budget = new MemoryBudget(MAX_BYTES, nodeBudget);
    this.heapLimit = heapLimit;
    this.clock = clock;
  }

  /** Returns false if {@code join} must be refused. It replaces its member's earlier join. */
  public boolean reserveMemory(
      JoinGroupRequestData join, int requestBytes, Set<String> topicNames) {
    Object key =
        join.memberId().isEmpty() ? new Object() : new MemberKey(join.groupId(), join.memberId());
    Reservation previous = reservations.get(key);
    long sizeBytes =
        MEMBER_OVERHEAD_BYTES
            + requestBytes
            + OffsetsBudget.TOPIC_NAME_HEAP_BYTES * countUnknownTopics(join, topicNames);
    long addedBytes = sizeBytes - (previous == null ? 0 : previous.sizeBytes());
    budget.setLimitBytes(Math.min(MAX_BYTES, heapLimit.getAsLong() / 2));
    if (addedBytes > Math.max(0, budget.getAvailableBytes())) {
      return false;
    }
    long timeoutNanos = TimeUnit.MILLISECONDS.toNanos(join.sessionTimeoutMs());
    reservations.put(key, new Reservation(sizeBytes, clock.getMonotonicNanos() + timeoutNanos));
    budget.reserveBytes(addedBytes);
    return true;
  }

  public void releaseExpiredReservations() {
    long nowNanos = clock.getMonotonicNanos();
    reservations.values().removeIf(reservation -> reservation.expiryNanos() <= nowNanos);
    long remainingBytes = reservations.values().stream().mapToLong(Reservation::sizeBytes).sum();
    budget.releaseBytes(budget.getUsedBytes() - remainingBytes);
  }

  /** Returns all reservations to the node. */
  public void close() {
    budget.close();
  }

  /** The names of existing topics are few, and shared by a group's members. */
  private static long countUnknownTopics(JoinGroupRequestData join, Set<String> topicNames) {
    return join.protocols().stream()
        .mapToLong(
            protocol ->
                ClassicSubscriptions.listTopics(protocol.metadata()).stream()
                    .filter(topic -> !topicNames.contains(topic))
                    .count())
        .max()
        .orElse(0);
  }
}
