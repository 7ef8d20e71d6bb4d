package io.verdict.bench.driver;

import io.verdict.bench.driver.Driver.Reply;
import io.verdict.bench.workload.Workload;
import io.verdict.client.RefusedException;
import io.verdict.client.Transaction;
import io.verdict.client.VerdictAdmin;
import io.verdict.client.VerdictProducer;
import io.verdict.protocol.net.EventLoop;
import io.verdict.protocol.transaction.Handle;
import io.verdict.protocol.transaction.TransactionHandle;
import io.verdict.testkit.history.Event.Call;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.jspecify.annotations.Nullable;

/** Drives Verdict's own client, through its asynchronous calls. */
public final class NativeDriver implements Driver {
  private final Workload workload;
  private final Map<String, Object> clientConfig;
  private final EventLoop loop;
  private final Map<String, EventLoop> impairedLoops;
  private final VerdictAdmin admin;

  /** {@code impairedLoops} replace {@code loop} for their transactional ids. */
  public NativeDriver(
      Workload workload,
      String bootstrapServers,
      EventLoop loop,
      Map<String, EventLoop> impairedLoops) {
    this.impairedLoops = impairedLoops;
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
            config,
            new ByteArraySerializer(),
            new ByteArraySerializer(),
            impairedLoops.getOrDefault(transactionalId, loop))
        .thenApply(NativeProducer::new);
  }

  @Override
  public CompletableFuture<Reply> queryHandle(Call call, Handle handle) {
    return switch (call) {
      case STATUS ->
          admin.getStatusAsync((TransactionHandle) handle).thenApply(Replies::convertStatus);
      case RESOLVE -> admin.resolveOutcomeAsync(handle).thenApply(Replies::convertOutcome);
      case RESOLVE_KEY ->
          admin.resolveOutcomeAsync(handle).thenApply(Replies::convertKeyResolution);
      default -> throw new IllegalArgumentException("Call " + call + " takes no handle");
    };
  }

  @Override
  public CompletableFuture<Reply> lookupKey(String key) {
    return admin.lookupKeyAsync(key).thenApply(Replies::convertKeyStatus);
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
      return client.commitRecordsAsync(key, records).thenApply(Replies::convertKeyOutcome);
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
      return client.commitTransactionAsync(transaction).thenApply(Replies::convertOutcome);
    }

    @Override
    public CompletableFuture<Reply> abortTransaction() {
      return client.abortTransactionAsync(transaction).thenApply(Replies::convertOutcome);
    }
  }
}
