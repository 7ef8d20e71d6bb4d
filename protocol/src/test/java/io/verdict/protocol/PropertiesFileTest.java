package io.verdict.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PropertiesFileTest {
  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(
      strings = {
        "\"/data\"",
        "'/data'",
        "/data # SSD",
        "/data\t#SSD",
        "“data”",
        "„data“",
        "\"data",
        "/data // SSD",
        "/data// SSD",
        "/data# SSD",
        "/data ; SSD",
        "/data; SSD",
        "/data ;SSD",
        "/data ! SSD",
        "/data -- SSD",
        "/data /* SSD */",
        "/data <!-- SSD -->",
        "${DATA_DIR}/v"
      })
  void rejectsQuotesVariablesAndCommentsExceptInSecrets(String value) throws IOException {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> readEntries("data.dir=" + value))
        .withMessageContaining("'data.dir'");
    assertThat(readEntries("ssl.key.password=" + value)).containsValue(value);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "/data#1",
        "-----BEGIN CERTIFICATE----- MIIB -----END CERTIFICATE-----",
        "/operator's data",
        "User:O=\"Tovana, Inc.\""
      })
  void keepsTheseCharactersInsideAValue(String value) throws IOException {
    assertThat(readEntries("name=" + value)).containsValue(value);
  }

  @Test
  void namesTheDirectoryThatAnEarlierReleaseHasUsed() {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> readEntries("data.dir=data ; NVMe"))
        .withMessageContainingAll("[data ; NVMe]", "rename");
  }

  @Test
  void keepsSemicolonsBetweenPrincipals() throws IOException {
    assertThat(readEntries("super.users=User:a ; User:b")).containsValue("User:a ; User:b");
  }

  private Map<String, String> readEntries(String text) throws IOException {
    return PropertiesFile.readEntries(Files.writeString(directory.resolve("file"), text));
  }
}
