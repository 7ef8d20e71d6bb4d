package io.verdict.cli;

import static java.util.stream.Collectors.joining;

import io.verdict.cli.OutcomeReport.Answer;
import io.verdict.client.OpenTransaction;
import io.verdict.client.OpenTransactionListing;
import io.verdict.client.RecordPosition;
import java.util.List;
import java.util.function.Predicate;

/** The output of {@code verdict txn list}. */
record OpenTransactionReport(
    List<Row> transactions, int unansweredPartitionCount, boolean truncated) {

  /**
   * One transaction.
   *
   * @param partitions those that it holds back
   * @param deferredPartitions those in which it has given up its offsets
   */
  record Row(
      Answer outcome,
      String handle,
      long ageMs,
      List<RecordPosition> partitions,
      List<RecordPosition> deferredPartitions,
      int hiddenPartitionCount) {}

  static OpenTransactionReport describeListing(OpenTransactionListing listing) {
    return new OpenTransactionReport(
        listing.transactions().stream().map(OpenTransactionReport::createRow).toList(),
        listing.unansweredPartitionCount(),
        listing.isTruncated());
  }

  String formatText() {
    if (transactions.isEmpty()) {
      return unansweredPartitionCount == 0
          ? "No open transactions."
          : "The partitions that answered have no open transactions.";
    }
    return transactions.stream().map(OpenTransactionReport::formatRow).collect(joining("\n"))
        + (truncated ? "\nThe list is incomplete: a broker has reported only its oldest." : "");
  }

  private static Row createRow(OpenTransaction open) {
    Predicate<RecordPosition> isDeferred =
        position -> position.offset() == RecordPosition.UNKNOWN_OFFSET;
    return new Row(
        Answer.OPEN,
        open.handle().toString(),
        open.age().toMillis(),
        open.firstRecords().stream().filter(isDeferred.negate()).toList(),
        open.firstRecords().stream().filter(isDeferred).toList(),
        open.hiddenPartitionCount());
  }

  private static String formatRow(Row row) {
    StringBuilder text = new StringBuilder(row.handle() + " open for " + row.ageMs() + " ms");
    text.append(row.partitions().isEmpty() ? "" : ", holding back");
    for (RecordPosition position : row.partitions()) {
      text.append("\n  ").append(OutcomeReport.formatPosition(position));
    }
    for (RecordPosition position : row.deferredPartitions()) {
      text.append(
          "\n  (deferred in %s partition %d, where it holds back no reader)"
              .formatted(position.topic(), position.partition()));
    }
    if (row.hiddenPartitionCount() > 0) {
      text.append(
          "\n  (also in %d partitions of topics that you may not describe)"
              .formatted(row.hiddenPartitionCount()));
    }
    return text.toString();
  }
}
