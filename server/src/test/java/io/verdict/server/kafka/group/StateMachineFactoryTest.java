package io.verdict.server.kafka.group;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

class StateMachineFactoryTest {
  private static final String SUCCESS_MESSAGE = "Created the factory";

  /** Runs in a JVM of its own, in which Kafka's classes are not yet initialized. */
  public static void main(String[] arguments) {
    Runnable createFactory =
        () -> {
          var unused = new StateMachineFactory();
          System.out.println(SUCCESS_MESSAGE);
        };
    Runtime.getRuntime().addShutdownHook(new Thread(createFactory));
  }

  @Test
  void loadsWhileTheJvmShutsDown() throws IOException {
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-cp",
                System.getProperty("java.class.path"),
                StateMachineFactoryTest.class.getName())
            .redirectErrorStream(true)
            .start();

    assertThat(new String(process.getInputStream().readAllBytes(), UTF_8))
        .contains(SUCCESS_MESSAGE);
  }
}
