package io.verdict.protocol.security;

/** What an {@link Acl} allows or denies. The ordinal is stored, so constants are only appended. */
public enum Operation {
  ALL,
  READ,
  WRITE,
  CREATE,
  DELETE,
  ALTER,
  DESCRIBE,
  DESCRIBE_CONFIGS,
  ALTER_CONFIGS,
  /** Forces an outcome, which may abort a transaction or close a key. */
  RESOLVE,
  INJECT_FAULTS;

  /** Returns whether allowing this operation also allows {@code other}, by Kafka's rules. */
  public boolean implies(Operation other) {
    return this == other
        || switch (this) {
          case ALL -> true;
          case READ, WRITE, DELETE, ALTER, RESOLVE -> other == DESCRIBE;
          case ALTER_CONFIGS -> other == DESCRIBE_CONFIGS;
          default -> false;
        };
  }
}
