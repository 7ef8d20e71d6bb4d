package io.verdict.server.node;

import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatNoException;

import io.verdict.protocol.net.Address;
import java.net.UnknownHostException;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;

class SecuritySettingsTest {
  @Test
  void refusesAnExposedListenerUnlessItIsAllowedOrAuthenticated() {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> checkListener("0.0.0.0", Map.of()))
        .withMessageContaining("allow.unauthenticated=true");
    assertThatNoException()
        .isThrownBy(
            () -> {
              checkListener("127.0.0.1", Map.of());
              checkListener("0.0.0.0", Map.of("allow.unauthenticated", "TRUE"));
              checkListener(
                  "0.0.0.0",
                  Map.of(
                      "security.protocol",
                      "ssl",
                      "ssl.keystore.location",
                      "a",
                      "ssl.truststore.location",
                      "b",
                      "node.principals",
                      "User:node"));
            });
  }

  @Test
  void refusesIncompleteTlsSettings() {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> checkListener("127.0.0.1", Map.of("ssl.keystore.location", "a")))
        .withMessageContaining("security.protocol");
    assertThatIllegalArgumentException()
        .isThrownBy(
            () ->
                checkListener(
                    "127.0.0.1", Map.of("security.protocol", "SSL", "ssl.keystore.location", "a")))
        .withMessageContaining("ssl.truststore.location");
  }

  private static void checkListener(String host, Map<String, String> entries)
      throws UnknownHostException {
    new SecuritySettings(new Settings(entries, Map.of()), Path.of("."))
        .checkListener(Setting.LISTENER, new Address(host, 9092));
  }
}
