package io.verdict.cli;

/** The exit codes of every command. */
final class ExitCode {
  /** Success; for a transaction or a key, committed. */
  static final int SUCCESS = 0;

  /** An error or a failed check. It says nothing about a transaction's outcome. */
  static final int ERROR = 1;

  /** Invalid arguments or configuration. */
  static final int USAGE = 2;

  static final int ABORTED = 3;

  /** The outcome is unknown or still open; resolve the handle. */
  static final int UNKNOWN = 4;

  /** The transaction was refused before it began; it may be retried. */
  static final int REFUSED = 5;

  private ExitCode() {}
}
