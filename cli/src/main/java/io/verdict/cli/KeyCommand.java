package io.verdict.cli;

import io.verdict.client.ToolRequests;
import io.verdict.client.VerdictAdmin;
import io.verdict.client.VerdictProducer;
import io.verdict.protocol.PastedText;
import io.verdict.protocol.transaction.KeyAge;
import io.verdict.protocol.transaction.Limits;
import java.io.BufferedReader;
import java.io.IOException;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.function.Consumer;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code verdict key}. */
@Command(name = "key", description = "Import idempotency keys, and declare their cutover time.")
final class KeyCommand {
  record CutoverReport(String cutoverTime) {}

  @Command(
      name = "import",
      description =
          "Commit keys without records, so that retries of orders from another system are"
              + " duplicates. This is permanent, and safe to repeat.")
  int importKeys(
      @Parameters(paramLabel = "FILE", description = "UTF-8 text with one key on each line.")
          Path file,
      @Option(
              names = "--exact",
              description =
                  "Accept keys that start or end with whitespace, quotes or punctuation, or have"
                      + " invisible characters.")
          boolean isExact,
      @Mixin ClientOptions client,
      @Mixin OutputOptions output)
      throws IOException {
    if (!Files.isRegularFile(file)) {
      throw new IllegalArgumentException(
          file + " must be a regular file, because it is read twice");
    }
    readKeys(file, isExact, key -> {});
    try (var producer =
        VerdictProducer.open(
            client.readProperties(), new ByteArraySerializer(), new ByteArraySerializer())) {
      KeyImporter importer = new KeyImporter(producer);
      readKeys(file, isExact, importer::addKey);
      KeyImporter.Report report = importer.finishImport();
      output.printReport(report, report::formatText);
      return report.closedCount() == 0 ? ExitCode.SUCCESS : ExitCode.ABORTED;
    }
  }

  @Command(
      name = "cutover",
      description =
          "Declare that keys created before TIME may have committed in another system. Unless such"
              + " a key is stored, a call with its creation time then gets EXPIRED and commits"
              + " nothing. This replaces an earlier declaration, and is safe to repeat.")
  void declareCutover(
      @Parameters(
              paramLabel = "TIME",
              description = "A past time with a UTC offset, such as 2027-01-31T09:30:00Z, or now.")
          String timeText,
      @Mixin ClientOptions client,
      @Mixin OutputOptions output)
      throws IOException {
    Instant now = Instant.now().truncatedTo(ChronoUnit.MILLIS);
    Instant time =
        timeText.strip().equalsIgnoreCase("now") ? now : KeyAge.parseCreationTime("TIME", timeText);
    if (time.truncatedTo(ChronoUnit.MILLIS).isAfter(now) || time.isBefore(Instant.EPOCH)) {
      throw new IllegalArgumentException(
          "TIME must be from %s to the current time, %s, but is %s"
              .formatted(Instant.EPOCH, now, time));
    }
    try (VerdictAdmin admin = client.openAdmin()) {
      new ToolRequests(admin).declareKeyCutover(time);
    }
    output.printReport(
        new CutoverReport(time.toString()),
        () -> "Unstored keys that were created before %s now get EXPIRED.".formatted(time));
  }

  private static void readKeys(Path file, boolean isExact, Consumer<String> action)
      throws IOException {
    long lineNumber = 0;
    try (BufferedReader reader = Files.newBufferedReader(file)) {
      for (String line = reader.readLine(); line != null; line = reader.readLine()) {
        String key = ++lineNumber == 1 ? line.replaceFirst("^\uFEFF", "") : line;
        if (key.isEmpty()) {
          continue;
        }
        Limits.checkKey("The key on line " + lineNumber, key);
        if (!isExact && !PastedText.stripDelimiters(key).equals(key)) {
          throw new IllegalArgumentException(
              "Line %d has the key %s, which is another key than %s; correct it, or add --exact"
                  .formatted(
                      lineNumber,
                      PastedText.formatVisibly(key),
                      PastedText.formatVisibly(PastedText.stripDelimiters(key))));
        }
        action.accept(key);
      }
    } catch (CharacterCodingException notText) {
      throw new IllegalArgumentException(file + " is not UTF-8", notText);
    }
  }
}
