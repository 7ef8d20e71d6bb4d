package io.verdict.server.wal;

/** The sizes of a node's storage. */
public record StorageConfig(int walFileBytes) {
  public static final StorageConfig DEFAULT = new StorageConfig(16 << 20);

  /** Sizes at which a few hundred entries exercise every path, for simulation. */
  public static final StorageConfig TINY = new StorageConfig(16 << 10);
}
