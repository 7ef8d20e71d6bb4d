package io.verdict.cli;

import static java.util.Objects.requireNonNullElse;
import static java.util.stream.Collectors.joining;

import io.verdict.client.CommitDetails;
import io.verdict.client.KeyCoverage;
import io.verdict.client.KeyStatus;
import io.verdict.client.Outcome;
import io.verdict.client.RecordPosition;
import io.verdict.client.TransactionStatus;
import io.verdict.protocol.PastedText;
import java.util.Base64;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** What a {@code txn} command prints about one transaction or key, and its exit code. */
final class OutcomeReport {
  /** The values of the {@code outcome} field. */
  enum Answer {
    COMMITTED(ExitCode.SUCCESS),
    ABORTED(ExitCode.ABORTED),
    CLOSED(ExitCode.ABORTED),
    UNKNOWN(ExitCode.UNKNOWN),
    OPEN(ExitCode.UNKNOWN),
    NOT_FOUND(ExitCode.UNKNOWN),
    REFUSED(ExitCode.REFUSED);

    private final int exitCode;

    Answer(int exitCode) {
      this.exitCode = exitCode;
    }
  }

  private static final String RETENTION_NOTE =
      "\nnote: retention_ms is not the setting key.retention.ms, but the period that this answer covers. The key may have committed earlier, within lost_intervals.";

  private final Answer answer;
  private final Map<String, Object> fields = new LinkedHashMap<>();
  private List<RecordPosition> positions = List.of();
  private @Nullable CommitDetails details;

  OutcomeReport(Answer answer) {
    this.answer = answer;
    addField("outcome", answer);
  }

  static OutcomeReport describeOutcome(Outcome outcome) {
    return outcome.match(
        committed -> {
          OutcomeReport report =
              new OutcomeReport(Answer.COMMITTED).addField("handle", committed.handle());
          report.positions = committed.positions();
          return report;
        },
        aborted ->
            new OutcomeReport(Answer.ABORTED)
                .addField("handle", aborted.handle())
                .addField("reason", aborted.reason())
                .addField("key_winner", aborted.keyWinner())
                .addField("detail", aborted.detail())
                .addCoverage(aborted.keyCoverage()),
        unknown ->
            new OutcomeReport(Answer.UNKNOWN)
                .addField("handle", unknown.handle())
                .addField("reason", unknown.reason())
                .addField("detail", unknown.detail()));
  }

  static OutcomeReport describeStatus(TransactionStatus status) {
    return new OutcomeReport(Answer.valueOf(status.state().name()))
        .addField("handle", status.handle())
        .addField("reason", status.abortReason())
        .addField("key_winner", status.keyWinner())
        .addField("shard", status.shard())
        .addField("log_index", status.logIndex() > 0 ? status.logIndex() : null);
  }

  static OutcomeReport describeKey(KeyStatus status) {
    return new OutcomeReport(Answer.valueOf(status.state().name()))
        .addField("key", status.key())
        .addField("handle", status.winner())
        .addField("shard", status.shard())
        .addField("log_index", status.logIndex() > 0 ? status.logIndex() : null)
        .addField(
            "retention_ms", status.coverage().isComplete() ? null : status.retention().toMillis())
        .addCoverage(status.coverage());
  }

  void addDetails(CommitDetails commitDetails) {
    details = commitDetails;
    addField("commit_time", details.commitTime());
    addField("owner", details.owner());
    addField("transactional_id", details.transactionalId());
  }

  private OutcomeReport addCoverage(KeyCoverage coverage) {
    addField("horizon", coverage.horizon());
    if (!coverage.lostIntervals().isEmpty()) {
      fields.put(
          "lost_intervals", coverage.lostIntervals().stream().map(Object::toString).toList());
    }
    return this;
  }

  /** Adds a field, unless {@code value} is null. */
  OutcomeReport addField(String name, @Nullable Object value) {
    if (value != null) {
      fields.put(
          name, value instanceof Number || value instanceof Boolean ? value : value.toString());
    }
    return this;
  }

  /** Prints the report and returns the exit code. */
  int printReport(OutputOptions output) {
    Map<String, Object> json = new LinkedHashMap<>(fields);
    if (!positions.isEmpty()) {
      json.put("records", positions);
    }
    if (details != null) {
      json.put("positions", details.positions());
      json.put("notes", details.notes());
      if (details.records() != null) {
        json.put("records", details.records());
      }
    }
    output.printReport(json, this::formatText);
    return answer.exitCode;
  }

  private String formatText() {
    return fields.entrySet().stream()
            .map(field -> field.getKey() + ": " + field.getValue())
            .collect(joining("\n"))
        + positions.stream()
            .map(position -> "\nrecord: " + formatPosition(position))
            .collect(joining())
        + (details == null ? "" : formatDetails(details))
        + (fields.containsKey("retention_ms") && fields.containsKey("lost_intervals")
            ? RETENTION_NOTE
            : "");
  }

  /** A record's text is escaped, since it could control the terminal. */
  private static String formatDetails(CommitDetails details) {
    StringBuilder text = new StringBuilder();
    for (CommitDetails.OffsetRange range : details.positions()) {
      text.append("\nposition: ")
          .append(
              formatPosition(new RecordPosition(range.topic(), range.partition(), range.offset())))
          .append(
              range.recordCount() == 1 ? "" : " to " + (range.offset() + range.recordCount() - 1));
    }
    for (var record :
        requireNonNullElse(details.records(), List.<CommitDetails.RecordContent>of())) {
      text.append(
          "\nrecord: %s key %s value %s"
              .formatted(
                  formatPosition(
                      new RecordPosition(record.topic(), record.partition(), record.offset())),
                  formatContent(record.key(), record.keyBase64()),
                  formatContent(record.value(), record.valueBase64())));
    }
    details.notes().forEach(note -> text.append("\nnote: ").append(note));
    return text.toString();
  }

  private static String formatContent(@Nullable String text, byte @Nullable [] bytes) {
    if (text != null) {
      return PastedText.formatVisibly(text);
    }
    return bytes == null ? "null" : "base64:" + Base64.getEncoder().encodeToString(bytes);
  }

  static String formatPosition(RecordPosition position) {
    return "%s partition %d offset %d"
        .formatted(position.topic(), position.partition(), position.offset());
  }
}
