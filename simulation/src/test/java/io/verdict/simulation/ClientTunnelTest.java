package io.verdict.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.verdict.protocol.message.ControllerMessage.Ping;
import io.verdict.protocol.message.ControllerMessage.Pong;
import io.verdict.protocol.message.Message;
import io.verdict.protocol.message.MessageCodec;
import io.verdict.protocol.message.RaftMessage.NewerTerm;
import io.verdict.protocol.message.TunnelMessage.CloseTunnel;
import io.verdict.protocol.message.TunnelMessage.OpenTunnel;
import io.verdict.protocol.message.TunnelMessage.TunnelData;
import io.verdict.protocol.message.TunnelMessage.TunnelOpened;
import io.verdict.protocol.net.Connection;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A client that reaches node 0 through node 1 has the permissions and limits of any client. */
class ClientTunnelTest {
  private final Scenario scenario = Scenario.startCluster(3, 3, 1);
  private final List<Message> received = new ArrayList<>();
  private final Connection relay =
      scenario
          .context
          .simulator
          .startProcess("client", 1)
          .getLoops()
          .get(0)
          .connect(
              scenario.cluster.nodes.get(1).config.listener(),
              0,
              (connection, message) -> received.add(message));

  static Stream<byte[]> getInvalidPayloads() {
    return Stream.of(
        new byte[] {127, 127},
        MessageCodec.INSTANCE.encode(new NewerTerm(0, 99)),
        MessageCodec.INSTANCE.encode(new OpenTunnel(2, 2, 0)),
        // The target ignores this message from a node, and refuses it from a client.
        MessageCodec.INSTANCE.encode(new Pong()));
  }

  @ParameterizedTest
  @MethodSource("getInvalidPayloads")
  void invalidMessageClosesOnlyTheTunnel(byte[] payload) {
    assertThat(exchangeMessage(new OpenTunnel(1, 0, 0))).isInstanceOf(TunnelOpened.class);
    TunnelData ping = new TunnelData(1, MessageCodec.INSTANCE.encode(new Ping()));
    assertThat(((TunnelData) exchangeMessage(ping)).message())
        .isEqualTo(MessageCodec.INSTANCE.encode(new Pong()));

    assertThat(exchangeMessage(new TunnelData(1, payload))).isEqualTo(new CloseTunnel(1));

    assertThat(relay.isOpen()).isTrue();
    assertThat(scenario.cluster.nodes.get(0).findReplica(0).getTerm()).isEqualTo(1);
  }

  @Test
  void refusesUnknownTargetsAndMoreThan64Tunnels() {
    assertThat(exchangeMessage(new OpenTunnel(0, 77, 0))).isEqualTo(new CloseTunnel(0));
    assertThat(exchangeMessage(new OpenTunnel(0, 0, -1))).isEqualTo(new CloseTunnel(0));
    for (int tunnelId = 0; tunnelId < 64; tunnelId++) {
      assertThat(exchangeMessage(new OpenTunnel(tunnelId, 0, 0))).isInstanceOf(TunnelOpened.class);
    }
    assertThat(exchangeMessage(new OpenTunnel(64, 0, 0))).isEqualTo(new CloseTunnel(64));
  }

  private Message exchangeMessage(Message request) {
    relay.send(request);
    scenario.runFor(Duration.ofMillis(20));
    assertThat(received).hasSize(1);
    return received.remove(0);
  }
}
