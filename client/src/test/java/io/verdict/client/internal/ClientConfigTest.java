package io.verdict.client.internal;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.verdict.protocol.net.Address;
import java.util.HashMap;
import java.util.Map;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ClientConfigTest {
  @Test
  void ignoresWhitespaceAndLetterCase() {
    ClientConfig config =
        new ClientConfig(
            Map.of(
                " Bootstrap.Servers", " first:1 , second:2 ",
                "transaction.timeout.ms", " 5 ",
                "acks", "ALL"));

    assertThat(config.getBootstrapAddresses())
        .containsExactly(new Address("first", 1), new Address("second", 2));
    assertThat(config.getNanos("transaction.timeout.ms")).isEqualTo(5_000_000);
  }

  @Test
  void configuresNamedSerializers() {
    ClientConfig config =
        new ClientConfig(
            Map.of(
                "bootstrap.servers", "first:1",
                "key.serializer", StringSerializer.class.getName(),
                "key.serializer.encoding", "UTF-16BE"));

    assertThat(config.<String>createSerializer(true).serialize("orders", "a"))
        .containsExactly(0, 97);
    assertThatIllegalArgumentException()
        .isThrownBy(() -> config.createSerializer(false))
        .withMessageContaining("value.serializer");
  }

  @Test
  void passesSerializersTheirOwnProperties() {
    ClientConfig config =
        new ClientConfig(
            Map.of(
                "bootstrap.servers", "first:1",
                "key.serializer", PropertySerializer.class,
                "value.serializer", PropertySerializer.class,
                "schema.registry.url", "mock://orders",
                "serializer.dateFormat", "shared",
                "value.serializer.dateFormat", "own"));

    assertThat(config.<String>createSerializer(true).serialize("orders", "schema.registry.url"))
        .asString()
        .isEqualTo("mock://orders");
    assertThat(config.<String>createSerializer(true).serialize("orders", "dateFormat"))
        .asString()
        .isEqualTo("shared");
    assertThat(config.<String>createSerializer(false).serialize("orders", "dateFormat"))
        .asString()
        .isEqualTo("own");
  }

  /** Serializes a property's name as its value. */
  public static final class PropertySerializer extends StringSerializer {
    private Map<String, ?> properties;

    @Override
    public void configure(Map<String, ?> properties, boolean isKey) {
      this.properties = properties;
    }

    @Override
    public byte[] serialize(String topic, String name) {
      return super.serialize(topic, (String) properties.get(name));
    }
  }

  @ParameterizedTest
  @CsvSource({
    "linger.ms, 5, the accepted properties are [acks",
    "acks, 1, acks",
    "enable.idempotence, false, enable.idempotence",
    "commit.timeout.ms, 10000, no more than 9500",
    "transaction.timeout.ms, soon, transaction.timeout.ms",
    "compression.type, brotli, compression.type",
    "transactional.id, '', transactional.id",
    "bootstrap.servers, first, host:port",
    "BOOTSTRAP.SERVERS, second:2, set twice"
  })
  void namesTheCauseOfAnInvalidProperty(String name, String value, String expectedMessage) {
    Map<String, String> properties = new HashMap<>(Map.of("bootstrap.servers", "first:1"));
    properties.put(name, value);

    assertThatIllegalArgumentException()
        .isThrownBy(() -> new ClientConfig(properties))
        .withMessageContaining(expectedMessage);
  }
}
