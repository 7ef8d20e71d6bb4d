package io.verdict.protocol.netty;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBufUtil;
import io.verdict.client.VerdictProducer;
import io.verdict.protocol.net.NodeIdentity;
import io.verdict.protocol.net.Versions;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.Map;
import java.util.UUID;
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
      var endpoint = new Handshake.Endpoint(new NodeIdentity(UUID.randomUUID(), 1, 1, 1), 0, 1);
      byte[] acceptance =
          ByteBufUtil.getBytes(new Handshake.Acceptance(Versions.V1, endpoint).encodeFrame());
      try (Socket connection = node.accept()) {
        assertThat(connection.getInputStream().read()).isNotNegative();
        connection.getOutputStream().write(acceptance);

        assertThatThrownBy(opened::join)
            .hasMessageContaining("This client is newer than the node at " + address);
      }
    }
  }
}
