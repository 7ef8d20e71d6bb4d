package io.verdict.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.junit.jupiter.api.Test;

class ConsumeCommandTest {
  @Test
  void keepsKafkasRequestTimeoutForLargeRecordsOnSlowLinks() {
    assertThat(ConsumeCommand.resolveProperties(Map.of()))
        .containsEntry("request.timeout.ms", 30_000);
    assertThat(ConsumeCommand.resolveProperties(Map.of("request.timeout.ms", "5000")))
        .containsEntry("request.timeout.ms", "5000");
  }
}
