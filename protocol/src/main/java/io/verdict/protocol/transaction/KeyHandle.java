package io.verdict.protocol.transaction;

import java.util.UUID;

/**
 * Refers to the outcome of an idempotency key, whichever transaction committed it. It must first be
 * resolved within the resolve window; that answer is permanent.
 *
 * @param logTimeMillis a log time that the key's shard reported before the first attempt was sent.
 *     Any earlier time is safe, and only shortens the resolve window
 */
public record KeyHandle(UUID clusterId, String key, long logTimeMillis) implements Handle {
  /** As {@link Handle#parse}, but also rejects a transaction handle. */
  public static KeyHandle parse(String text) {
    if (Handle.parse(text) instanceof KeyHandle handle) {
      return handle;
    }
    throw new IllegalArgumentException("Expected a key handle, but found a transaction handle");
  }

  @Override
  public String toString() {
    return HandleFormat.formatHandle(this);
  }
}
