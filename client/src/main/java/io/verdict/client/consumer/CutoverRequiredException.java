package io.verdict.client.consumer;

/**
 * A new group has found records that were copied from another cluster, and may have been processed
 * there. It processes none of that topic until its {@link Cutover} is declared.
 */
public final class CutoverRequiredException extends IllegalStateException {
  private static final long serialVersionUID = 1;

  CutoverRequiredException(String message) {
    super(message);
  }
}
