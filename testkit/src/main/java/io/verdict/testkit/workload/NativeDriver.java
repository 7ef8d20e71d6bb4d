package io.verdict.testkit.workload;

import io.verdict.client.Aborted;
import io.verdict.client.Committed;
import io.verdict.client.FinalOutcome;
import io.verdict.client.KeyStatus;
import io.verdict.client.Outcome;
import io.verdict.client.RecordPosition;
import io.verdict.client.RefusedException;
import io.verdict.client.TransactionStatus;
import io.verdict.client.Unknown;
import io.verdict.client.VerdictAdmin;
import io.verdict.client.VerdictProducer;
import io.verdict.protocol.net.EventLoop;
import io.verdict.protocol.transaction.AbortReason;
import io.verdict.protocol.transaction.Handle;
import io.verdict.protocol.transaction.TransactionHandle;
import io.verdict.protocol.transaction.TransactionId;
import io.verdict.testkit.history.Event.Answer;
import io.verdict.testkit.history.Event.Call;
import io.verdict.testkit.history.Event.Result;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.jspecify.annotations.Nullable;

/** Drives Verdict's own client, through its asynchronous calls. */
final class NativeDriver implements Driver {
  private final Workload workload;
  private final Map<String, Object> clientConfig;
  private final EventLoop loop;
  private final VerdictAdmin admin;

  NativeDriver(Workload workload, String bootstrapServers, EventLoop loop) {
    this.workload = workload;
    this.loop = loop;
    clientConfig = workload.createClientConfig(bootstrapServers);
    admin = VerdictAdmin.open(clientConfig, loop);
  }

  @Override
  public boolean isKafkaProducer() {
    return false;
  }

  @Override
  public CompletableFuture<Producer> openProducer(String transactionalId) {
    Map<String, Object> config = new HashMap<>(clientConfig);
    config.put("transactional.id", transactionalId);
    config.put(
        "transaction.timeout.ms", (int) workload.checkouts().transactionTimeout().toMillis());
    config.putAll(workload.producers().properties());
    return VerdictProducer.openAsync(
            config, new ByteArraySerializer(), new ByteArraySerializer(), loop)
        .thenApply(NativeProducer::new);
  }

  @Override
  public CompletableFuture<Reply> queryHandle(Call call, Handle handle) {
    return switch (call) {
      case STATUS ->
          admin.getStatusAsync((TransactionHandle) handle).thenApply(NativeDriver::convertStatus);
      case RESOLVE -> admin.resolveOutcomeAsync(handle).thenApply(NativeDriver::convertOutcome);
      case RESOLVE_KEY ->
          admin.resolveOutcomeAsync(handle).thenApply(NativeDriver::convertKeyResolution);
      default -> throw new IllegalArgumentException("Call " + call + " takes no handle");
    };
  }

  @Override
  public CompletableFuture<Reply> lookupKey(String key) {
    return admin.lookupKeyAsync(key).thenApply(NativeDriver::convertKeyStatus);
  }

  private record NativeProducer(VerdictProducer<byte[], byte[]> client) implements Producer {
    @Override
    public @Nullable Transaction beginTransaction(@Nullable String key) {
      try {
        return new NativeTransaction(
            client, key == null ? client.beginTransaction() : client.beginTransaction(key));
      } catch (RefusedException e) {
        return null;
      }
    }

    @Override
    public CompletableFuture<Reply> commitRecords(
        String key, List<ProducerRecord<byte[], byte[]>> records) {
      return client.commitRecordsAsync(key, records).thenApply(NativeDriver::convertKeyOutcome);
    }

    @Override
    public void close() {
      var unused = client.closeAsync();
    }
  }

  private record NativeTransaction(
      VerdictProducer<byte[], byte[]> client, io.verdict.client.Transaction transaction)
      implements Transaction {
    @Override
    public void sendRecord(ProducerRecord<byte[], byte[]> record) {
      client.sendRecord(transaction, record);
    }

    @Override
    public CompletableFuture<?> flushRecords() {
      return client.flushTransactionAsync(transaction);
    }

    @Override
    public CompletableFuture<Reply> commitTransaction() {
      return client.commitTransactionAsync(transaction).thenApply(NativeDriver::convertOutcome);
    }

    @Override
    public CompletableFuture<Reply> abortTransaction() {
      return client.abortTransactionAsync(transaction).thenApply(NativeDriver::convertOutcome);
    }
  }

  /** Converts an answer about one transaction. */
  private static Reply convertOutcome(Outcome outcome) {
    if (outcome instanceof Committed committed) {
      return new Reply(
          committed.duplicate() ? Result.DUPLICATE_KEY : Result.COMMITTED,
          committed.handle(),
          "",
          committed.attemptCount() != 1,
          digestHandle(committed.handle()),
          digestPositions(committed.positions()));
    }
    if (outcome instanceof Aborted aborted) {
      return convertAbort(aborted.handle(), aborted.reason(), aborted.keyWinner());
    }
    return new Reply(Result.UNKNOWN, outcome.handle(), ((Unknown) outcome).reason().name());
  }

  /** Converts an answer of {@code commitRecords}. */
  private static Reply convertKeyOutcome(Outcome outcome) {
    if (outcome instanceof Unknown unknown && unknown.attemptCount() == 0) {
      return new Reply(Result.REFUSED, null, unknown.reason().name());
    }
    // Whatever its reason, the application takes this answer to mean that the key is closed.
    return outcome instanceof Aborted
        ? new Reply(Result.KEY_CLOSED, outcome.handle(), "")
        : convertOutcome(outcome);
  }

  private static Reply convertKeyResolution(FinalOutcome outcome) {
    return outcome instanceof Committed committed
        ? createReply(Result.KEY_COMMITTED, committed.handle(), committed.handle())
        : createReply(Result.KEY_CLOSED, outcome.handle(), null);
  }

  private static Reply convertStatus(TransactionStatus status) {
    return switch (status.state()) {
      case OPEN -> createReply(Result.OPEN, status.handle(), null);
      case COMMITTED -> createReply(Result.COMMITTED, status.handle(), status.handle());
      case ABORTED -> convertAbort(status.handle(), status.abortReason(), status.keyWinner());
    };
  }

  private static Reply convertKeyStatus(KeyStatus status) {
    Result result =
        switch (status.state()) {
          case NOT_FOUND -> Result.OPEN;
          case COMMITTED -> Result.KEY_COMMITTED;
          case CLOSED -> Result.KEY_CLOSED;
        };
    return createReply(result, null, status.winner());
  }

  private static Reply convertAbort(
      Handle handle, @Nullable AbortReason reason, @Nullable TransactionHandle keyWinner) {
    if (reason == AbortReason.DUPLICATE_KEY) {
      return createReply(Result.DUPLICATE_KEY, handle, keyWinner);
    }
    return reason == AbortReason.KEY_CLOSED
        ? createReply(Result.KEY_CLOSED, handle, null)
        : new Reply(Result.ABORTED, handle, reason == null ? "" : reason.name());
  }

  private static Reply createReply(
      Result result, @Nullable Handle handle, @Nullable TransactionHandle winner) {
    return new Reply(result, handle, "", true, digestHandle(winner), Answer.NO_DIGEST);
  }

  private static int digestHandle(@Nullable TransactionHandle handle) {
    if (handle == null) {
      return Answer.NO_DIGEST;
    }
    // A record's hashCode collides for neighboring ids, and need not agree between processes.
    TransactionId id = handle.transactionId();
    return Answer.hashPosition(id.epoch(), id.shard(), (id.producerId() << 32) ^ id.sequence());
  }

  private static int digestPositions(List<RecordPosition> positions) {
    int digest = Answer.NO_DIGEST;
    for (int index = 0; index < positions.size(); index++) {
      RecordPosition position = positions.get(index);
      digest += Answer.hashPosition(index, position.partition(), position.offset());
    }
    return digest;
  }
}
