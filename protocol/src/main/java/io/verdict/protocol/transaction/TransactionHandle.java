package io.verdict.protocol.transaction;

import java.util.UUID;

/** Refers to the outcome of one transaction. It never expires. */
public record TransactionHandle(UUID clusterId, TransactionId transactionId) implements Handle {
  /** As {@link Handle#parse}, but also rejects a key handle. */
  public static TransactionHandle parse(String text) {
    if (Handle.parse(text) instanceof TransactionHandle handle) {
      return handle;
    }
    throw new IllegalArgumentException("Expected a transaction handle, but found a key handle");
  }

  @Override
  public String toString() {
    return HandleFormat.formatHandle(this);
  }
}
