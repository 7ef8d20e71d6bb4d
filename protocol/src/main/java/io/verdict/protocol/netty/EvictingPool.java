package io.verdict.protocol.netty;

import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A bounded set that admits every new member. One half is never evicted, so some members finish at
 * any rate of arrivals. The other half evicts its oldest member, so stalled members exclude nobody.
 * It is thread-safe.
 */
final class EvictingPool<T> {
  private final Set<T> protectedMembers = new HashSet<>();
  private final Set<T> evictableMembers = new LinkedHashSet<>();

  /**
   * Returns the member that makes room for {@code member}, or null.
   *
   * @param minCapacity half of it stays open to new members, even if {@code capacity} has shrunk
   */
  synchronized @Nullable T addMember(T member, int minCapacity, int capacity) {
    if (protectedMembers.size() < capacity / 2 && countMembers() < capacity) {
      protectedMembers.add(member);
      return null;
    }
    evictableMembers.add(member);
    if (countMembers() <= capacity || evictableMembers.size() <= minCapacity / 2) {
      return null;
    }
    T oldest = evictableMembers.iterator().next();
    evictableMembers.remove(oldest);
    return oldest;
  }

  synchronized int countMembers() {
    return protectedMembers.size() + evictableMembers.size();
  }

  synchronized void removeMember(T member) {
    protectedMembers.remove(member);
    evictableMembers.remove(member);
  }
}
