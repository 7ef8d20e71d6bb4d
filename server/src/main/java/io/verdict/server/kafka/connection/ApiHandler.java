package io.verdict.server.kafka.connection;

import org.apache.kafka.common.protocol.ApiMessage;

/**
 * Serves one Kafka API on one event loop.
 *
 * @param <T> the API's generated request class
 */
@FunctionalInterface
public interface ApiHandler<T extends ApiMessage> {
  /**
   * Answers {@code request} exactly once, during or after the call. An exception other than {@link
   * InvariantViolation} closes the connection.
   */
  void handleRequest(KafkaRequest request, T data);
}
