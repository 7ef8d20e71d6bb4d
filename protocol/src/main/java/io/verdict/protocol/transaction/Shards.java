package io.verdict.protocol.transaction;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.zip.CRC32C;

/** Maps keys and producers to state-log shards. Stored data depends on these functions. */
public final class Shards {
  private static final long GOLDEN_RATIO_MULTIPLIER = 0x9E3779B97F4A7C15L;

  private Shards() {}

  /** Returns the shard that decides every transaction with the idempotency key {@code key}. */
  public static int getKeyShard(String key, int shardCount) {
    CRC32C checksum = new CRC32C();
    checksum.update(key.getBytes(UTF_8));
    // A CRC is linear, so similar keys would otherwise fall into a pattern.
    return (int) (((checksum.getValue() * GOLDEN_RATIO_MULTIPLIER) >>> Integer.SIZE) % shardCount);
  }

  /** Returns the shard that issues the epochs of {@code transactionalId}. */
  public static int getHomeShard(String transactionalId, int shardCount) {
    return getKeyShard(transactionalId, shardCount);
  }

  /** Returns the shard that issued {@code producerId}; it decides transactions without a key. */
  public static int getHomeShard(long producerId, int shardCount) {
    return Math.floorMod(producerId, shardCount);
  }
}
