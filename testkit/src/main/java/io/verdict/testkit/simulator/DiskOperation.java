package io.verdict.testkit.simulator;

/** The kinds of blocking operation that can stall independently. */
public enum DiskOperation {
  FILE_READ,
  FILE_WRITE,
  /** The fsync of a file or directory. */
  SYNC,
  /** The creation, renaming or deletion of a file. */
  DIRECTORY_CHANGE,
  STORE_READ,
  STORE_WRITE,
  STORE_FLUSH
}
