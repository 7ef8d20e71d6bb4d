package io.verdict.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class KeyFileTest {
  @TempDir private Path directory;

  @ParameterizedTest
  @ValueSource(
      strings = {
        "order-2,12.50",
        "order-2;12,50",
        "order-2\t2027-01-09",
        "order-2 12.50",
        "| order-2 |",
        "+---------+",
        "---------",
        "[\"order-2\"]",
        "[2]",
        "{\"key\":\"order-2\"}",
        "(2 rows)",
        "1.23457E+17"
      })
  void refusesALineOfAnExportUnlessExact(String line) throws IOException {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> readKeys("order-1\n" + line, false))
        .withMessageContainingAll("Line 2", "--exact");
    assertThat(readKeys("order-1\n" + line, true)).containsExactly("order-1", line);
  }

  @ParameterizedTest
  @ValueSource(strings = {"\norder_id\nalpha", "\nReference\norder-1\norder-2", "\nKEY"})
  void refusesAHeaderUnlessExact(String text) throws IOException {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> readKeys(text, false))
        .withMessageContainingAll("Line 2", "header");
    assertThat(readKeys(text, true)).isEqualTo(text.strip().lines().toList());
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "order-1\norder-2",
        "alpha\nbeta\ngamma-1",
        "alpha",
        "shop/7:order_1@eu.example",
        "{3f2b8c1e-0d4a-4e57-9b1c-2a6f5d7e8c90}",
        "q1+8Zw==\n+w8/Zg==",
        "-17\n12e345"
      })
  void acceptsOrdinaryKeys(String text) throws IOException {
    assertThat(readKeys(text, false)).isEqualTo(text.lines().toList());
  }

  private List<String> readKeys(String text, boolean isExact) throws IOException {
    List<String> keys = new ArrayList<>();
    new KeyFile(Files.writeString(directory.resolve("keys"), text), isExact).readKeys(keys::add);
    return keys;
  }
}
