package io.verdict.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.verdict.client.CommitDetails.Header;
import io.verdict.client.CommitDetails.OffsetRange;
import io.verdict.client.CommitDetails.RecordContent;
import io.verdict.client.internal.admin.CommitCalls;
import io.verdict.client.internal.admin.CommitCalls.Participant;
import io.verdict.protocol.message.AuditMessage.FoundBatch;
import io.verdict.protocol.message.AuditMessage.FoundHeader;
import io.verdict.protocol.message.AuditMessage.FoundRecord;
import io.verdict.protocol.metadata.OffsetsTopic;
import io.verdict.protocol.security.Operation;
import io.verdict.protocol.transaction.TransactionHandle;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Collects the {@link CommitDetails} of one commit, one request at a time. A detail that is not
 * retained, permitted or available becomes a note.
 */
public final class CommitDescriber {
  /** Each partition can take a segment's read, so later ones are only counted. */
  private static final long SCAN_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(8);

  /** The names, numbers and punctuation of a position, a record or a header in JSON. */
  private static final int FIELD_BYTES = 150;

  private static final int ESCAPE_SEQUENCE_BYTES = 6;

  private final VerdictAdmin admin;
  private final TransactionHandle handle;
  private final boolean includesRecords;
  private final BiFunction<Operation, String, CompletableFuture<Boolean>> isAllowedOnTopic;
  private final long startNanos = System.nanoTime();
  private final List<OffsetRange> positions = new ArrayList<>();
  private final List<RecordContent> records = new ArrayList<>();
  private final List<String> notes = new ArrayList<>();
  private @Nullable Instant commitTime;
  private @Nullable String owner;
  private @Nullable String transactionalId;
  private int hiddenCount;
  private int skippedCount;
  private long maxBytes = Long.MAX_VALUE;
  private LongConsumer reserveBytes = byteCount -> {};
  private long positionBytes;
  private long recordBytes;

  /**
   * @param isAllowedOnTopic restricts the details further than the permissions of {@code admin} do
   */
  public CommitDescriber(
      VerdictAdmin admin,
      TransactionHandle handle,
      boolean includesRecords,
      BiFunction<Operation, String, CompletableFuture<Boolean>> isAllowedOnTopic) {
    this.admin = admin;
    this.handle = handle;
    this.includesRecords = includesRecords;
    this.isAllowedOnTopic = isAllowedOnTopic;
  }

  /**
   * Limits the positions, and separately the records, to about {@code maxBytes} of JSON.
   *
   * @param reserveBytes gets each such size before it is retained, and may throw to end the call
   */
  public CommitDescriber limitSize(long maxBytes, LongConsumer reserveBytes) {
    this.maxBytes = maxBytes;
    this.reserveBytes = reserveBytes;
    return this;
  }

  /**
   * Needs DESCRIBE on the cluster.
   *
   * @param logIndex the commit's, or 0 if it is unknown
   * @param keyCommitTime the time that is stored with its key, which outlives the log entry
   */
  public CompletableFuture<CommitDetails> describeCommit(
      long logIndex, @Nullable Instant keyCommitTime) {
    commitTime = keyCommitTime;
    return admin
        .getOwnerAsync(handle)
        .thenAccept(principal -> owner = principal)
        .thenCompose(unused -> new ToolRequests(admin).findProducerNames(handle))
        .thenAccept(names -> transactionalId = names.transactionalId())
        .thenCompose(
            unused ->
                admin.<CommitCalls.Entry>startCall(
                    (calls, call) ->
                        new CommitCalls(calls.session).readEntry(call, handle, logIndex)))
        .thenCompose(this::scanParticipants)
        .thenApply(unused -> createDetails());
  }

  private CompletableFuture<Void> scanParticipants(CommitCalls.@Nullable Entry entry) {
    CompletableFuture<Void> scans = completedFuture(null);
    if (entry == null) {
      notes.add(
          (commitTime == null
                  ? "The commit's time and partitions are"
                  : "The commit's partitions are")
              + " no longer retained, or it predates cluster version 4.");
      return scans;
    }
    commitTime = entry.commitTime();
    hiddenCount = entry.hiddenPartitionCount();
    for (Participant participant : entry.participants()) {
      scans = scans.thenCompose(unused -> scanParticipant(participant, entry.commitTime()));
    }
    return scans;
  }

  private CompletableFuture<Void> scanParticipant(Participant participant, Instant time) {
    if (participant.topic().equals(OffsetsTopic.NAME)) {
      notes.add("The transaction also committed consumer offsets.");
      return completedFuture(null);
    }
    if (System.nanoTime() - startNanos > SCAN_TIMEOUT_NANOS || positionBytes > maxBytes) {
      skippedCount++;
      return completedFuture(null);
    }
    return isAllowedOnTopic
        .apply(Operation.DESCRIBE, participant.topic())
        .thenCompose(
            isVisible -> {
              hiddenCount += isVisible ? 0 : 1;
              return isVisible ? findBatches(participant, time) : completedFuture(null);
            });
  }

  private CompletableFuture<Void> findBatches(Participant participant, Instant time) {
    return (needsRecords()
            ? isAllowedOnTopic.apply(Operation.READ, participant.topic())
            : completedFuture(false))
        .thenCompose(
            isReadable ->
                admin.<CommitCalls.Batches>startCall(
                    (calls, call) ->
                        new CommitCalls(calls.session)
                            .findBatches(call, handle, participant, time, isReadable)))
        .handle(
            (found, failure) -> {
              if (failure == null) {
                addBatches(participant, found);
              } else if (failure.getCause() instanceof VerdictException cause) {
                notes.add(describeFailure(participant, cause));
              } else {
                throw new CompletionException(failure.getCause());
              }
              return null;
            });
  }

  private boolean needsRecords() {
    return includesRecords && recordBytes <= maxBytes;
  }

  private static String describeFailure(Participant participant, VerdictException failure) {
    return switch (failure.getErrorCode()) {
      case EXPIRED ->
          "The records of %s are no longer retained, or were compacted.".formatted(participant);
      case LIMIT_EXCEEDED ->
          "%s was searched only in part, without a result. It may still have the records."
              .formatted(participant);
      default -> "%s cannot be searched now: %s".formatted(participant, failure.getMessage());
    };
  }

  private void addBatches(Participant participant, CommitCalls.Batches found) {
    int omittedCount =
        found.batches().stream()
            .mapToInt(batch -> batch.recordCount() - batch.records().size())
            .sum();
    if (needsRecords() && !found.isReadable()) {
      notes.add("You may not read the records of %s.".formatted(participant));
    } else if (needsRecords() && omittedCount > 0) {
      notes.add(
          "%d records of %s are omitted: they are deleted, compacted, or beyond the first 1 MiB."
              .formatted(omittedCount, participant));
    }
    if (found.hasMoreBatches()) {
      notes.add(
          "Only the first %d batches of %s are shown."
              .formatted(found.batches().size(), participant));
    }
    found.batches().forEach(batch -> addBatch(participant, batch));
  }

  private void addBatch(Participant participant, FoundBatch batch) {
    int fixedBytes = FIELD_BYTES + participant.topic().length();
    positionBytes += fixedBytes;
    if (positionBytes > maxBytes) {
      return;
    }
    reserveBytes.accept(fixedBytes);
    positions.add(
        new OffsetRange(
            participant.topic(), participant.partition(), batch.baseOffset(), batch.recordCount()));
    long offset = batch.baseOffset();
    for (FoundRecord record : batch.records()) {
      long sizeBytes = fixedBytes + estimateJsonBytes(record);
      recordBytes += sizeBytes;
      if (recordBytes > maxBytes) {
        return;
      }
      reserveBytes.accept(sizeBytes);
      records.add(convertRecord(participant, offset++, record));
    }
  }

  private static long estimateJsonBytes(FoundRecord record) {
    long byteCount = estimateJsonBytes(record.key()) + estimateJsonBytes(record.value());
    for (FoundHeader header : record.headers()) {
      byteCount +=
          FIELD_BYTES
              + estimateJsonBytes(header.key().getBytes(UTF_8))
              + estimateJsonBytes(header.value());
    }
    return byteCount;
  }

  private static long estimateJsonBytes(byte @Nullable [] content) {
    long byteCount = 0;
    for (int index = 0; content != null && index < content.length; index++) {
      byte value = content[index];
      byteCount += value == '"' || value == '\\' ? 2 : isControl(value) ? ESCAPE_SEQUENCE_BYTES : 1;
    }
    return byteCount;
  }

  private static boolean isControl(byte value) {
    return value >= 0 && value < ' ';
  }

  private CommitDetails createDetails() {
    if (hiddenCount > 0) {
      notes.add(
          "%d partitions are deleted, have lost every replica, or are of topics that you may not describe."
              .formatted(hiddenCount));
    }
    if (skippedCount > 0) {
      notes.add(
          "%d partitions were not searched within the limits on time and size."
              .formatted(skippedCount));
    }
    if (Math.max(positionBytes, recordBytes) > maxBytes) {
      notes.add(
          "The %s beyond the first %d bytes are omitted; `verdict txn show` prints them."
              .formatted(positionBytes > maxBytes ? "positions" : "records", maxBytes));
    }
    return new CommitDetails(
        commitTime == null ? null : commitTime.toString(),
        owner,
        transactionalId,
        positions,
        includesRecords ? records : null,
        notes.stream().distinct().toList());
  }

  private static RecordContent convertRecord(
      Participant participant, long offset, FoundRecord record) {
    String key = decodeText(record.key());
    String value = decodeText(record.value());
    return new RecordContent(
        participant.topic(),
        participant.partition(),
        offset,
        record.timestamp(),
        key,
        key == null ? record.key() : null,
        value,
        value == null ? record.value() : null,
        record.headers().stream()
            .map(
                header -> {
                  String text = decodeText(header.value());
                  return new Header(header.key(), text, text == null ? header.value() : null);
                })
            .toList());
  }

  /** Returns null unless {@code bytes} are UTF-8. */
  public static @Nullable String decodeText(byte @Nullable [] bytes) {
    try {
      return bytes == null ? null : UTF_8.newDecoder().decode(ByteBuffer.wrap(bytes)).toString();
    } catch (CharacterCodingException notText) {
      return null;
    }
  }
}
