package io.verdict.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DirectoryNamesTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "${DATA_DIR}",
        "$HOME",
        "%APPDATA%",
        "~",
        "{{ dir }}",
        "<dir>",
        "\"data\"",
        "'data'",
        "data;",
        "data#NVMe",
        "data;NVMe",
        "data!NVMe"
      })
  void usesAnUnexpandedNameOnlyIfItExists(String name, @TempDir Path parent) throws IOException {
    Path directory = parent.resolve(name).resolve("verdict");
    assertThatIllegalArgumentException()
        .isThrownBy(() -> FileDisk.open(directory))
        .withMessageContaining("[" + name + "]");
    assertThat(parent).isEmptyDirectory();

    Files.createDirectory(parent.resolve(name));
    FileDisk.open(directory);
    assertThat(directory).isDirectory();
  }
}
