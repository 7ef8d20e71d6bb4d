package io.verdict.cli;

import com.google.common.base.Throwables;
import java.io.PrintWriter;
import java.nio.charset.StandardCharsets;
import java.nio.file.FileSystemException;
import java.util.Objects;
import org.slf4j.LoggerFactory;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ParseResult;
import picocli.CommandLine.ScopeType;

/** The root command. */
@Command(
    name = "verdict",
    description = "A Kafka-compatible log in which every transaction has one final outcome.",
    version = "verdict 0.5.0",
    mixinStandardHelpOptions = true,
    scope = ScopeType.INHERIT,
    subcommands = {
      DemoCommand.class,
      ServerCommand.class,
      ClusterCommand.class,
      HealthCommand.class,
      LogCommand.class,
      AuditCommand.class,
      RecoverCommand.class,
      BackupCommand.class,
      LossCommand.class,
      TopicCommand.class,
      BrokerCommand.class,
      ClientsCommand.class,
      UserCommand.class,
      AclCommand.class,
      TransactionCommand.class,
      ConsumeCommand.class,
      CutoverCommand.class,
      KeyCommand.class,
      FaultCommand.class,
      BenchCommand.class,
      CheckCommand.class,
      SimulateCommand.class,
      CommandLine.HelpCommand.class,
    })
public final class Verdict {
  private Verdict() {}

  public static void main(String[] arguments) {
    System.exit(createCommandLine().execute(arguments));
  }

  static CommandLine createCommandLine() {
    return new CommandLine(new Verdict())
        // An argument such as a record or a key may begin with '@'.
        .setExpandAtFiles(false)
        .setOut(new PrintWriter(System.out, true, StandardCharsets.UTF_8))
        .setCaseInsensitiveEnumValuesAllowed(true)
        .setExecutionExceptionHandler(Verdict::reportFailure);
  }

  private static int reportFailure(Exception failure, CommandLine command, ParseResult unused) {
    LoggerFactory.getLogger(Verdict.class).debug("Command failed", failure);
    StringBuilder message = new StringBuilder();
    for (Throwable cause : Throwables.getCausalChain(failure)) {
      // The message of a FileSystemException is often only a path.
      String text =
          cause instanceof FileSystemException
              ? cause.getClass().getSimpleName() + ": " + cause.getMessage()
              : Objects.requireNonNullElse(cause.getMessage(), cause.toString());
      if (message.indexOf(text) < 0) {
        message.append(": ").append(text);
      }
    }
    command.getErr().println("error" + message);
    return failure instanceof IllegalArgumentException ? ExitCode.USAGE : ExitCode.ERROR;
  }
}
