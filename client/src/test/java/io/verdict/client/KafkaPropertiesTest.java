package io.verdict.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.verdict.client.internal.ClientConfig;
import io.verdict.client.kafka.KafkaProperties;
import io.verdict.protocol.net.Address;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** The connection properties of a Kafka client keep their meaning on the native client. */
class KafkaPropertiesTest {
  @Test
  void ignoresListenerNamesInBootstrapServers() {
    List<String> servers = List.of("PLAINTEXT://first:1", " SASL_SSL://[::1]:2", "third:3");
    for (Object value : List.of(servers, String.join(",", servers))) {
      assertThat(createConfigs(Map.of("bootstrap.servers", value)))
          .extracting(ClientConfig::getBootstrapAddresses)
          .containsOnly(Address.parseList("first:1,[::1]:2,third:3"));
    }
  }

  @Test
  void ignoresSecurityPropertiesWithoutASecurityProtocol() {
    Map<String, String> properties =
        Map.of("bootstrap.servers", "first:1", "ssl.protocol", "TLSv1.3");

    assertThat(createConfigs(properties)).allMatch(config -> config.getCredentials() == null);
    assertThatIllegalArgumentException().isThrownBy(() -> new ClientConfig(properties));
  }

  @Test
  void rejectsAnUnsupportedSecurityPropertyOnlyIfTheProtocolIsSecure() {
    assertThat(createConfigs(createKerberosProperties("plaintext")))
        .allMatch(config -> config.getCredentials() == null);
    assertThatIllegalArgumentException()
        .isThrownBy(() -> createConfigs(createKerberosProperties("SASL_SSL")))
        .withMessageContaining("sasl.kerberos.service.name");
  }

  private static Map<String, String> createKerberosProperties(String protocol) {
    return Map.of(
        "bootstrap.servers", "first:1",
        "security.protocol", protocol,
        "sasl.kerberos.service.name", "kafka");
  }

  private static List<ClientConfig> createConfigs(Map<String, ?> source) {
    KafkaProperties properties = new KafkaProperties(source);
    return List.of(
        new ClientConfig(properties.getProducerProperties()),
        new ClientConfig(properties.getConnectionProperties()));
  }
}
