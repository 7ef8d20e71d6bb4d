package io.verdict.server.coordinator;

import io.verdict.protocol.ErrorCode;
import io.verdict.protocol.message.CoordinatorMessage.DescribeProducers;
import io.verdict.protocol.message.CoordinatorMessage.GetTransactionOwner;
import io.verdict.protocol.message.CoordinatorMessage.ProducerDescription;
import io.verdict.protocol.message.CoordinatorMessage.ProducerDescriptions;
import io.verdict.protocol.message.CoordinatorMessage.TransactionOwner;
import io.verdict.protocol.message.HealthMessage.FindTransactionalId;
import io.verdict.protocol.message.HealthMessage.TransactionalIdResult;
import io.verdict.protocol.net.Connection;
import io.verdict.protocol.transaction.Decision;
import io.verdict.protocol.transaction.TransactionId;
import io.verdict.server.coordinator.StoreSchema.EpochId;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Describes the transactional ids of a home shard, on its leader. It decides nothing. */
final class ProducerDirectory {
  /** Keeps a response below the message size limit. */
  private static final int MAX_LISTED_PRODUCERS = 40_000;

  private static final int MAX_PENDING_REQUESTS = 1_000;

  private final ShardState state;
  private final ShardStore store;
  private final LeaderLog log;
  private final TransactionManager transactions;
  private final int maxPendingQueries;
  private int pendingCount;

  /**
   * An immutable summary of an epoch, which the worker may read.
   *
   * @param lastDecision null if there is none, or if it is in the store
   */
  private record EpochSummary(
      EpochId id, long lastSequence, @Nullable Decision lastDecision, boolean isLastOpen) {}

  ProducerDirectory(
      ShardState state,
      ShardStore store,
      LeaderLog log,
      TransactionManager transactions,
      int maxPendingQueries) {
    this.state = state;
    this.store = store;
    this.log = log;
    this.transactions = transactions;
    this.maxPendingQueries = maxPendingQueries;
  }

  void describeProducers(Connection connection, DescribeProducers message) {
    ErrorCode error =
        pendingCount < MAX_PENDING_REQUESTS ? log.getResolutionError() : ErrorCode.OVERLOADED;
    if (error != ErrorCode.NONE) {
      connection.send(createRefusal(message, error));
      return;
    }
    pendingCount++;
    Consumer<@Nullable List<ProducerDescription>> callback =
        producers -> {
          pendingCount--;
          connection.send(
              producers == null
                  ? createRefusal(message, ErrorCode.LIMIT_EXCEEDED)
                  : new ProducerDescriptions(message.requestId(), ErrorCode.NONE, producers));
        };
    String transactionalId = message.transactionalId();
    log.confirmLeadership(
        () -> {
          if (transactionalId == null) {
            listOpenEpochs(callback);
          } else {
            store.runQuery(
                schema -> Optional.ofNullable(schema.getLatestEpoch(transactionalId)),
                latest ->
                    latest.ifPresentOrElse(
                        id -> describeEpoch(transactionalId, id, callback),
                        () -> callback.accept(List.of())));
          }
        });
  }

  void findTransactionalId(Connection connection, FindTransactionalId message) {
    if (pendingCount >= MAX_PENDING_REQUESTS) {
      connection.send(new TransactionalIdResult(message.requestId(), ErrorCode.OVERLOADED, null));
      return;
    }
    pendingCount++;
    store.runQuery(
        schema -> Optional.ofNullable(schema.getTransactionalId(message.producerId())),
        id -> {
          pendingCount--;
          connection.send(
              new TransactionalIdResult(message.requestId(), ErrorCode.NONE, id.orElse(null)));
        });
  }

  /** Reports who opened a transaction's epoch; its absence counts only if {@code confirmed}. */
  void reportOwner(Connection connection, GetTransactionOwner request, boolean confirmed) {
    TransactionId id = request.transactionId();
    long requestId = request.requestId();
    ProducerEpoch epoch = state.getOpenEpoch(id.producerId(), id.epoch());
    if (epoch != null) {
      connection.send(new TransactionOwner(requestId, ErrorCode.NONE, epoch.getPrincipal()));
    } else if (store.getPendingQueryCount() + log.getWaitingTaskCount() >= maxPendingQueries) {
      connection.send(new TransactionOwner(requestId, ErrorCode.OVERLOADED, ""));
    } else {
      store.runQuery(
          schema -> Optional.ofNullable(schema.getClosedEpoch(id.producerId(), id.epoch())),
          closed -> {
            ErrorCode error = confirmed ? ErrorCode.UNKNOWN_PRODUCER : log.getResolutionError();
            if (closed.isPresent()) {
              connection.send(
                  new TransactionOwner(requestId, ErrorCode.NONE, closed.get().getPrincipal()));
            } else if (error != ErrorCode.NONE) {
              connection.send(new TransactionOwner(requestId, error, ""));
            } else {
              log.confirmLeadership(() -> reportOwner(connection, request, true));
            }
          });
    }
  }

  private void describeEpoch(
      String transactionalId, EpochId id, Consumer<@Nullable List<ProducerDescription>> callback) {
    ProducerEpoch epoch = state.getOpenEpoch(id.producerId(), id.epoch());
    EpochSummary open = epoch == null ? null : captureEpoch(epoch);
    store.<List<ProducerDescription>>runQuery(
        schema -> {
          if (open != null) {
            return List.of(readDescription(schema, transactionalId, open));
          }
          ProducerEpoch closed = schema.getClosedEpoch(id.producerId(), id.epoch());
          return closed == null
              ? List.of()
              : List.of(readDescription(schema, transactionalId, summarizeEpoch(closed)));
        },
        callback);
  }

  private void listOpenEpochs(Consumer<@Nullable List<ProducerDescription>> callback) {
    List<EpochSummary> epochs =
        state.getOpenEpochs().stream()
            .filter(epoch -> state.isHomeShard(epoch.getProducerId()))
            .map(this::captureEpoch)
            .toList();
    if (epochs.size() > MAX_LISTED_PRODUCERS) {
      callback.accept(null);
      return;
    }
    store.<List<ProducerDescription>>runQuery(
        schema -> {
          List<ProducerDescription> producers = new ArrayList<>();
          for (EpochSummary epoch : epochs) {
            String transactionalId = schema.getTransactionalId(epoch.id().producerId());
            if (transactionalId != null) {
              producers.add(readDescription(schema, transactionalId, epoch));
            }
          }
          return producers;
        },
        callback);
  }

  private EpochSummary captureEpoch(ProducerEpoch epoch) {
    long nextSequence = epoch.getLastSequence() + 1;
    // A Kafka producer that reuses a transactional id starts at sequence 1.
    for (long sequence : new long[] {nextSequence, Math.max(1, nextSequence)}) {
      if (transactions.isKnownOpen(
          new TransactionId(epoch.getProducerId(), epoch.getEpoch(), state.getShard(), sequence))) {
        return new EpochSummary(
            new EpochId(epoch.getProducerId(), epoch.getEpoch()), sequence, null, true);
      }
    }
    return summarizeEpoch(epoch);
  }

  private static EpochSummary summarizeEpoch(ProducerEpoch epoch) {
    long lastSequence = epoch.getLastSequence();
    return new EpochSummary(
        new EpochId(epoch.getProducerId(), epoch.getEpoch()),
        lastSequence,
        lastSequence < 0 ? null : epoch.getHeapDecision(lastSequence),
        false);
  }

  /** Runs on the store's worker. */
  private ProducerDescription readDescription(
      StoreSchema schema, String transactionalId, EpochSummary epoch) throws IOException {
    TransactionId latest =
        new TransactionId(
            epoch.id().producerId(), epoch.id().epoch(), state.getShard(), epoch.lastSequence());
    Decision decision = null;
    if (!epoch.isLastOpen() && latest.sequence() >= 0) {
      decision =
          epoch.lastDecision() != null ? epoch.lastDecision() : schema.getStoredDecision(latest);
    }
    return new ProducerDescription(transactionalId, latest, decision);
  }

  static ProducerDescriptions createRefusal(DescribeProducers message, ErrorCode error) {
    return new ProducerDescriptions(message.requestId(), error, List.of());
  }
}
