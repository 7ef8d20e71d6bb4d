package io.verdict.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import io.verdict.protocol.transaction.TransactionHandle;
import io.verdict.protocol.transaction.TransactionId;
import java.util.Locale;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PastedTextTest {
  private static final UUID CLUSTER_ID = UUID.fromString("3f9c1b7e-52ad-4e60-9b14-c87d20e5a6f3");

  @ParameterizedTest
  @ValueSource(
      strings = {
        "a 1.b ",
        "\ta 1.b\r\n",
        "\"a 1.b\",",
        "“a 1.b”.",
        "`a 1.b`",
        "\u00A0a\u200B 1.b",
        "\uFEFF'a 1.b'"
      })
  void stripsDelimiters(String text) {
    assertThat(PastedText.stripDelimiters(text)).isEqualTo("a 1.b");
  }

  @Test
  void recognizesAHandleWithAnyCharacterRemoved() {
    String handle = new TransactionHandle(CLUSTER_ID, new TransactionId(7, 1, 2, 3)).toString();
    for (int index = 0; index < handle.length(); index++) {
      String damaged = new StringBuilder(handle).deleteCharAt(index).toString();
      assertThat(PastedText.resemblesHandle(damaged, CLUSTER_ID)).as(damaged).isTrue();
      assertThat(
              PastedText.resemblesHandle("handle: " + damaged.toUpperCase(Locale.ROOT), CLUSTER_ID))
          .isTrue();
    }
    assertThat(
            PastedText.resemblesHandle("txn2027-550e8400-e29b-41d4-a716-446655440000", CLUSTER_ID))
        .isFalse();
  }

  @Test
  void showsInvisibleCharacters() {
    assertThat(PastedText.formatVisibly("a \u200B")).isEqualTo("[a <U+200B>]");
  }
}
