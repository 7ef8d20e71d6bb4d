package io.verdict.server.wal;

import java.io.IOException;

/** Data that was synced is missing or fails its checksum. */
public final class CorruptStorageException extends IOException {
  private static final long serialVersionUID = 1;

  public CorruptStorageException(String message) {
    super(message);
  }

  public CorruptStorageException(String message, Throwable cause) {
    super(message, cause);
  }
}
