package io.verdict.protocol.transaction;

import java.util.UUID;

/**
 * Refers to the outcome of an idempotency key, whichever transaction committed it. It must first be
 * resolved within the resolve window; that answer is permanent.
 *
 * @param logTimeMillis a log time that the key's shard reported before the first attempt was sent.
 *     Any earlier time is safe, and only shortens the resolve window
 * @param hasCreationTime whether {@code logTimeMillis} precedes the key's creation, and not only
 *     the call that returned this handle
 */
public record KeyHandle(UUID clusterId, String key, long logTimeMillis, boolean hasCreationTime)
    implements Handle {
  /** Creates the handle of a call without a creation time. */
  public KeyHandle(UUID clusterId, String key, long logTimeMillis) {
    this(clusterId, key, logTimeMillis, false);
  }

  /**
   * Creates a handle before the key's shard has reported a log time. It is as old as the cluster,
   * so after an expiry, a loss of keys or a cutover it may get an error, but never a wrong answer.
   */
  public static KeyHandle createWithoutLogTime(
      UUID clusterId, String key, boolean hasCreationTime) {
    return new KeyHandle(clusterId, key, 0, hasCreationTime);
  }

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
