package io.verdict.server.coordinator.epoch;

import io.verdict.protocol.ErrorCode;
import io.verdict.protocol.message.CoordinatorMessage.CheckProducer;
import io.verdict.protocol.message.CoordinatorMessage.CloseProducer;
import io.verdict.protocol.message.CoordinatorMessage.OpenProducer;
import io.verdict.protocol.message.CoordinatorMessage.OpenProducerResponse;
import io.verdict.protocol.message.CoordinatorMessage.ProducerStatus;
import io.verdict.protocol.message.Message;
import io.verdict.protocol.net.Connection;
import io.verdict.protocol.net.Peer;
import io.verdict.protocol.transaction.KafkaIdLayout;
import io.verdict.server.coordinator.format.ProducerEpoch;
import io.verdict.server.coordinator.format.StateRecord;
import io.verdict.server.coordinator.format.StoreSchema;
import io.verdict.server.coordinator.format.StoreSchema.EpochId;
import io.verdict.server.coordinator.state.LeaderLog;
import io.verdict.server.coordinator.state.ShardState;
import io.verdict.server.coordinator.store.ShardStore;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Issues, checks and closes epochs on the leader of their home shard. */
public final class ProducerManager {
  /** Bounds the open requests in progress, and the outbox that they fill. */
  private static final int MAX_PENDING_OPENS = 20_000;

  private final ShardState state;
  private final ShardStore store;
  private final LeaderLog log;
  private final EpochPropagator propagator;
  private final EpochEvictor evictor;
  private final EpochAllocator allocator;
  private final BiConsumer<Connection, Message> pacedSender;

  /** The first request of each queue is between its read and its commit; the others wait. */
  private final Map<OpenTarget, ArrayDeque<OpenRequest>> openQueues = new HashMap<>();

  private int pendingOpenCount;

  private record OpenRequest(Connection connection, OpenProducer message) {}

  /** What open requests contend for: a transactional id, or without one their request id. */
  private record OpenTarget(@Nullable String transactionalId, long requestId) {}

  /**
   * The epoch already issued to a request, the latest one of its transactional id, and whether the
   * new id has a closed one.
   *
   * @param isLatestOrdered whether a {@link StateRecord.OpenOrderedEpoch} opened {@code latest}
   * @param namesLatestInstance see {@link EpochSuccessors#namesLatestInstance}
   */
  private record StoredEpochs(
      @Nullable EpochId issued,
      @Nullable EpochId latest,
      boolean isIdTaken,
      boolean isLatestOrdered,
      boolean namesLatestInstance) {
    static StoredEpochs readEpochs(StoreSchema schema, OpenProducer message, long producerId)
        throws IOException {
      String transactionalId = message.transactionalId();
      EpochId ordered =
          transactionalId == null ? null : schema.getLatestOrderedEpoch(transactionalId);
      EpochId latest =
          transactionalId == null || ordered != null
              ? ordered
              : schema.getLatestEpoch(transactionalId);
      EpochId issued = schema.getIssuedEpoch(transactionalId, message.requestId());
      return new StoredEpochs(
          issued,
          latest,
          schema.hasClosedEpoch(producerId),
          ordered != null,
          issued == null
              && latest != null
              && EpochSuccessors.namesLatestInstance(schema, message, latest));
    }

    /**
     * Returns whether a Kafka epoch after {@code latest} is hidden by the order of their numbers.
     */
    boolean hidesWrappedEpochs() {
      return latest != null && !isLatestOrdered && latest.epoch() >= KafkaIdLayout.MAX_EPOCH;
    }
  }

  public ProducerManager(
      ShardState state,
      ShardStore store,
      LeaderLog log,
      EpochPropagator propagator,
      EpochEvictor evictor,
      EpochAllocator allocator,
      BiConsumer<Connection, Message> pacedSender) {
    this.state = state;
    this.store = store;
    this.log = log;
    this.propagator = propagator;
    this.evictor = evictor;

    this.allocator = allocator;
    this.pacedSender = pacedSender;
  }

  public void openProducer(Connection connection, OpenProducer message) {
    ErrorCode error = log.getAdmissionError();
    if (error == ErrorCode.NONE
        && Math.max(pendingOpenCount, state.getOutbox().getChangeCount()) >= MAX_PENDING_OPENS) {
      error = ErrorCode.OVERLOADED;
    }
    if (error != ErrorCode.NONE) {
      connection.send(createRefusal(message, error));
      return;
    }
    pendingOpenCount++;
    String transactionalId = message.transactionalId();
    OpenTarget target =
        new OpenTarget(transactionalId, transactionalId == null ? message.requestId() : 0);
    ArrayDeque<OpenRequest> queue =
        openQueues.computeIfAbsent(target, unused -> new ArrayDeque<>());
    queue.add(new OpenRequest(connection, message));
    if (queue.size() == 1) {
      processOpenQueue(target, queue);
    }
  }

  private void processOpenQueue(OpenTarget target, ArrayDeque<OpenRequest> queue) {
    OpenRequest request = queue.getFirst();
    long producerId = allocator.drawProducerId(request.message());
    store.runQuery(
        schema -> StoredEpochs.readEpochs(schema, request.message(), producerId),
        stored ->
            findReplacedProducers(
                target,
                stored,
                replacedIds -> {
                  if (log.isActive()) {
                    decideOpen(request, stored, replacedIds, producerId);
                    log.runAfterCommit(() -> advanceOpenQueue(target, queue));
                  }
                }));
  }

  private void advanceOpenQueue(OpenTarget target, ArrayDeque<OpenRequest> queue) {
    queue.removeFirst();
    if (queue.isEmpty()) {
      openQueues.remove(target);
    } else {
      processOpenQueue(target, queue);
    }
  }

  /**
   * Reports the producers of the transactional id that may have an open epoch. Release 0.2 closed
   * none of those that it issued after a wrap-around.
   */
  private void findReplacedProducers(
      OpenTarget target, StoredEpochs stored, Consumer<List<Long>> callback) {
    if (!stored.hidesWrappedEpochs()) {
      EpochId latest = stored.latest();
      callback.accept(latest == null ? List.of() : List.of(latest.producerId()));
      return;
    }
    List<Long> openIds =
        state.getOpenEpochs().stream()
            .map(ProducerEpoch::getProducerId)
            .filter(state::isHomeShard)
            .toList();
    store.runQuery(
        schema -> {
          List<Long> replacedIds = new ArrayList<>();
          for (long openId : openIds) {
            if (Objects.equals(target.transactionalId(), schema.getTransactionalId(openId))) {
              replacedIds.add(openId);
            }
          }
          return replacedIds;
        },
        callback);
  }

  private void decideOpen(
      OpenRequest request, StoredEpochs stored, List<Long> replacedIds, long producerId) {
    OpenProducer message = request.message();
    EpochId issued = stored.issued();
    EpochId latest = stored.latest();
    if (issued != null) {
      // A delayed duplicate must not get a second epoch, which would fence a later opener.
      // A refusal is permanent, so an epoch that was only closed as idle is returned, to be
      // reopened.
      if (latest == null || latest.equals(issued)) {
        completeAfterPropagation(request, issued);
      } else {
        completeOpen(request, createRefusal(message, ErrorCode.PRODUCER_FENCED));
      }
      return;
    }
    if (latest != null && message.previousProducerId() == OpenProducer.UNUSED_ID) {
      OpenProducerResponse refusal =
          new OpenProducerResponse(
              message.requestId(),
              ErrorCode.PRODUCER_FENCED,
              latest.producerId(),
              latest.epoch(),
              new long[0]);
      log.confirmLeadership(() -> completeOpen(request, refusal));
      return;
    }
    ErrorCode error = getOpenError(message, stored);
    if (error != ErrorCode.NONE) {
      log.confirmLeadership(() -> completeOpen(request, createRefusal(message, error)));
      return;
    }
    if (stored.isIdTaken() || allocator.isInUse(producerId)) {
      // The resent request draws another id.
      completeOpen(request, createRefusal(message, ErrorCode.OVERLOADED));
      return;
    }
    // Every shard applies the changes in order, so the new epoch's propagation implies the fencing.
    for (long replacedId : replacedIds) {
      ProducerEpoch previous = state.getOpenEpoch(replacedId);
      if (previous != null) {
        log.closeEpoch(previous);
      }
    }
    EpochId next = new EpochId(producerId, allocator.chooseEpoch(message, latest));
    Peer peer = request.connection().getPeer();
    String principal =
        peer.node() == null
            ? peer.principal()
            : Objects.requireNonNullElse(message.delegatingPrincipal(), peer.principal());
    StateRecord.OpenEpoch open =
        new StateRecord.OpenEpoch(
            message.requestId(),
            message.transactionalId(),
            next.producerId(),
            next.epoch(),
            principal);

    log.appendEpochChange(
        next.producerId(),
        message.transactionalId() != null
            ? new StateRecord.OpenOrderedEpoch(
                open, peer.node() != null && EpochAllocator.isKafkaProducer(message))
            : open);
    log.runAfterCommit(() -> completeAfterPropagation(request, next));
  }

  private ErrorCode getOpenError(OpenProducer message, StoredEpochs stored) {
    if (message.transactionalId() != null
        && message.previousProducerId() >= 0
        && !stored.namesLatestInstance()) {
      return ErrorCode.PRODUCER_FENCED;
    }

    EpochId latest = stored.latest();
    boolean addsProducer = latest == null || state.getOpenEpoch(latest.producerId()) == null;
    if (latest != null && latest.epoch() == Integer.MAX_VALUE) {
      return ErrorCode.LIMIT_EXCEEDED;
    }
    return addsProducer ? evictor.getCapacityError() : ErrorCode.NONE;
  }

  private void completeAfterPropagation(OpenRequest request, EpochId id) {
    propagator.runAfterPropagation(
        () ->
            completeOpen(
                request,
                new OpenProducerResponse(
                    request.message().requestId(),
                    ErrorCode.NONE,
                    id.producerId(),
                    id.epoch(),
                    state.getLogTimesMillis())));
  }

  private void completeOpen(OpenRequest request, OpenProducerResponse response) {
    pendingOpenCount--;
    request.connection().send(response);
  }

  public void checkProducer(Connection connection, CheckProducer message) {
    ErrorCode error = log.getQueryError();
    if (error != ErrorCode.NONE) {
      connection.send(createRefusal(message, error));
    } else {
      log.confirmLeadership(() -> reportProducer(connection, message));
    }
  }

  private void reportProducer(Connection connection, CheckProducer message) {
    long producerId = message.producerId();
    ProducerEpoch epoch = state.getOpenEpoch(producerId, message.epoch());
    if (epoch != null) {
      sendIfPropagated(connection, message, ErrorCode.NONE, epoch.getPrincipal());
    } else {
      store.runQuery(
          schema ->
              Optional.ofNullable(schema.getClosedEpoch(producerId, message.epoch()))
                  .map(ProducerEpoch::getPrincipal),
          owner -> {
            if (log.isActive()) {
              sendIfPropagated(
                  connection,
                  message,
                  owner.isPresent() ? ErrorCode.PRODUCER_FENCED : ErrorCode.UNKNOWN_PRODUCER,
                  owner.orElse(""));
            }
          });
    }
  }

  /** While a change is in the outbox, the other shards may disagree with this one. */
  private void sendIfPropagated(
      Connection connection, CheckProducer message, ErrorCode status, String principal) {
    pacedSender.accept(
        connection,
        state.getOutbox().hasChange(message.producerId())
            ? createRefusal(message, ErrorCode.NO_QUORUM)
            : new ProducerStatus(
                message.requestId(), message.producerId(), message.epoch(), status, principal));
  }

  public void closeProducer(Connection connection, CloseProducer message) {
    long producerId = message.producerId();
    ProducerEpoch epoch = state.getOpenEpoch(producerId, message.epoch());
    Peer peer = connection.getPeer();
    if (epoch != null
        && (peer.node() != null || peer.principal().equals(epoch.getPrincipal()))
        && log.getResolutionError() == ErrorCode.NONE) {
      log.closeEpoch(epoch);
    }
  }

  public static OpenProducerResponse createRefusal(OpenProducer message, ErrorCode error) {
    return new OpenProducerResponse(message.requestId(), error, -1, -1, new long[0]);
  }

  public static ProducerStatus createRefusal(CheckProducer message, ErrorCode error) {
    return new ProducerStatus(
        message.requestId(), message.producerId(), message.epoch(), error, "");
  }
}
