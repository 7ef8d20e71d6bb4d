package io.verdict.cli;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.verdict.cli.OutcomeReport.Answer;
import io.verdict.client.CommitDescriber;
import io.verdict.client.CommitDetails;
import io.verdict.client.Committed;
import io.verdict.client.KeyStatus;
import io.verdict.client.OpenTransactionListing;
import io.verdict.client.Outcome;
import io.verdict.client.RefusedException;
import io.verdict.client.ToolRequests;
import io.verdict.client.Transaction;
import io.verdict.client.TransactionStatus;
import io.verdict.client.VerdictAdmin;
import io.verdict.client.VerdictException;
import io.verdict.client.VerdictProducer;
import io.verdict.protocol.ErrorCode;
import io.verdict.protocol.PastedText;
import io.verdict.protocol.transaction.Handle;
import io.verdict.protocol.transaction.KeyHandle;
import io.verdict.protocol.transaction.Limits;
import io.verdict.protocol.transaction.TransactionHandle;
import java.io.IOException;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletionException;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringSerializer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code verdict txn}. */
@Command(
    name = "txn",
    description = "Commit transactions and look up their outcomes.",
    exitCodeListHeading = "Exit codes:%n",
    exitCodeList = {
      "0:committed",
      "1:an error, which says nothing about the outcome",
      "2:invalid arguments",
      "3:aborted, or the key is closed",
      "4:unknown, open or not found: it may still commit",
      "5:refused before it began"
    })
final class TransactionCommand {
  private static final char REPLACEMENT_CHARACTER = 0xFFFD;

  /** Outlasts an election, and leaves the JVM time to start within the bound on a refusal. */
  private static final String QUORUM_TIMEOUT_MILLIS = "1000";

  @Command(name = "commit", description = "Commit records in one transaction.")
  int commitRecords(
      @Option(
              names = "--record",
              paramLabel = "TOPIC:KEY:VALUE",
              required = true,
              description = "A record; repeatable. An empty KEY is no key; VALUE may contain ':'.")
          List<String> recordArguments,
      @Option(
              names = "--key",
              paramLabel = "KEY",
              description = "An idempotency key: commit at most once, and answer for the key.")
          @Nullable String key,
      @Mixin KeyOptions keyOptions,
      @Option(
              names = "--transactional-id",
              paramLabel = "ID",
              description = "Commit under this id, which fences its earlier producers.")
          @Nullable String transactionalId,
      @Mixin ClientOptions client,
      @Mixin OutputOptions output)
      throws IOException {
    List<ProducerRecord<String, String>> records =
        recordArguments.stream().map(TransactionCommand::parseRecord).toList();
    if (key != null) {
      checkKey("--key", key);
      keyOptions.checkDelimiters(key);
    }
    Instant keyCreationTime = keyOptions.parseCreationTime(key);
    Map<String, String> properties = client.readProperties();
    properties.putIfAbsent("quorum.timeout.ms", QUORUM_TIMEOUT_MILLIS);
    if (transactionalId != null) {
      checkKey("--transactional-id", transactionalId);
      properties.put("transactional.id", transactionalId);
    }

    VerdictProducer<String, String> producer;
    try {
      producer = VerdictProducer.open(properties, new StringSerializer(), new StringSerializer());
    } catch (VerdictException failure) {
      UUID clusterId = failure.getClusterId();
      KeyHandle handle = null;
      if (key != null && clusterId != null) {
        keyOptions.checkUnambiguous(key, clusterId);
        handle = KeyHandle.createWithoutLogTime(clusterId, key, keyCreationTime != null);
      }
      // Another instance may have committed the key, so a key is never merely refused.
      return new OutcomeReport(key == null ? Answer.REFUSED : Answer.UNKNOWN)
          .addField("handle", handle)
          .addField("key", key)
          .addField("reason", failure.getErrorCode())
          .addField("detail", failure.getMessage())
          .printReport(output);
    }
    try (producer) {
      if (key == null) {
        return commitWithoutKey(producer, records).printReport(output);
      }
      keyOptions.checkUnambiguous(key, producer.getClusterId());
      Outcome outcome = producer.commitRecords(key, keyCreationTime, records);
      return OutcomeReport.describeOutcome(outcome)
          .addField("key", key)
          .addField(
              "duplicate", outcome instanceof Committed committed ? committed.duplicate() : null)
          .printReport(output);
    }
  }

  @Command(
      name = "resolve",
      description =
          "Get the final outcome. This aborts an open transaction, and closes an uncommitted key"
              + " permanently.")
  int resolveOutcome(
      @Parameters(paramLabel = "HANDLE", arity = "0..1") @Nullable String handleText,
      @Option(names = "--key", paramLabel = "KEY", description = "A key, instead of HANDLE.")
          @Nullable String key,
      @Mixin KeyOptions keyOptions,
      @Mixin ClientOptions client,
      @Mixin OutputOptions output)
      throws IOException {
    Instant keyCreationTime = keyOptions.parseCreationTime(key);
    if (handleText != null && key == null) {
      Handle handle = Handle.parse(PastedText.stripDelimiters(handleText));
      try (VerdictAdmin admin = client.openAdmin()) {
        return OutcomeReport.describeOutcome(admin.resolveOutcome(handle))
            .addField("key", handle instanceof KeyHandle keyHandle ? keyHandle.key() : null)
            .printReport(output);
      }
    }
    if (key != null && handleText == null) {
      checkKey("--key", key);
      try (VerdictAdmin admin = client.openAdmin()) {
        keyOptions.checkUnambiguous(key, admin.describeCluster().clusterId());
        return OutcomeReport.describeKey(admin.resolveKey(key, keyCreationTime))
            .printReport(output);
      }
    }
    throw new IllegalArgumentException("Give either HANDLE or --key");
  }

  @Command(
      name = "status",
      description = "Show a handle's state, shard and log position, without deciding it.")
  int getStatus(
      @Parameters(paramLabel = "HANDLE") String handleText,
      @Mixin ClientOptions client,
      @Mixin OutputOptions output)
      throws IOException {
    Handle handle = Handle.parse(PastedText.stripDelimiters(handleText));
    try (VerdictAdmin admin = client.openAdmin()) {
      if (handle instanceof KeyHandle keyHandle) {
        return OutcomeReport.describeKey(admin.lookupKeyHandle(keyHandle)).printReport(output);
      }
      return OutcomeReport.describeStatus(admin.getStatus((TransactionHandle) handle))
          .printReport(output);
    }
  }

  @Command(name = "lookup", description = "Show an idempotency key's state, without deciding it.")
  int lookupKey(
      @Option(names = "--key", paramLabel = "KEY", required = true, description = "The key.")
          String key,
      @Mixin KeyOptions keyOptions,
      @Mixin ClientOptions client,
      @Mixin OutputOptions output)
      throws IOException {
    checkKey("--key", key);
    try (VerdictAdmin admin = client.openAdmin()) {
      keyOptions.checkUnambiguous(key, admin.describeCluster().clusterId());
      return OutcomeReport.describeKey(admin.lookupKey(key, keyOptions.parseCreationTime(key)))
          .printReport(output);
    }
  }

  @Command(
      name = "show",
      description =
          "Show a transaction's state and, for a commit, its time, owner and positions. It decides"
              + " nothing.")
  int showTransaction(
      @Parameters(paramLabel = "HANDLE", arity = "0..1") @Nullable String handleText,
      @Option(names = "--key", paramLabel = "KEY", description = "A key, instead of HANDLE.")
          @Nullable String key,
      @Option(names = "--records", description = "Also print the records that you may read.")
          boolean includesRecords,
      @Mixin KeyOptions keyOptions,
      @Mixin ClientOptions client,
      @Mixin OutputOptions output)
      throws IOException {
    if ((handleText == null) == (key == null)) {
      throw new IllegalArgumentException("Give either HANDLE or --key");
    }
    Instant keyCreationTime = keyOptions.parseCreationTime(key);
    Handle handle =
        handleText == null ? null : Handle.parse(PastedText.stripDelimiters(handleText));
    try (VerdictAdmin admin = client.openAdmin()) {
      if (handle instanceof TransactionHandle transaction) {
        TransactionStatus status = admin.getStatus(transaction);
        OutcomeReport report = OutcomeReport.describeStatus(status);
        if (status.state() == TransactionStatus.State.COMMITTED) {
          report.addDetails(
              describeCommit(admin, transaction, status.logIndex(), null, includesRecords));
        }
        return report.printReport(output);
      }
      KeyStatus status;
      if (handle instanceof KeyHandle keyHandle) {
        status = admin.lookupKeyHandle(keyHandle);
      } else {
        checkKey("--key", requireNonNull(key));
        keyOptions.checkUnambiguous(key, admin.describeCluster().clusterId());
        status = admin.lookupKey(key, keyCreationTime);
      }
      OutcomeReport report = OutcomeReport.describeKey(status);
      if (status.winner() != null) {
        report.addDetails(
            describeCommit(
                admin, status.winner(), status.logIndex(), status.commitTime(), includesRecords));
      }
      return report.printReport(output);
    }
  }

  @Command(
      name = "latest",
      description =
          "Show the latest transaction of a stock Kafka producer. Ask before restarting it: a new"
              + " instance starts without one.")
  int findLatestTransaction(
      @Option(
              names = "--transactional-id",
              paramLabel = "ID",
              required = true,
              description = "The producer's transactional.id.")
          String transactionalId,
      @Option(names = "--resolve", description = "Abort the transaction if it is open.")
          boolean resolve,
      @Mixin ClientOptions client,
      @Mixin OutputOptions output)
      throws IOException {
    checkKey("--transactional-id", transactionalId);
    try (VerdictAdmin admin = client.openAdmin()) {
      TransactionHandle handle;
      try {
        handle = admin.findLatestTransaction(transactionalId).orElse(null);
      } catch (VerdictException failure) {
        if (failure.getErrorCode() != ErrorCode.EXPIRED) {
          throw failure;
        }
        return new OutcomeReport(Answer.UNKNOWN)
            .addField("detail", failure.getMessage())
            .printReport(output);
      }
      if (handle == null) {
        return new OutcomeReport(Answer.NOT_FOUND).printReport(output);
      }
      OutcomeReport report =
          resolve
              ? OutcomeReport.describeOutcome(admin.resolveOutcome(handle))
              : OutcomeReport.describeStatus(admin.getStatus(handle));
      return report
          .addField("epoch", handle.transactionId().epoch())
          .addField("sequence", handle.transactionId().sequence())
          .printReport(output);
    }
  }

  @Command(name = "list", description = "List open transactions and the partitions they hold back.")
  void listOpenTransactions(@Mixin ClientOptions client, @Mixin OutputOptions output)
      throws IOException {
    try (VerdictAdmin admin = client.openAdmin()) {
      OpenTransactionListing listing = new ToolRequests(admin).listOpenTransactions();
      OpenTransactionReport report = OpenTransactionReport.describeListing(listing);
      output.printReport(report, report::formatText);
      listing.checkCoverage();
    }
  }

  private static CommitDetails describeCommit(
      VerdictAdmin admin,
      TransactionHandle handle,
      long logIndex,
      @Nullable Instant keyCommitTime,
      boolean includesRecords) {
    try {
      return new CommitDescriber(
              admin, handle, includesRecords, (operation, topic) -> completedFuture(true))
          .describeCommit(logIndex, keyCommitTime)
          .join();
    } catch (CompletionException failure) {
      throw failure.getCause() instanceof RuntimeException cause ? cause : failure;
    }
  }

  private static OutcomeReport commitWithoutKey(
      VerdictProducer<String, String> producer, List<ProducerRecord<String, String>> records) {
    try {
      Transaction transaction = producer.beginTransaction();
      records.forEach(record -> producer.sendRecord(transaction, record));
      return OutcomeReport.describeOutcome(producer.commitTransaction(transaction));
    } catch (RefusedException refusal) {
      return new OutcomeReport(Answer.REFUSED)
          .addField("reason", refusal.getReason())
          .addField("detail", refusal.getMessage());
    }
  }

  private static ProducerRecord<String, String> parseRecord(String argument) {
    checkDecoded("--record", argument);
    String[] parts = argument.split(":", 3);
    if (parts.length < 3 || parts[0].isEmpty()) {
      throw new IllegalArgumentException(
          "--record '" + argument + "' is not of the form TOPIC:KEY:VALUE");
    }
    return new ProducerRecord<>(parts[0], parts[1].isEmpty() ? null : parts[1], parts[2]);
  }

  private static void checkKey(String option, String key) {
    checkDecoded(option, key);
    Limits.checkKey(option, key);
  }

  /** The JVM replaces bytes that it cannot decode, which would make different keys equal. */
  private static void checkDecoded(String option, String argument) {
    if (argument.indexOf(REPLACEMENT_CHARACTER) >= 0) {
      throw new IllegalArgumentException(
          option + " is not valid text in this locale's encoding; use UTF-8 and LC_ALL=C.UTF-8");
    }
  }
}
