package io.verdict.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.verdict.client.CommitDetails.Header;
import io.verdict.client.CommitDetails.OffsetRange;
import io.verdict.client.CommitDetails.RecordContent;
import io.verdict.client.internal.admin.CommitCalls;
import io.verdict.client.internal.admin.CommitCalls.Participant;
import io.verdict.protocol.ErrorCode;
import io.verdict.protocol.message.AuditMessage.FoundBatch;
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
import org.jspecify.annotations.Nullable;

/**
 * Collects the {@link CommitDetails} of one commit, one request at a time. A detail that is not
 * retained, permitted or available becomes a note.
 */
public final class CommitDescriber {
  /** Each partition can take a segment's read, so later ones are only counted. */
  private static final long SCAN_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(8);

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
    if (System.nanoTime() - startNanos > SCAN_TIMEOUT_NANOS) {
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
    return (includesRecords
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
                notes.add(
                    cause.getErrorCode() == ErrorCode.EXPIRED
                        ? "The records of %s are no longer retained.".formatted(participant)
                        : "%s cannot be searched now: %s"
                            .formatted(participant, cause.getMessage()));
              } else {
                throw new CompletionException(failure.getCause());
              }
              return null;
            });
  }

  private void addBatches(Participant participant, CommitCalls.Batches found) {
    int omittedCount = 0;
    for (FoundBatch batch : found.batches()) {
      positions.add(
          new OffsetRange(
              participant.topic(),
              participant.partition(),
              batch.baseOffset(),
              batch.recordCount()));
      omittedCount += batch.recordCount() - batch.records().size();
      long offset = batch.baseOffset();
      for (FoundRecord record : batch.records()) {
        records.add(convertRecord(participant, offset++, record));
      }
    }
    if (includesRecords && !found.isReadable()) {
      notes.add("You may not read the records of %s.".formatted(participant));
    } else if (includesRecords && omittedCount > 0) {
      notes.add(
          "%d records of %s are omitted: they are deleted, compacted, or beyond the first 1 MiB."
              .formatted(omittedCount, participant));
    }
  }

  private CommitDetails createDetails() {
    if (hiddenCount > 0) {
      notes.add(
          "%d partitions are of topics that are deleted, or that you may not describe."
              .formatted(hiddenCount));
    }
    if (skippedCount > 0) {
      notes.add("%d partitions were not searched within the timeout.".formatted(skippedCount));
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
