package io.verdict.cli;

import io.verdict.client.ToolRequests;
import io.verdict.client.VerdictAdmin;
import io.verdict.client.VerdictProducer;
import io.verdict.protocol.transaction.KeyAge;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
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
                  "Take each line as a key, even if it looks like a header or several columns, or has"
                      + " whitespace, quotes, surrounding punctuation or invisible characters.")
          boolean isExact,
      @Mixin ClientOptions client,
      @Mixin OutputOptions output)
      throws IOException {
    if (!Files.isRegularFile(file)) {
      throw new IllegalArgumentException(
          file + " must be a regular file, because it is read twice");
    }
    KeyFile keys = new KeyFile(file, isExact);
    keys.readKeys(key -> {});
    try (var producer =
        VerdictProducer.open(
            client.readProperties(), new ByteArraySerializer(), new ByteArraySerializer())) {
      KeyImporter importer = new KeyImporter(producer);
      keys.readKeys(importer::addKey);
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
}
