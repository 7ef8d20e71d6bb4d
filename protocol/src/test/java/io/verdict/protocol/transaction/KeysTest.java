package io.verdict.protocol.transaction;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class KeysTest {
  @Test
  void validKeyIsWellFormedAndWithinTheByteLimit() {
    assertThat(List.of("a", "a".repeat(255), "€".repeat(85), "😀")).allMatch(Limits::isValidKey);
    assertThat(List.of("", "a".repeat(256), "€".repeat(86), "\uD83D", "a\uDE00"))
        .noneMatch(Limits::isValidKey);
  }

  @Test
  void shardOfAKeyIsStable() {
    assertThat(Shards.getKeyShard("order-1842", 255)).isEqualTo(234);
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 5, 16})
  void sequentialKeysSpreadEvenly(int shardCount) {
    int[] keyCounts = new int[shardCount];
    for (int number = 0; number < 10_000 * shardCount; number++) {
      keyCounts[Shards.getKeyShard("order-" + number, shardCount)]++;
    }
    assertThat(Arrays.stream(keyCounts)).allMatch(count -> Math.abs(count - 10_000) < 500);
  }
}
