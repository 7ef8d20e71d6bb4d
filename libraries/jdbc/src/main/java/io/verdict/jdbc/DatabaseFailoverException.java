package io.verdict.jdbc;

/**
 * The cause of the {@link BranchAlert} that reports a database's failover as a whole. An
 * asynchronous standby may lack rows of instances that have ended, and nothing can name those.
 */
public final class DatabaseFailoverException extends Exception {
  private static final long serialVersionUID = 1;

  DatabaseFailoverException(String message) {
    super(message);
  }
}
