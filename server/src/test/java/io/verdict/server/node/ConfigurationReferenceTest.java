package io.verdict.server.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Generates the table of docs/configuration.md, with {@code -Dregenerate}, or verifies it. */
class ConfigurationReferenceTest {
  private static final Path REFERENCE = Path.of("../docs/configuration.md");
  private static final String TABLE_HEADER = "| Key | Default | Meaning |\n|---|---|---|\n";

  @Test
  void referenceListsEverySetting() throws IOException {
    String text = Files.readString(REFERENCE);
    StringBuilder expected =
        new StringBuilder(text.substring(0, text.indexOf(TABLE_HEADER))).append(TABLE_HEADER);
    for (Setting setting : Setting.values()) {
      expected.append(
          "| `%s` | %s | %s |\n"
              .formatted(setting.getKey(), formatDefault(setting), setting.getDescription()));
    }
    if (Boolean.getBoolean("regenerate")) {
      Files.writeString(REFERENCE, expected);
    }
    assertThat(REFERENCE).as("Run this test with -Dregenerate").hasContent(expected.toString());
  }

  @ParameterizedTest
  @ValueSource(strings = {"single-node", "controller", "broker"})
  void sampleConfigurationIsValid(String name) throws IOException {
    Settings settings = Settings.readFile(Path.of("../config", name + ".properties"), Map.of());
    assertThat(NodeConfig.parseSettings(settings).listener().port()).isEqualTo(9092);
  }

  private static String formatDefault(Setting setting) {
    String value = setting.getDefaultValue();
    if (value == null) {
      return "required";
    }
    return value.isEmpty() ? "empty" : "`" + value + "`";
  }
}
