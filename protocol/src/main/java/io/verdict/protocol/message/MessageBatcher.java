package io.verdict.protocol.message;

import org.jspecify.annotations.Nullable;

/** Collects items that travel in one message. It can be used again after {@link #takeMessage}. */
public interface MessageBatcher {
  /** Returns whether the message must be taken before a further item is added. */
  boolean isFull();

  /** Returns the message with the items since the previous call, or null if there are none. */
  @Nullable Message takeMessage();
}
