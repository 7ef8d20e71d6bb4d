package io.verdict.server.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class ProcessExitTest {
  private static final int SIGKILL_STATUS = 137;

  /** Halts while the cancellation of its compactions blocks. */
  public static final class BlockedProcess {
    private BlockedProcess() {}

    public static void main(String[] arguments) {
      ProcessExit exit = new ProcessExit();
      exit.setCompactionCanceller(new Semaphore(0)::acquireUninterruptibly);
      exit.haltProcess(new IOException("Input/output error"));
    }
  }

  @Test
  void killsAProcessWhoseExitIsBlocked() throws Exception {
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-cp",
                System.getProperty("java.class.path"),
                BlockedProcess.class.getName())
            .start();
    try {
      assertThat(process.waitFor(60, TimeUnit.SECONDS)).isTrue();
      assertThat(process.exitValue()).isEqualTo(SIGKILL_STATUS);
    } finally {
      process.destroyForcibly();
    }
  }
}
