package io.verdict.server.kafka;

import io.verdict.protocol.transaction.Limits;
import io.verdict.server.broker.Broker;
import io.verdict.server.runtime.LoopContext;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.apache.kafka.common.protocol.ApiKeys;
import org.jspecify.annotations.Nullable;

/** The Kafka protocol state that all of a node's event loops share. It is thread-safe. */
public final class KafkaNode {
  /** Holds partial frames, and requests until they are answered. */
  final MemoryBudget requestBudget;

  /** Holds records that were read for a fetch, and responses until they are sent. */
  final MemoryBudget responseBudget;

  private final AtomicReferenceArray<@Nullable KafkaLoop> loops;
  private final AtomicInteger startedLoopCount = new AtomicInteger();
  private volatile boolean isEndTxnRetryRequired = true;
  private volatile int maxTransactionTimeoutMillis = Limits.MAX_TRANSACTION_TIMEOUT_MILLIS;

  /** Takes the limit on buffered requests, and separately on buffered responses. */
  public KafkaNode(int loopCount, long bufferBytes) {
    loops = new AtomicReferenceArray<>(loopCount);
    requestBudget = new MemoryBudget(bufferBytes, null);
    responseBudget = new MemoryBudget(bufferBytes, null);
  }

  /**
   * Creates the handlers of one event loop; called on that loop. A node without the broker role
   * answers every API too, because clients send more than Metadata to a bootstrap server.
   */
  public KafkaLoop startLoop(LoopContext context, @Nullable Broker broker) {
    KafkaLoop loop = new KafkaLoop(this, context, broker);
    loop.registerHandler(ApiKeys.API_VERSIONS, 0, 4, new ApiVersionsHandler(loop));
    ClientAuthentication.registerHandlers(loop);
    AclHandler.registerHandlers(loop);
    ScramUserHandler.registerHandlers(loop);
    loop.registerHandler(ApiKeys.METADATA, 0, 13, new MetadataHandler(loop));
    loop.registerHandler(ApiKeys.FETCH, 4, 18, new FetchHandler(loop));
    loop.registerHandler(ApiKeys.LIST_OFFSETS, 1, 6, new ListOffsetsHandler(loop));
    loop.registerHandler(
        ApiKeys.OFFSET_FOR_LEADER_EPOCH, 2, 4, new OffsetForLeaderEpochHandler(loop));
    loop.registerHandler(ApiKeys.PRODUCE, 3, 13, new ProduceHandler(loop));
    loop.registerHandler(ApiKeys.FIND_COORDINATOR, 0, 6, new FindCoordinatorHandler(loop));
    loop.registerHandler(ApiKeys.INIT_PRODUCER_ID, 0, 5, new InitProducerIdHandler(loop));
    loop.registerHandler(ApiKeys.END_TXN, 4, 5, new EndTxnHandler(loop));
    registerAdminHandlers(loop);
    loops.set(context.loopIndex(), loop);
    startedLoopCount.incrementAndGet();
    return loop;
  }

  /** Accepts a connection on the calling loop. Returns null until every loop has started. */
  public @Nullable KafkaConnection openConnection(int loopIndex, KafkaTransport transport) {
    return startedLoopCount.get() == loops.length()
        ? new KafkaConnection(getLoop(loopIndex), transport)
        : null;
  }

  /**
   * False saves a round trip and the client's {@code retry.backoff.ms} per transaction. It is safe
   * only if every producer flushes before it commits or aborts; see journal/kafka-protocol.md.
   */
  public void setEndTxnRetryRequired(boolean isRequired) {
    isEndTxnRetryRequired = isRequired;
  }

  boolean isEndTxnRetryRequired() {
    return isEndTxnRetryRequired;
  }

  public void setMaxTransactionTimeoutMillis(int timeoutMillis) {
    maxTransactionTimeoutMillis = timeoutMillis;
  }

  int getMaxTransactionTimeoutMillis() {
    return maxTransactionTimeoutMillis;
  }

  private static void registerAdminHandlers(KafkaLoop loop) {
    loop.registerHandler(ApiKeys.CREATE_TOPICS, 2, 7, new CreateTopicsHandler(loop));
    loop.registerHandler(ApiKeys.DELETE_TOPICS, 1, 5, new DeleteTopicsHandler());
    loop.registerHandler(ApiKeys.CREATE_PARTITIONS, 0, 3, new CreatePartitionsHandler());
    loop.registerHandler(ApiKeys.DESCRIBE_CONFIGS, 1, 4, new DescribeConfigsHandler(loop));
    loop.registerHandler(
        ApiKeys.INCREMENTAL_ALTER_CONFIGS, 0, 1, new IncrementalAlterConfigsHandler());
    loop.registerHandler(ApiKeys.DESCRIBE_CLUSTER, 0, 2, new DescribeClusterHandler(loop));
    loop.registerHandler(
        ApiKeys.ALTER_PARTITION_REASSIGNMENTS, 0, 0, new AlterPartitionReassignmentsHandler());
    loop.registerHandler(
        ApiKeys.LIST_PARTITION_REASSIGNMENTS, 0, 0, new ListPartitionReassignmentsHandler(loop));
    loop.registerHandler(
        ApiKeys.DESCRIBE_TRANSACTIONS, 0, 0, new DescribeTransactionsHandler(loop));
    loop.registerHandler(ApiKeys.LIST_TRANSACTIONS, 0, 0, new ListTransactionsHandler(loop));
    loop.registerHandler(ApiKeys.DELETE_RECORDS, 0, 2, new DeleteRecordsHandler(loop));
    loop.registerHandler(ApiKeys.DESCRIBE_PRODUCERS, 0, 0, new DescribeProducersHandler(loop));
  }

  KafkaLoop getLoop(int loopIndex) {
    return Objects.requireNonNull(loops.get(loopIndex));
  }
}
