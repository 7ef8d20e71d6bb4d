package io.verdict.protocol.message;

import static org.assertj.core.api.Assertions.assertThat;

import io.verdict.protocol.message.NodeMessage.GetNodeStatus;
import org.junit.jupiter.api.Test;

class MessageCodecTest {
  @Test
  void writesFamilyThenTagThenComponents() {
    byte[] encoded = MessageCodec.INSTANCE.encode(new GetNodeStatus(3));
    assertThat(encoded).containsExactly(1, 1, 6);
    assertThat(MessageCodec.INSTANCE.decode(encoded)).isEqualTo(new GetNodeStatus(3));
  }

  @Test
  void keepsFamilyNumbers() {
    assertThat(MessageCodec.INSTANCE.describeSchema())
        .contains(
            "\nMessage = union{0=RaftMessage, 1=NodeMessage, 2=ControllerMessage, 3=CoordinatorMessage, 4=BrokerMessage");
  }
}
