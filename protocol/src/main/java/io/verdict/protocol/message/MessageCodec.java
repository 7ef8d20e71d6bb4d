package io.verdict.protocol.message;

import io.verdict.protocol.codec.Codec;
import java.util.Map;

/** The wire format of {@link Message}: the family's number, the record's tag, then the record. */
public final class MessageCodec {
  public static final Codec<Message> INSTANCE =
      Codec.ofFamilies(
          Message.class,
          Map.of(
              0,
              RaftMessage.class,
              1,
              NodeMessage.class,
              2,
              ControllerMessage.class,
              3,
              CoordinatorMessage.class,
              4,
              BrokerMessage.class,
              5,
              AuditMessage.class,
              8,
              GatewayMessage.class,
              9,
              TunnelMessage.class,
              14,
              TraceMessage.class,
              15,
              FaultMessage.class));

  private MessageCodec() {}
}
