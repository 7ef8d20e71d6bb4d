package io.verdict.cli;

import io.verdict.testkit.history.CheckResult;
import io.verdict.testkit.history.FileHistory;
import io.verdict.testkit.history.HistoryChecker;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "check",
    description = "Verify a recorded history against every promise; exit with 1 if it fails.")
final class CheckCommand implements Callable<Integer> {
  @Mixin OutputOptions output;

  @Parameters(paramLabel = "HISTORY", description = "The output directory of a bench run.")
  Path historyDirectory;

  @Option(
      names = "--temp-dir",
      paramLabel = "DIR",
      description = "Holds temporary files of twice the history's size (default: HISTORY).")
  @Nullable Path temporaryDirectory;

  @Override
  public Integer call() throws IOException {
    CheckResult result =
        HistoryChecker.checkHistory(
            FileHistory.openDirectory(historyDirectory),
            Objects.requireNonNullElse(temporaryDirectory, historyDirectory),
            checkout -> {});
    output.printReport(result, result::formatText);
    return result.isPassed() ? ExitCode.SUCCESS : ExitCode.ERROR;
  }
}
