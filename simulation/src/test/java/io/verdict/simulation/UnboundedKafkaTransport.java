package io.verdict.simulation;

import io.verdict.server.kafka.connection.KafkaTransport;

/** The transport of a test that calls a node's Kafka layer directly, without flow control. */
abstract class UnboundedKafkaTransport implements KafkaTransport {
  @Override
  public boolean isWritable() {
    return true;
  }

  @Override
  public void setReadEnabled(boolean enabled) {}

  @Override
  public String getClientHost() {
    return "127.0.0.1";
  }
}
