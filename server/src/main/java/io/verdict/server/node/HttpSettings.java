package io.verdict.server.node;

import com.google.common.base.Splitter;
import io.verdict.client.BrokerExclusion;
import io.verdict.protocol.net.Address;
import io.verdict.protocol.netty.ClientLimits;
import io.verdict.protocol.security.Credentials;
import io.verdict.protocol.security.TlsContext;
import io.verdict.server.http.HttpServer;
import io.verdict.server.http.ObservedNode;
import io.verdict.server.security.NodeAuthenticator;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Wires the HTTP service. A node without {@code http.listener} loads none of its classes. */
public final class HttpSettings {
  /** The time in which a handle resolves once a controller majority is reachable. */
  private static final String API_TIMEOUT_MILLIS = "10000";

  private HttpSettings() {}

  /** Returns null if the service is disabled. */
  public static @Nullable Address parseListener(Settings settings) {
    return settings.getText(Setting.HTTP_LISTENER).isEmpty()
        ? null
        : settings.parseValue(Setting.HTTP_LISTENER, Address::parse);
  }

  static void startService(
      Address listener,
      SecuritySettings security,
      NodeConfig config,
      Node node,
      @Nullable NodeAuthenticator authenticator,
      ClientLimits clientLimits)
      throws IOException {
    List<String> hostNames =
        new ArrayList<>(List.of("localhost", listener.host(), config.advertisedListener().host()));
    Splitter.on(',')
        .trimResults()
        .omitEmptyStrings()
        .split(security.settings().getText(Setting.HTTP_ALLOWED_HOSTS))
        .forEach(hostNames::add);

    TlsContext tls = authenticator == null ? null : authenticator.getTls();
    Map<String, Object> clientProperties = new HashMap<>();
    if (tls != null) {
      // The files may hold a certificate that the node has rejected.
      clientProperties.putAll(Credentials.createSharingProperties(tls));
    }
    clientProperties.put(BrokerExclusion.PROPERTY_NAME, (BrokerExclusion) node::isBrokerExcluded);
    clientProperties.put(
        "bootstrap.servers",
        config.controllers().stream()
            .map(controller -> controller.address().toString())
            .collect(Collectors.joining(",")));
    if (config.rack() != null) {
      clientProperties.put("client.rack", config.rack());
    }
    clientProperties.put("default.api.timeout.ms", API_TIMEOUT_MILLIS);

    ObservedNode observed =
        new ObservedNode(
            node.getServingLoops()
                .thenApply(
                    loops ->
                        loops.stream()
                            .map(
                                loop ->
                                    new ObservedNode.Loop(
                                        loop.context(),
                                        loop.raft(),
                                        loop.broker(),
                                        loop.coordinator()))
                            .toList()),
            node::getStorage,
            tls);
    HttpServer.startServer(
        listener,
        observed,
        authenticator,
        hostNames,
        clientProperties,
        clientLimits,
        node.getKafkaNode().getResources());
  }
}
