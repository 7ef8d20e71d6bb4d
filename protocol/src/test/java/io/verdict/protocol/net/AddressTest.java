package io.verdict.protocol.net;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class AddressTest {
  @Test
  void parsesListWithWhitespaceAndIpv6() {
    assertThat(Address.parseList(" broker-1.example:9092 , [::1]:1,\r\n"))
        .containsExactly(new Address("broker-1.example", 9092), new Address("::1", 1));
    assertThat(new Address("::1", 1)).hasToString("[::1]:1");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        ",",
        "host",
        "9092",
        ":9092",
        "host:",
        "host:65536",
        "host:-1",
        "::1:9092",
        "a b:1"
      })
  void rejectsInvalidText(String text) {
    assertThatIllegalArgumentException().isThrownBy(() -> Address.parseList(text));
  }
}
