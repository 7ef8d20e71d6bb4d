package io.verdict.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

class ClientGuideTest {
  @Test
  void namesTheConsumerSettingsWithoutWhichTheTransformLoopSkipsInput() throws IOException {
    String guide = Files.readString(Path.of("../docs/client-guide.md"));
    int startIndex = guide.indexOf("## Consume, transform, produce");

    assertThat(guide.substring(startIndex, guide.indexOf("```", startIndex)))
        .contains("`enable.auto.commit=false`", "`auto.offset.reset=earliest`");
  }
}
