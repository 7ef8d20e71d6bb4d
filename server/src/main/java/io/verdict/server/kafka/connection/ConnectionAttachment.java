package io.verdict.server.kafka.connection;

/** State that a handler keeps for one connection. */
public interface ConnectionAttachment {
  /** Called when a request other than Fetch may be waiting behind the running request. */
  default void onRequestQueued() {}

  /** Called when the connection closes. */
  default void close() {}
}
