package io.verdict.server.kafka.group.offsets;

import io.verdict.protocol.ErrorCode;
import io.verdict.protocol.cluster.RequestTable;
import io.verdict.protocol.cluster.RetryScheduler;
import io.verdict.protocol.log.GroupIds;
import io.verdict.protocol.message.CoordinatorMessage.TransactionVerification;
import io.verdict.protocol.message.CoordinatorMessage.VerifyTransaction;
import io.verdict.protocol.transaction.Limits;
import io.verdict.protocol.transaction.TransactionId;
import io.verdict.server.partition.write.WriteHandler;
import io.verdict.server.runtime.LoopContext;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Consumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.OffsetFetchResponseData.OffsetFetchResponseGroup;
import org.apache.kafka.common.message.OffsetFetchResponseData.OffsetFetchResponsePartitions;
import org.apache.kafka.common.message.OffsetFetchResponseData.OffsetFetchResponseTopics;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.OffsetFetchResponse;
import org.apache.kafka.coordinator.common.runtime.CoordinatorRecord;
import org.apache.kafka.coordinator.group.generated.OffsetCommitKey;
import org.apache.kafka.coordinator.group.generated.OffsetCommitValue;

/**
 * The transactions with offsets in one partition and no known outcome. It keeps a delayed or
 * repeated request from moving an offset back, without sequence numbers:
 *
 * <ul>
 *   <li>While a transaction is pending here, an offset that it has already written is not written
 *       again. It can have committed only if all its offsets were written.
 *   <li>Otherwise its shard must confirm that it is undecided, which shows that it has not already
 *       ended here. Its other requests wait for the same answer, so none overtakes this one.
 * </ul>
 */
public final class PendingTransactions {

  private static final int MAX_WAITER_COUNT = 10_000;

  private final LoopContext context;
  private final WriteHandler writeHandler;
  private final Map<TransactionId, PendingTransaction> transactions = new HashMap<>();
  private final RetryScheduler retries;
  private final RequestTable<TransactionId, Verification> verifications;
  private long nextAlias;
  private int waiterCount;
  private boolean isClosed;

  /**
   * What one transaction has written.
   *
   * @param alias stands for the transaction in Kafka's state machine, which keys on one number
   */
  private record PendingTransaction(
      long alias,
      Set<WrittenOffset> writtenOffsets,
      Map<ApiMessage, WrittenOffset> latestOffsets) {}

  /** An offset record without its timestamp, which differs between copies of a request. */
  private record WrittenOffset(ApiMessage key, OffsetCommitValue value) {
    static WrittenOffset fromRecord(CoordinatorRecord record) {
      return new WrittenOffset(
          record.key(),
          ((OffsetCommitValue) record.value().message()).duplicate().setCommitTimestamp(0));
    }
  }

  private record Verification(
      VerifyTransaction request, long deadlineNanos, List<Consumer<Errors>> waiters) {}

  public PendingTransactions(LoopContext context, WriteHandler writeHandler) {
    this.context = context;
    this.writeHandler = writeHandler;
    retries =
        new RetryScheduler(
            context.loop(), context.cluster()::getTiming, RetryScheduler.Backoff.DEFAULT);
    verifications =
        new RequestTable<>(retries, (request, cause) -> sendVerification(request.state));
  }

  /**
   * Reports NONE if {@code principal} may write offsets for the transaction during the callback.
   */
  public void admitWrite(TransactionId id, String principal, Consumer<Errors> callback) {
    if (waiterCount >= MAX_WAITER_COUNT) {
      callback.accept(Errors.COORDINATOR_NOT_AVAILABLE);
      return;
    }
    waiterCount++;
    Consumer<Errors> waiter =
        error -> {
          waiterCount--;
          callback.accept(error);
        };
    writeHandler.checkTransaction(
        id,
        principal,
        error -> {
          if (isClosed) {
            waiter.accept(Errors.NOT_COORDINATOR);
          } else if (error != ErrorCode.NONE || isPending(id)) {
            waiter.accept(convertError(error));
          } else {
            awaitVerification(id, waiter);
          }
        });
  }

  public void handleVerification(TransactionVerification response) {
    RequestTable.Request<Verification> pending = verifications.getRequest(response.transactionId());
    if (pending == null || pending.state.request().requestId() != response.requestId()) {
      return;
    }
    Errors error = convertError(response.error());
    if (error == Errors.COORDINATOR_NOT_AVAILABLE) {
      retries.resendAfterBackoff(pending);
    } else {
      finishVerification(response.transactionId(), error);
    }
  }

  public void onRouteChange(int groupId) {
    retries.onRouteChange(groupId);
  }

  /**
   * Returns the records that the transaction has not yet written.
   *
   * @throws ApiException if it has written one and replaced it since, or has written too many
   */
  public List<CoordinatorRecord> removeDuplicates(
      TransactionId id, List<CoordinatorRecord> records) {
    PendingTransaction transaction = transactions.get(id);
    if (transaction == null) {
      return records;
    }
    List<CoordinatorRecord> newRecords = new ArrayList<>();
    for (CoordinatorRecord record : records) {
      WrittenOffset offset = WrittenOffset.fromRecord(record);
      if (!transaction.writtenOffsets().contains(offset)) {
        newRecords.add(record);
      } else if (!offset.equals(transaction.latestOffsets().get(record.key()))) {
        throw Errors.TRANSACTION_ABORTABLE.exception();
      }
    }
    if (transaction.writtenOffsets().size() + newRecords.size()
        > Limits.MAX_OFFSETS_PER_TRANSACTION) {
      throw Errors.TRANSACTION_ABORTABLE.exception();
    }
    return newRecords;
  }

  /** Notes an appended record, and returns its transaction's alias. */
  public long addRecord(TransactionId id, CoordinatorRecord record) {
    PendingTransaction transaction =
        transactions.computeIfAbsent(
            id, unused -> new PendingTransaction(nextAlias++, new HashSet<>(), new HashMap<>()));
    WrittenOffset offset = WrittenOffset.fromRecord(record);
    transaction.writtenOffsets().add(offset);
    transaction.latestOffsets().put(record.key(), offset);
    return transaction.alias();
  }

  public Set<ApiMessage> getOffsetKeys(TransactionId id) {
    PendingTransaction transaction = transactions.get(id);
    return transaction == null ? Set.of() : transaction.latestOffsets().keySet();
  }

  public boolean isPending(TransactionId id) {
    return transactions.containsKey(id);
  }

  /** Returns the pending transactions with an offset of {@code consumerGroupId}. */
  public List<TransactionId> listTransactions(String consumerGroupId) {
    return transactions.entrySet().stream()
        .filter(
            entry ->
                entry.getValue().latestOffsets().keySet().stream()
                    .anyMatch(key -> ((OffsetCommitKey) key).group().equals(consumerGroupId)))
        .map(Map.Entry::getKey)
        .toList();
  }

  /** Adds each partition with a pending offset that {@code group} lacks, as unstable. */
  public void addPendingPartitions(OffsetFetchResponseGroup group) {
    Map<String, OffsetFetchResponseTopics> topicsByName = new LinkedHashMap<>();
    Set<TopicPartition> listedPartitions = new HashSet<>();
    for (OffsetFetchResponseTopics topic : group.topics()) {
      topicsByName.put(topic.name(), topic);
      for (OffsetFetchResponsePartitions partition : topic.partitions()) {
        listedPartitions.add(new TopicPartition(topic.name(), partition.partitionIndex()));
      }
    }
    for (PendingTransaction transaction : transactions.values()) {
      for (ApiMessage message : transaction.latestOffsets().keySet()) {
        OffsetCommitKey key = (OffsetCommitKey) message;
        if (key.group().equals(group.groupId())
            && listedPartitions.add(new TopicPartition(key.topic(), key.partition()))) {
          topicsByName
              .computeIfAbsent(key.topic(), name -> new OffsetFetchResponseTopics().setName(name))
              .partitions()
              .add(
                  new OffsetFetchResponsePartitions()
                      .setPartitionIndex(key.partition())
                      .setCommittedOffset(OffsetFetchResponse.INVALID_OFFSET)
                      .setErrorCode(Errors.UNSTABLE_OFFSET_COMMIT.code()));
        }
      }
    }
    group.setTopics(new ArrayList<>(topicsByName.values()));
  }

  /** Returns the transaction's alias if it was pending. */
  public OptionalLong removeTransaction(TransactionId id) {
    PendingTransaction transaction = transactions.remove(id);
    return transaction == null ? OptionalLong.empty() : OptionalLong.of(transaction.alias());
  }

  public void close() {
    isClosed = true;
    List.copyOf(verifications.getRequests())
        .forEach(
            pending ->
                finishVerification(
                    pending.state.request().transactionId(), Errors.NOT_COORDINATOR));
  }

  private void awaitVerification(TransactionId id, Consumer<Errors> waiter) {
    RequestTable.Request<Verification> pending = verifications.getRequest(id);
    if (pending != null) {
      pending.state.waiters().add(waiter);
      return;
    }
    var request = new VerifyTransaction(context.loop().getRandom().nextLong(), id);
    long deadlineNanos =
        context.loop().getMonotonicNanos() + context.cluster().getTiming().getQuorumLeaseNanos();
    verifications.addRequest(
        id,
        GroupIds.getShardGroupId(id.shard()),
        request,
        new Verification(request, deadlineNanos, new ArrayList<>(List.of(waiter))));
  }

  private boolean sendVerification(Verification verification) {
    TransactionId id = verification.request().transactionId();
    int shardGroupId = GroupIds.getShardGroupId(id.shard());
    if (!context.cluster().hasQuorum(shardGroupId)) {
      finishVerification(id, Errors.TRANSACTION_ABORTABLE);
    } else if (context.loop().getMonotonicNanos() >= verification.deadlineNanos()) {
      finishVerification(id, Errors.COORDINATOR_NOT_AVAILABLE);
    } else {
      return context.cluster().sendToLeader(shardGroupId, verification.request());
    }
    return false;
  }

  private void finishVerification(TransactionId id, Errors error) {
    Objects.requireNonNull(verifications.removeRequest(id))
        .state
        .waiters()
        .forEach(waiter -> waiter.accept(error));
  }

  /** The abort that follows TRANSACTION_ABORTABLE tells a producer whether it was fenced. */
  private static Errors convertError(ErrorCode error) {
    return switch (error) {
      case NONE -> Errors.NONE;
      case WRITE_REJECTED, PRODUCER_FENCED -> Errors.TRANSACTION_ABORTABLE;
      case UNKNOWN_PRODUCER, INVALID_REQUEST -> Errors.INVALID_PRODUCER_ID_MAPPING;
      case NOT_AUTHORIZED -> Errors.TRANSACTIONAL_ID_AUTHORIZATION_FAILED;
      default -> Errors.COORDINATOR_NOT_AVAILABLE;
    };
  }
}
