package io.verdict.server.coordinator.key;

import io.verdict.protocol.message.CoordinatorMessage.LookupKey;
import io.verdict.protocol.message.CoordinatorMessage.LookupKeyHandle;
import io.verdict.protocol.message.CoordinatorMessage.QueryDatedKey;
import io.verdict.protocol.message.CoordinatorMessage.ResolveDatedHandle;
import io.verdict.protocol.message.CoordinatorMessage.ResolveKey;
import io.verdict.protocol.transaction.Limits;

/**
 * A lookup or a resolution of an idempotency key.
 *
 * @param handleLogTimeMillis the log time of the key handle, or {@link ResolveKey#NO_HANDLE}
 * @param ageMillis the key's age, or 0 if the caller gave none
 */
public record KeyRequest(
    long requestId,
    String key,
    boolean resolve,
    long handleLogTimeMillis,
    long ageMillis,
    boolean hasCreationTime) {
  public static KeyRequest fromMessage(LookupKey message) {
    return new KeyRequest(
        message.requestId(), message.key(), false, ResolveKey.NO_HANDLE, 0, false);
  }

  public static KeyRequest fromMessage(LookupKeyHandle message) {
    return new KeyRequest(
        message.requestId(),
        message.key(),
        false,
        message.handleLogTimeMillis(),
        0,
        message.hasCreationTime());
  }

  public static KeyRequest fromMessage(ResolveKey message) {
    return new KeyRequest(
        message.requestId(), message.key(), true, message.handleLogTimeMillis(), 0, false);
  }

  public static KeyRequest fromMessage(ResolveDatedHandle message) {
    return new KeyRequest(
        message.requestId(), message.key(), true, message.handleLogTimeMillis(), 0, true);
  }

  public static KeyRequest fromMessage(QueryDatedKey message) {
    return new KeyRequest(
        message.requestId(),
        message.key(),
        message.resolve(),
        ResolveKey.NO_HANDLE,
        message.ageMillis(),
        true);
  }

  public boolean isValid() {
    return Limits.isValidKey(key) && handleLogTimeMillis >= ResolveKey.NO_HANDLE && ageMillis >= 0;
  }
}
