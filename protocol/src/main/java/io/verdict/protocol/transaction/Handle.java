package io.verdict.protocol.transaction;

import java.util.UUID;

/**
 * A reference to an outcome that any client can resolve. {@link Object#toString} returns its text
 * form, which carries a format version, the cluster id and a checksum.
 */
public sealed interface Handle permits TransactionHandle, KeyHandle {
  UUID clusterId();

  /**
   * Parses the text form of either kind of handle, ignoring surrounding whitespace.
   *
   * @throws IllegalArgumentException with the cause, if {@code text} is not a valid handle
   */
  static Handle parse(String text) {
    return HandleFormat.parseHandle(text);
  }

  /**
   * Checks that this handle was issued by the cluster that is about to be asked.
   *
   * @throws IllegalArgumentException if it belongs to another cluster
   */
  default void checkCluster(UUID expectedClusterId) {
    if (!clusterId().equals(expectedClusterId)) {
      throw new IllegalArgumentException(
          "The handle belongs to cluster %s, but the connected cluster is %s"
              .formatted(clusterId(), expectedClusterId));
    }
  }
}
