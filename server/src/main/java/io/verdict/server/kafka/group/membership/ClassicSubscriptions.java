package io.verdict.server.kafka.group.membership;

import java.nio.ByteBuffer;
import java.util.List;
import org.apache.kafka.clients.consumer.internals.ConsumerProtocol;
import org.apache.kafka.common.protocol.types.SchemaException;

/** Decodes the topics of a classic member, of which Kafka's state machine keeps a set per group. */
public final class ClassicSubscriptions {
  private ClassicSubscriptions() {}

  public static List<String> listTopics(byte[] classicSubscription) {
    try {
      ByteBuffer input = ByteBuffer.wrap(classicSubscription);
      ConsumerProtocol.deserializeVersion(input);
      return ConsumerProtocol.deserializeConsumerProtocolSubscription(input, (short) 0).topics();
    } catch (SchemaException e) {
      return List.of(); // The member is not a consumer.
    }
  }
}
