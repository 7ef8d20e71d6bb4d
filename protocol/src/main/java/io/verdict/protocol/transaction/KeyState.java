package io.verdict.protocol.transaction;

/** What a shard knows about an idempotency key. The ordinal is the wire value. */
public enum KeyState {
  /** It is unused, or was committed before the retention horizon. This is not final. */
  NOT_FOUND,
  /** Exactly one transaction committed it. */
  COMMITTED,
  /** No transaction can commit it. */
  CLOSED
}
