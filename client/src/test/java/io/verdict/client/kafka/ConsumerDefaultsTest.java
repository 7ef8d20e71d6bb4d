package io.verdict.client.kafka;

import static io.verdict.client.kafka.ConsumerDefaults.resolveSettings;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.junit.jupiter.api.Test;

class ConsumerDefaultsTest {
  @Test
  void keepsAnExplicitValue() {
    assertThat(resolveSettings(Map.of("request.timeout.ms", "30000", "group.id", "billing")))
        .containsEntry("request.timeout.ms", "30000")
        .containsEntry("reconnect.backoff.ms", 1_000)
        .doesNotContainKey("group.id");
  }

  @Test
  void addsNoMaximumThatWouldOverrideAnExplicitValue() {
    assertThat(
            resolveSettings(Map.of("retry.backoff.ms", 900, "max.partition.fetch.bytes", 9 << 20)))
        .doesNotContainKeys("retry.backoff.max.ms", "fetch.max.bytes");
  }

  @Test
  void requestTimeoutExceedsTheFetchWait() {
    assertThat(resolveSettings(Map.of())).containsEntry("request.timeout.ms", 5_000);
    assertThat(resolveSettings(Map.of("fetch.max.wait.ms", " 10000")))
        .containsEntry("request.timeout.ms", 14_500);
  }
}
