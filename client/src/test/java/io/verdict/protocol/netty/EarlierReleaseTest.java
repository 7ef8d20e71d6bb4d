package io.verdict.protocol.netty;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBufUtil;
import io.verdict.client.VerdictProducer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.Map;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.Test;

class EarlierReleaseTest {
  @Test
  void namesTheNodeThatIsOlderThanTheProducer() throws IOException {
    try (ServerSocket node = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      String address = "127.0.0.1:" + node.getLocalPort();
      var opened =
          VerdictProducer.openAsync(
              Map.of("bootstrap.servers", address, "quorum.timeout.ms", 1),
              new StringSerializer(),
              new StringSerializer());
      String reason = "No common wire version: the initiator supports 3 to 4, the acceptor 1 to 2";
      byte[] rejection = ByteBufUtil.getBytes(new Handshake.Rejection(reason).encodeFrame());
      try (Socket connection = node.accept()) {
        assertThat(connection.getInputStream().read()).isNotNegative();
        connection.getOutputStream().write(rejection);

        assertThatThrownBy(opened::join).hasMessageContainingAll(address, reason);
      }
    }
  }
}
