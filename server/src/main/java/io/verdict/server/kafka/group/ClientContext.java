package io.verdict.server.kafka.group;

import com.google.common.net.InetAddresses;
import io.verdict.server.kafka.connection.KafkaRequest;
import java.net.InetAddress;
import org.apache.kafka.common.security.auth.KafkaPrincipal;
import org.apache.kafka.common.security.auth.SecurityProtocol;
import org.apache.kafka.server.authorizer.AuthorizableRequestContext;

/** The sender of a request, as Kafka's state machine sees it. */
public record ClientContext(
    String principalName, String clientId, String clientHost, int requestType, int requestVersion)
    implements AuthorizableRequestContext {

  public static ClientContext fromRequest(KafkaRequest request) {
    return new ClientContext(
        request.getConnection().getPrincipal(),
        request.getHeader().clientId(),
        request.getConnection().getClientHost(),
        request.getHeader().apiKey().id,
        request.getVersion());
  }

  @Override
  public KafkaPrincipal principal() {
    return new KafkaPrincipal(KafkaPrincipal.USER_TYPE, principalName);
  }

  /** Never resolves a name, which would block the event loop. */
  @Override
  public InetAddress clientAddress() {
    return InetAddresses.forString(
        InetAddresses.isInetAddress(clientHost) ? clientHost : "0.0.0.0");
  }

  @Override
  public String listenerName() {
    return "";
  }

  @Override
  public SecurityProtocol securityProtocol() {
    return SecurityProtocol.PLAINTEXT;
  }

  @Override
  public int correlationId() {
    return 0;
  }
}
