package io.verdict.server.backup.archive;

import java.io.IOException;

/** A backup is damaged, incomplete or unsuitable, so that a retry would fail too. */
public final class ArchiveException extends IOException {
  private static final long serialVersionUID = 1;

  public ArchiveException(String message) {
    super(message);
  }
}
