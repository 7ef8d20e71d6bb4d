package io.verdict.server.kafka.group;

import io.verdict.protocol.InvariantViolation;
import io.verdict.protocol.cluster.ClusterView;
import io.verdict.protocol.log.GroupIds;
import io.verdict.protocol.message.BrokerMessage.WriteOffsets;
import io.verdict.protocol.message.CoordinatorMessage.TransactionVerification;
import io.verdict.protocol.metadata.ClusterMetadata;
import io.verdict.protocol.metadata.OffsetsTopic;
import io.verdict.server.kafka.connection.KafkaLoop;
import io.verdict.server.kafka.group.offsets.OffsetsTopicCreator;
import io.verdict.server.kafka.group.offsets.TransactionalOffsetHandler;
import io.verdict.server.kafka.transaction.CurrentTransactionReader;
import io.verdict.server.kafka.transaction.ShardClient;
import io.verdict.server.partition.Broker;
import io.verdict.server.partition.Partition;
import io.verdict.server.partition.write.KeyedLog;
import io.verdict.server.partition.write.WriteHandler;
import io.verdict.server.runtime.LoopContext;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One event loop's part of the group service: it routes requests to the loop that owns a consumer
 * group's partition, and keeps a coordinator for each such partition that it leads.
 */
public final class GroupLoop {
  private static final Logger LOG = LoggerFactory.getLogger(GroupLoop.class);
  private static final long LOAD_RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final long FAILED_LOAD_BACKOFF_NANOS = TimeUnit.SECONDS.toNanos(5);

  private final GroupNode node;
  private final KafkaLoop kafka;
  private final Map<Integer, PartitionCoordinator> coordinators = new TreeMap<>();
  private final GroupLister lister;
  private long earliestLoadNanos = Long.MIN_VALUE;
  private boolean isLoadScheduled;

  GroupLoop(GroupNode node, KafkaLoop kafka) {
    this.node = node;
    this.kafka = kafka;
    LoopContext context = kafka.getContext();
    OffsetsTopicCreator creator = new OffsetsTopicCreator(context.cluster());
    kafka.setGroupCoordinatorLocator(creator::findCoordinator);
    lister = new GroupLister(context, new GroupDirectory(this, context));
    GroupApis.registerHandlers(kafka, this);
    context
        .dispatcher()
        .register(
            WriteOffsets.class,
            (connection, request) -> {
              creator.createTopicIfAbsent();
              new TransactionalOffsetHandler(this).writeOffsets(connection, request);
            });
    context
        .dispatcher()
        .register(
            TransactionVerification.class,
            (connection, response) ->
                listCoordinators()
                    .forEach(
                        coordinator -> coordinator.getTransactions().handleVerification(response)));
    Broker broker = kafka.getBroker();
    if (broker != null) {
      broker.addListener(this::handlePartitionChange);
      context
          .cluster()
          .addListener(
              new ClusterView.Listener() {
                @Override
                public void onRouteChange(int groupId) {
                  if (!GroupIds.isPartition(groupId)) {
                    listCoordinators()
                        .forEach(
                            coordinator -> coordinator.getTransactions().onRouteChange(groupId));
                  }
                }

                @Override
                public void onMetadataChange(int[] changedGroupIds) {
                  if (changedGroupIds.length > 0) {
                    listCoordinators().forEach(coordinator -> coordinator.refreshTopics());
                    if (broker.getPartitions().stream().anyMatch(Partition::isInternal)) {
                      // A follower loads the classes now, so that a failover does not wait for
                      // them.
                      node.pollFactory();
                    }
                  }
                }
              });
    }
  }

  public LoopContext getContext() {
    return kafka.getContext();
  }

  GroupLister getLister() {
    return lister;
  }

  public ShardClient getShards() {
    return kafka.shards;
  }

  public CurrentTransactionReader getCurrentTransactions() {
    return kafka.currentTransactions;
  }

  ClusterMetadata getMetadata() {
    return kafka.getMetadata();
  }

  /**
   * Runs {@code operation} on the coordinator's loop, and completes {@code reply} on this one.
   *
   * @param refusal the result of validation; unless it is NONE, it is the response
   */
  public <T> void callCoordinator(
      Errors refusal,
      String consumerGroupId,
      Reply<T> reply,
      BiConsumer<PartitionCoordinator, Reply<T>> operation) {
    int groupId = OffsetsTopic.findPartition(getMetadata(), consumerGroupId);
    if (refusal != Errors.NONE) {
      reply.sendError(refusal);
    } else if (groupId == OffsetsTopic.NO_PARTITION) {
      reply.sendError(Errors.NOT_COORDINATOR);
    } else {
      callOwner(
          groupId,
          reply,
          (owner, ownerReply) -> owner.runOperation(groupId, ownerReply, operation));
    }
  }

  /**
   * As {@link #callCoordinator}, but confirms the leadership first. A partition without records
   * yields {@code emptyResult}.
   */
  <T> void queryPartition(
      int groupId,
      T emptyResult,
      Reply<T> reply,
      BiConsumer<PartitionCoordinator, Reply<T>> operation) {
    callOwner(
        groupId,
        reply,
        (owner, ownerReply) -> {
          Partition partition = owner.kafka.getPartition(groupId);
          if (partition == null || !partition.isLeader()) {
            ownerReply.sendError(Errors.NOT_COORDINATOR);
            return;
          }
          partition
              .getReplica()
              .confirmLeadership(
                  isLeader -> {
                    if (!isLeader) {
                      ownerReply.sendError(Errors.NOT_COORDINATOR);
                    } else if (partition.getLogEndOffset() == 0) {
                      ownerReply.sendResult(emptyResult);
                    } else {
                      owner.runOperation(groupId, ownerReply, operation);
                    }
                  });
        });
  }

  private <T> void callOwner(
      int groupId, Reply<T> reply, BiConsumer<GroupLoop, Reply<T>> operation) {
    if (node.getLoop(GroupIds.getLoopIndex(groupId, getContext().loopCount())) == null) {
      reply.sendError(Errors.COORDINATOR_LOAD_IN_PROGRESS);
      return;
    }
    kafka.<T>callGroupLoop(
        groupId,
        (owner, sink) ->
            operation.accept(
                Objects.requireNonNull(node.getLoop(owner.getContext().loopIndex())),
                new Reply<>(sink, reply.errorFactory())),
        reply.sink());
  }

  private <T> void runOperation(
      int groupId, Reply<T> reply, BiConsumer<PartitionCoordinator, Reply<T>> operation) {
    Partition partition = kafka.getPartition(groupId);
    if (partition == null || !partition.isLeader() || !partition.getReplica().hasQuorum()) {
      reply.sendError(Errors.NOT_COORDINATOR);
      return;
    }
    PartitionCoordinator coordinator = findOrLoadCoordinator(partition);
    if (coordinator == null) {
      reply.sendError(Errors.COORDINATOR_LOAD_IN_PROGRESS);
    } else {
      operation.accept(coordinator, reply);
    }
  }

  /** Session timeouts and offset expiry must run even if no request arrives after a failover. */
  private void handlePartitionChange(Partition partition) {
    if (!partition.isInternal()) {
      return;
    }
    boolean isLoaded = findCoordinator(partition.getGroupId()) != null;
    if (!isLoaded
        && partition.isLeader()
        && partition.getLogEndOffset() > 0
        && findOrLoadCoordinator(partition) == null
        && !isLoadScheduled) {
      isLoadScheduled = true;
      kafka.getEventLoop().schedule(LOAD_RETRY_NANOS, this::retryLoads);
    }
  }

  private void retryLoads() {
    isLoadScheduled = false;
    Objects.requireNonNull(kafka.getBroker()).getPartitions().forEach(this::handlePartitionChange);
  }

  private List<PartitionCoordinator> listCoordinators() {
    return List.copyOf(coordinators.values());
  }

  private @Nullable PartitionCoordinator findCoordinator(int groupId) {
    PartitionCoordinator coordinator = coordinators.get(groupId);
    if (coordinator != null && !coordinator.isActive()) {
      coordinators.remove(groupId);
      coordinator.close();
      return null;
    }
    return coordinator;
  }

  private @Nullable PartitionCoordinator findOrLoadCoordinator(Partition partition) {
    PartitionCoordinator coordinator = findCoordinator(partition.getGroupId());
    if (coordinator != null) {
      return coordinator;
    }
    StateMachineFactory factory = node.pollFactory();
    KeyedLog log = Objects.requireNonNull(partition.getKeyedLog());
    long nowNanos = kafka.getEventLoop().getMonotonicNanos();
    // A closed coordinator of this leader epoch may have left writes that are still uncommitted.
    if (factory == null
        || !partition.getReplica().hasQuorum()
        || log.getNextOffset() != partition.getLogEndOffset()
        || nowNanos < earliestLoadNanos) {
      return null;
    }
    WriteHandler writeHandler = Objects.requireNonNull(kafka.getBroker()).getWriteHandler();
    coordinator =
        new PartitionCoordinator(
            getContext(), writeHandler, partition, log, factory, node.getWorker());
    try {
      coordinator.loadState();
    } catch (InvariantViolation e) {
      throw e;
    } catch (RuntimeException e) {
      // Halting would stop every replica of this partition in turn, with all their other
      // partitions.
      LOG.error("Cannot load the consumer groups of groupId={}", partition.getGroupId(), e);
      coordinator.close();
      earliestLoadNanos = nowNanos + FAILED_LOAD_BACKOFF_NANOS;
      return null;
    }
    coordinators.put(partition.getGroupId(), coordinator);
    return coordinator;
  }
}
