package io.verdict.protocol.transaction;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class HandleTest {
  private static final UUID CLUSTER_ID = UUID.fromString("01234567-89ab-cdef-0123-456789abcdef");
  private static final TransactionHandle TRANSACTION =
      new TransactionHandle(CLUSTER_ID, new TransactionId(1_207, 3, 2, 1_000_000));
  private static final KeyHandle KEY = new KeyHandle(CLUSTER_ID, "order-1842", 86_400_000);

  @Test
  void textFormOfVersion1IsStable() {
    assertThat(TRANSACTION).hasToString("txn1-ASNFZ4mrze8BI0VniavN77cJAwLAhD2mbB3M");
    assertThat(KEY).hasToString("key1-ASNFZ4mrze8BI0VniavN74C4mSlvcmRlci0xODQyVWOa9g");
  }

  @Test
  void extremeValuesSurviveARoundTrip() {
    for (Handle handle :
        List.of(
            new TransactionHandle(CLUSTER_ID, new TransactionId(0, 0, 0, 0)),
            new TransactionHandle(
                CLUSTER_ID,
                new TransactionId(Long.MAX_VALUE, Integer.MAX_VALUE, 254, Long.MAX_VALUE)),
            new KeyHandle(CLUSTER_ID, "key", 0),
            new KeyHandle(CLUSTER_ID, "key", 0, /* hasCreationTime= */ true),
            new KeyHandle(CLUSTER_ID, "key", (1L << 56) - 1, /* hasCreationTime= */ true),
            new KeyHandle(CLUSTER_ID, "€".repeat(Limits.MAX_KEY_BYTES / 3), Long.MAX_VALUE))) {
      assertThat(Handle.parse(" " + handle + "\r\n")).isEqualTo(handle);
    }
  }

  @Test
  void everySubstitutionAndTruncationIsRejected() {
    for (String text : List.of(TRANSACTION.toString(), KEY.toString())) {
      for (int index = 0; index < text.length(); index++) {
        String prefix = text.substring(0, index);
        assertThatThrownBy(() -> Handle.parse(prefix)).hasMessageStartingWith("Invalid handle");
        for (char replacement = '!'; replacement <= '~'; replacement++) {
          String mistyped = prefix + replacement + text.substring(index + 1);
          if (!mistyped.equals(text)) {
            assertThatThrownBy(() -> Handle.parse(mistyped), mistyped)
                .hasMessageStartingWith("Invalid handle");
          }
        }
      }
    }
  }

  @Test
  void errorsNameTheCause() {
    String text = TRANSACTION.toString();
    assertThatThrownBy(() -> Handle.parse("order-1842")).hasMessageContaining("starts with");
    assertThatThrownBy(() -> Handle.parse(text.replace("txn1-", "txn2-")))
        .hasMessageContaining("format version is 2");
    assertThatThrownBy(() -> Handle.parse(text.replace("txn1-", "key1-")))
        .hasMessageContaining("checksum");
    assertThatThrownBy(() -> Handle.parse(text.repeat(100))).hasMessageContaining("length");
    assertThatThrownBy(() -> KeyHandle.parse(text)).hasMessageContaining("transaction handle");
    assertThatThrownBy(() -> TRANSACTION.checkCluster(new UUID(1, 2)))
        .hasMessageContaining(CLUSTER_ID.toString());
  }
}
