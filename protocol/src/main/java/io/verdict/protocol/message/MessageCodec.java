package io.verdict.protocol.message;

import io.verdict.protocol.codec.Codec;
import java.util.Map;

/** The wire format of {@link Message}: the family's number, the record's tag, then the record. */
public final class MessageCodec {
  public static final Codec<Message> INSTANCE =
      Codec.ofFamilies(
          Message.class,
          Map.ofEntries(
              Map.entry(0, RaftMessage.class),
              Map.entry(1, NodeMessage.class),
              Map.entry(2, ControllerMessage.class),
              Map.entry(3, CoordinatorMessage.class),
              Map.entry(4, BrokerMessage.class),
              Map.entry(5, AuditMessage.class),
              Map.entry(6, LossMessage.class),
              Map.entry(8, GatewayMessage.class),
              Map.entry(9, TunnelMessage.class),
              Map.entry(10, ProxyMessage.class),
              Map.entry(11, DecisionReadMessage.class),
              Map.entry(12, BackupMessage.class),
              Map.entry(13, HealthMessage.class),
              Map.entry(14, TraceMessage.class),
              Map.entry(15, FaultMessage.class)));

  private MessageCodec() {}
}
