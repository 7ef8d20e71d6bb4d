package io.verdict.independent;

import io.verdict.independent.check.CheckCommand;
import io.verdict.independent.record.RecordCommand;
import io.verdict.independent.record.RereadCommand;
import picocli.CommandLine;
import picocli.CommandLine.Command;

/** The entry point. A run is {@code record}, then {@code reread}, then {@code check}. */
@Command(
    name = "independent-check",
    mixinStandardHelpOptions = true,
    scope = CommandLine.ScopeType.INHERIT,
    subcommands = {RecordCommand.class, RereadCommand.class, CheckCommand.class})
public final class IndependentCheck {
  private IndependentCheck() {}

  public static void main(String[] arguments) {
    System.exit(new CommandLine(new IndependentCheck()).execute(arguments));
  }
}
