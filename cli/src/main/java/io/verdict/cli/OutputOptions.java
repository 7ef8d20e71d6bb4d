package io.verdict.cli;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.util.function.Supplier;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** A mixin for commands that report: text for people, or one line of JSON per report. */
final class OutputOptions {
  @Spec(Spec.Target.MIXEE)
  CommandSpec command;

  @Option(names = "--json", description = "Print JSON instead of text.")
  boolean json;

  /** Prints {@code report} as JSON with snake_case names, or else {@code text}. */
  void printReport(Object report, Supplier<String> text) {
    PrintWriter output = command.commandLine().getOut();
    try {
      output.println(json ? Json.MAPPER.writeValueAsString(report) : text.get());
    } catch (JsonProcessingException exception) {
      throw new UncheckedIOException(exception);
    }
    output.flush();
  }

  /** Throws if a report was not written, which a {@link PrintWriter} shows only as a flag. */
  void checkWritten() throws IOException {
    if (command.commandLine().getOut().checkError()) {
      throw new IOException("Cannot write to standard output; the output is incomplete");
    }
  }

  /** Loads Jackson only when it is used. */
  private static final class Json {
    static final ObjectMapper MAPPER =
        new ObjectMapper().setPropertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE);
  }
}
