package io.verdict.protocol.transaction;

/** The limits on transactions, which clients check first and servers enforce. */
public final class Limits {
  /** The serialized key, value and headers of one record. */
  public static final int MAX_RECORD_BYTES = 1 << 20;

  /** One write's record batch, which has room for a record of the largest size. */
  public static final int MAX_BATCH_BYTES = 2 << 20;

  /** All records of one transaction. */
  public static final int MAX_TRANSACTION_BYTES = 256 << 20;

  public static final int MAX_PARTITIONS_PER_TRANSACTION = 4_096;

  /** The consumer offsets of one transaction. */
  public static final int MAX_OFFSETS_PER_TRANSACTION = 50_000;

  public static final int DEFAULT_TRANSACTION_TIMEOUT_MILLIS = 60_000;
  public static final int MAX_TRANSACTION_TIMEOUT_MILLIS = 15 * 60_000;

  /** The transactions that one producer has begun and not finished. */
  public static final int MAX_IN_FLIGHT_TRANSACTIONS = 65_536;

  /** The UTF-8 length of an idempotency key or a transactional id. */
  public static final int MAX_KEY_BYTES = 255;

  /** A restore or a recovery skips at least this many leader epochs. Clients rely on the gap. */
  public static final int SKIPPED_EPOCH_COUNT = 10_000;

  private Limits() {}

  /**
   * Returns whether {@code key}, an idempotency key or a transactional id, has 1 to {@link
   * #MAX_KEY_BYTES} bytes and no unpaired surrogate. UTF-8 cannot represent one, so two different
   * keys could otherwise have the same encoding.
   */
  public static boolean isValidKey(String key) {
    int byteCount = 0;
    int index = 0;
    while (index < key.length() && byteCount <= MAX_KEY_BYTES) {
      int codePoint = key.codePointAt(index);
      if (codePoint >= Character.MIN_SURROGATE && codePoint <= Character.MAX_SURROGATE) {
        return false;
      }
      byteCount += codePoint < 0x80 ? 1 : codePoint < 0x800 ? 2 : codePoint < 0x10000 ? 3 : 4;
      index += Character.charCount(codePoint);
    }
    return byteCount >= 1 && byteCount <= MAX_KEY_BYTES;
  }

  /**
   * Checks {@link #isValidKey}.
   *
   * @throws IllegalArgumentException that names {@code parameterName}
   */
  public static void checkKey(String parameterName, String key) {
    if (!isValidKey(key)) {
      throw new IllegalArgumentException(
          "%s must be well-formed Unicode of 1 to %d UTF-8 bytes; it has %d characters"
              .formatted(parameterName, MAX_KEY_BYTES, key.length()));
    }
  }
}
