package io.verdict.server.kafka.connection;

import io.verdict.protocol.InvariantViolation;
import io.verdict.protocol.log.GroupIds;
import io.verdict.protocol.message.GatewayMessage.ReportTraffic;
import io.verdict.protocol.metadata.ClusterMetadata;
import io.verdict.protocol.net.EventLoop;
import io.verdict.protocol.net.NodeIdentity;
import io.verdict.server.kafka.transaction.CurrentTransactionReader;
import io.verdict.server.kafka.transaction.ShardClient;
import io.verdict.server.kafka.transaction.TransactionCoordinators;
import io.verdict.server.partition.Broker;
import io.verdict.server.partition.Partition;
import io.verdict.server.runtime.HandlerFailures;
import io.verdict.server.runtime.LoopContext;
import io.verdict.server.runtime.MemoryUse;
import java.util.ArrayList;
import java.util.Collection;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.ToIntFunction;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.jspecify.annotations.Nullable;

/** The Kafka handlers of one event loop, and its channel to the node's other loops. */
public final class KafkaLoop {
  public final NodeResources node;
  public final ShardClient shards;
  public final CurrentTransactionReader currentTransactions;
  final PauseDetector pauses;
  final ProduceWindow produceWindow;
  public final TransactionCoordinators coordinators;

  private final LoopContext context;
  private final TaskQueue taskQueue;
  private final @Nullable Broker broker;
  private final Map<ApiKeys, Api> apis = new EnumMap<>(ApiKeys.class);

  /** The tasks of this iteration, by target loop. */
  private final List<List<Consumer<KafkaLoop>>> outboxes = new ArrayList<>();

  private ToIntFunction<String> groupCoordinatorLocator = groupId -> NodeIdentity.NO_NODE;

  /** The connection whose request the running code serves. Posted tasks inherit it. */
  private @Nullable KafkaConnection activeConnection;

  record Api(ApiKeys key, short minVersion, short maxVersion, ApiHandler<ApiMessage> handler) {}

  private record BoundTask(Consumer<KafkaLoop> task, KafkaLoop loop) implements Runnable {
    @Override
    public void run() {
      task.accept(loop);
    }
  }

  public KafkaLoop(NodeResources node, LoopContext context, @Nullable Broker broker) {
    this.node = node;
    this.context = context;
    this.taskQueue = new TaskQueue(context.loop());
    this.broker = broker;
    for (int loopIndex = 0; loopIndex < context.loopCount(); loopIndex++) {
      outboxes.add(new ArrayList<>());
    }
    this.shards = new ShardClient(context);
    this.currentTransactions = new CurrentTransactionReader(context.loop(), shards);
    this.coordinators = new TransactionCoordinators(context.cluster().getMetadata());
    // The grants fall to their minimum once half of the memory for writes is in use.
    long maxWindowBytes =
        context.getBudget(MemoryUse.WRITES).getLimitBytes() / 4 / context.loopCount();
    this.produceWindow =
        new ProduceWindow(
            context.loop(),
            context.memory().getCreditPoolBytes(),
            maxWindowBytes,
            node::hasBulkBacklog);
    this.pauses = new PauseDetector(context);
    registerHandler(ApiKeys.API_VERSIONS, 0, 5, new ApiVersionsHandler(this));
    ClientAuthentication.registerHandlers(this);
    context
        .dispatcher()
        .register(
            ReportTraffic.class,
            (producer, report) -> node.commitQuotas.handleReport(context, producer, report));
  }

  /** Serves and advertises the versions from {@code minVersion} to {@code maxVersion}. */
  @SuppressWarnings("unchecked") // The connection decodes the request class of apiKey.
  public void registerHandler(
      ApiKeys apiKey, int minVersion, int maxVersion, ApiHandler<?> handler) {
    Api api =
        new Api(apiKey, (short) minVersion, (short) maxVersion, (ApiHandler<ApiMessage>) handler);
    InvariantViolation.check(
        apiKey.isVersionSupported(api.minVersion()) && apiKey.isVersionSupported(api.maxVersion()),
        "The codec lacks versions of %s",
        apiKey);
    InvariantViolation.check(apis.put(apiKey, api) == null, "Two handlers for %s", apiKey);
  }

  /** Sets the function from a consumer group's id to its coordinator's node id, or -1. */
  public void setGroupCoordinatorLocator(ToIntFunction<String> locator) {
    groupCoordinatorLocator = locator;
  }

  public int findGroupCoordinator(String consumerGroupId) {
    return groupCoordinatorLocator.applyAsInt(consumerGroupId);
  }

  public LoopContext getContext() {
    return context;
  }

  public EventLoop getEventLoop() {
    return context.loop();
  }

  public ClusterMetadata getMetadata() {
    return context.cluster().getMetadata();
  }

  /** Returns null on a node without the broker role. */
  public @Nullable Broker getBroker() {
    return broker;
  }

  /** Returns this loop's replica of a partition, or null if it has none. */
  public @Nullable Partition getPartition(int groupId) {
    return broker == null ? null : broker.getPartition(groupId);
  }

  /**
   * Runs {@code operation} on the loop that owns {@code groupId}, and passes the result that it
   * reports to {@code callback} on this loop. Operations for one group start in call order.
   */
  public <R> void callGroupLoop(
      int groupId, BiConsumer<KafkaLoop, Consumer<R>> operation, Consumer<R> callback) {
    int callerIndex = context.loopIndex();
    postTask(
        getLoopIndex(groupId),
        owner ->
            operation.accept(
                owner, result -> owner.postTask(callerIndex, caller -> callback.accept(result))));
  }

  public int getLoopIndex(int groupId) {
    return GroupIds.getLoopIndex(groupId, context.loopCount());
  }

  /**
   * Runs {@code task} on a loop, never during the call. The tasks of one iteration reach their loop
   * in order and in one hand-off; those for this loop run in this iteration.
   */
  public void postTask(int loopIndex, Consumer<KafkaLoop> task) {
    List<Consumer<KafkaLoop>> outbox = outboxes.get(loopIndex);
    if (outbox.isEmpty()) {
      context.loop().runBeforeFlush(() -> flushOutbox(loopIndex));
    }
    KafkaConnection connection = activeConnection;
    outbox.add(connection == null ? task : target -> target.runClientTask(connection, task));
  }

  /** Returns the previous value, which the caller must restore. */
  @Nullable KafkaConnection swapActiveConnection(@Nullable KafkaConnection connection) {
    KafkaConnection previous = activeConnection;
    activeConnection = connection;
    return previous;
  }

  void runClientTask(KafkaConnection connection, Consumer<KafkaLoop> task) {
    KafkaConnection previous = swapActiveConnection(connection);
    try {
      task.accept(this);
    } catch (RuntimeException failure) {
      HandlerFailures.reportFailure(failure);
      connection.loop.getEventLoop().execute(connection::abandonRequests);
    } finally {
      swapActiveConnection(previous);
    }
  }

  @Nullable Api findApi(ApiKeys apiKey, short version) {
    Api api = apis.get(apiKey);
    return api != null && version >= api.minVersion() && version <= api.maxVersion() ? api : null;
  }

  Collection<Api> getApis() {
    return apis.values();
  }

  private void flushOutbox(int loopIndex) {
    List<Consumer<KafkaLoop>> tasks = outboxes.set(loopIndex, new ArrayList<>());
    KafkaLoop target = node.getLoop(loopIndex);
    if (target == this) {
      runTasks(tasks);
    } else {
      target.getEventLoop().execute(() -> target.runTasks(tasks));
    }
  }

  private void runTasks(List<Consumer<KafkaLoop>> tasks) {
    for (Consumer<KafkaLoop> task : tasks) {
      taskQueue.addTask(new BoundTask(task, this));
    }
    taskQueue.runTasks();
  }
}
