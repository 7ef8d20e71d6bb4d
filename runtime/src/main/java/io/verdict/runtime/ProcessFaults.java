package io.verdict.runtime;

import com.google.common.base.Splitter;
import io.verdict.protocol.fault.Fault;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;

/**
 * Pauses, kills and restarts processes through a child shell, which outlives its parent. So no
 * supervisor or remote shell is needed, and a fault ends even if its requester is gone.
 */
public final class ProcessFaults {
  /** The system property that names a file which must follow the pid across a restart. */
  public static final String PID_FILE_PROPERTY = "verdict.pid.file";

  private static final String PAUSE_SCRIPT = "kill -STOP $1; sleep $2; kill -CONT $1 2>/dev/null";

  /** A background sleep measures the duration, because each period takes longer than requested. */
  private static final String THROTTLE_SCRIPT =
      "sleep $4 & while kill -0 $! 2>/dev/null; do " + PAUSE_SCRIPT + " || exit; sleep $3; done";

  /** Standard input ends when the parent has exited, which releases its locks and ports. */
  private static final String RESTART_SCRIPT = "read unused; sleep $1; shift; exec \"$@\"";

  private ProcessFaults() {}

  /** Stops process {@code pid} for {@code durationMillis}, and returns the shell that does it. */
  public static Process pauseProcess(long pid, long durationMillis) throws IOException {
    return startShell(PAUSE_SCRIPT, List.of(Long.toString(pid), formatSeconds(durationMillis)));
  }

  public static void throttleCurrentProcess(Fault.Throttle throttle, long durationMillis)
      throws IOException {
    startShell(
        THROTTLE_SCRIPT,
        List.of(
            getCurrentPid(),
            formatSeconds(throttle.periodMillis() - throttle.runMillis()),
            formatSeconds(throttle.runMillis()),
            formatSeconds(durationMillis)));
  }

  public static void signalCurrentProcess(String signalName) throws IOException {
    startShell("kill -s $1 $2", List.of(signalName, getCurrentPid()));
  }

  private static String getCurrentPid() {
    return Long.toString(ProcessHandle.current().pid());
  }

  /**
   * Runs this process's command line again, {@code downtimeMillis} after it has exited. The caller
   * must keep the result reachable, or its pipe closes early.
   */
  public static Process prepareRestart(long downtimeMillis) throws IOException {
    List<String> arguments = new ArrayList<>(List.of(formatSeconds(downtimeMillis)));
    // ProcessHandle.Info omits the arguments of a command line above 4 KiB.
    String commandLine = Files.readString(Path.of("/proc/self/cmdline"));
    Splitter.on('\0')
        .split(commandLine.substring(0, commandLine.length() - 1))
        .forEach(arguments::add);
    Process shell = startShell(RESTART_SCRIPT, arguments);
    String pidFile = System.getProperty(PID_FILE_PROPERTY);
    if (pidFile != null) {
      Path temporaryFile = Files.writeString(Path.of(pidFile + ".tmp"), shell.pid() + "\n");
      Files.move(temporaryFile, Path.of(pidFile), StandardCopyOption.ATOMIC_MOVE);
    }
    return shell;
  }

  private static Process startShell(String script, List<String> arguments) throws IOException {
    List<String> command = new ArrayList<>(List.of("/bin/sh", "-c", script, "verdict-fault"));
    command.addAll(arguments);
    return new ProcessBuilder(command)
        .redirectOutput(Redirect.INHERIT)
        .redirectError(Redirect.INHERIT)
        .start();
  }

  private static String formatSeconds(long millis) {
    return BigDecimal.valueOf(millis, 3).toPlainString();
  }
}
