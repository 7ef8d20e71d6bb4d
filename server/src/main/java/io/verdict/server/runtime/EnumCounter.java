package io.verdict.server.runtime;

import java.util.concurrent.atomic.AtomicLongArray;

/** A count per enum constant. One thread increments, without a lock; any thread may read. */
@SuppressWarnings("EnumOrdinal") // The index is not stored.
public final class EnumCounter<E extends Enum<E>> {
  private final AtomicLongArray counts;

  EnumCounter(Class<E> type) {
    counts = new AtomicLongArray(type.getEnumConstants().length);
  }

  public void incrementCount(E constant) {
    counts.setOpaque(constant.ordinal(), counts.getPlain(constant.ordinal()) + 1);
  }

  public long getCount(E constant) {
    return counts.get(constant.ordinal());
  }
}
