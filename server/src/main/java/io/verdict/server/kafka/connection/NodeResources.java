package io.verdict.server.kafka.connection;

import io.verdict.protocol.transaction.Limits;
import io.verdict.server.partition.Broker;
import io.verdict.server.runtime.MemoryBudget;
import io.verdict.server.runtime.MemoryUse;
import io.verdict.server.runtime.NodeMemory;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/** The limits, buffers and loops that all of a node's connections share. It is thread-safe. */
public final class NodeResources {
  public final NodeMemory memory;

  /** Holds partial frames, and requests until they are answered. */
  public final MemoryBudget requestBudget;

  /** Holds records that were read for a fetch, and responses until they are sent. */
  public final MemoryBudget responseBudget;

  /** Holds what connections remember between their requests. */
  public final MemoryBudget sessionBudget;

  final QuotaBuckets quotaBuckets = new QuotaBuckets();
  public final CommitQuotas commitQuotas = new CommitQuotas(quotaBuckets);

  private final AtomicReferenceArray<@Nullable KafkaLoop> loops;
  private final AtomicInteger startedLoopCount = new AtomicInteger();
  private volatile boolean isEndTxnRetryRequired = true;
  private volatile int maxTransactionTimeoutMillis = Limits.MAX_TRANSACTION_TIMEOUT_MILLIS;

  public NodeResources(int loopCount, NodeMemory memory) {
    this.memory = memory;
    loops = new AtomicReferenceArray<>(loopCount);
    requestBudget = memory.getBudget(MemoryUse.KAFKA_REQUESTS);
    responseBudget = memory.getBudget(MemoryUse.KAFKA_RESPONSES);
    sessionBudget = memory.getBudget(MemoryUse.KAFKA_SESSIONS);
  }

  public void addLoop(KafkaLoop loop) {
    loops.set(loop.getContext().loopIndex(), loop);
    startedLoopCount.incrementAndGet();
  }

  public KafkaLoop getLoop(int loopIndex) {
    return Objects.requireNonNull(loops.get(loopIndex));
  }

  boolean hasBulkBacklog() {
    for (int index = 0; index < loops.length(); index++) {
      KafkaLoop loop = loops.get(index);
      Broker broker = loop == null ? null : loop.getBroker();
      if (broker != null && broker.getWriteHandler().hasBulkBacklog()) {
        return true;
      }
    }
    return false;
  }

  public boolean hasAllLoops() {
    return startedLoopCount.get() == loops.length();
  }

  /**
   * False saves a round trip and the client's {@code retry.backoff.ms} per transaction. It is safe
   * only if every producer flushes before it commits or aborts; see
   * journal/decisions/kafka-protocol.md.
   */
  public void setEndTxnRetryRequired(boolean isRequired) {
    isEndTxnRetryRequired = isRequired;
  }

  public boolean isEndTxnRetryRequired() {
    return isEndTxnRetryRequired;
  }

  public void setMaxTransactionTimeoutMillis(int timeoutMillis) {
    maxTransactionTimeoutMillis = timeoutMillis;
  }

  public int getMaxTransactionTimeoutMillis() {
    return maxTransactionTimeoutMillis;
  }
}
