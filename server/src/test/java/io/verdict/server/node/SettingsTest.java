package io.verdict.server.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.verdict.protocol.net.Address;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Locale;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SettingsTest {
  private static final String BROKER =
      """
      node.id=4
      process.roles=broker
      controllers=1@127.0.0.1:9001,2@127.0.0.1:9002
      """;

  @TempDir Path directory;

  @Test
  void listensOnLoopbackByDefault() throws IOException {
    assertThat(parseConfig(BROKER, Map.of()).listener()).isEqualTo(new Address("127.0.0.1", 9092));
  }

  @Test
  void readsFileSavedWithByteOrderMarkCrlfSpacesAndCapitals() throws IOException {
    String saved =
        "\uFEFF"
            + BROKER
                .toUpperCase(Locale.ROOT)
                .replace("=", " = ")
                .replace(",", " , ")
                .replace("\n", " \r\n");
    assertThat(parseConfig(saved, Map.of())).isEqualTo(parseConfig(BROKER, Map.of()));
  }

  @Test
  void environmentOverridesFile() throws IOException {
    assertThat(parseConfig(BROKER, Map.of("VERDICT_NODE_ID", "7")).nodeId()).isEqualTo(7);
  }

  @ParameterizedTest
  @CsvSource({
    "node.idd=1, node.idd",
    "node.id=5, gives 'node.id' two values",
    "listener=9092, Invalid listener",
    "state.shard.count=0, expected an integer from 1 to 255"
  })
  void namesTheCauseOfInvalidInput(String line, String expectedMessage) {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> parseConfig(BROKER + line, Map.of()))
        .withMessageContaining(expectedMessage);
  }

  @Test
  void rejectsBrokerListedAsController() {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> parseConfig(BROKER, Map.of("VERDICT_NODE_ID", "1")))
        .withMessageContaining("process.roles");
  }

  private NodeConfig parseConfig(String text, Map<String, String> environment) throws IOException {
    Path file = Files.writeString(directory.resolve("server.properties"), text);
    return NodeConfig.parseSettings(Settings.readFile(file, environment));
  }
}
