package io.verdict.server.coordinator.decision;

import com.google.common.base.Ascii;
import io.verdict.protocol.ErrorCode;
import io.verdict.protocol.message.CoordinatorMessage.DescribeProducers;
import io.verdict.protocol.message.CoordinatorMessage.GetTransactionOwner;
import io.verdict.protocol.message.CoordinatorMessage.ProducerDescription;
import io.verdict.protocol.message.CoordinatorMessage.ProducerDescriptions;
import io.verdict.protocol.message.CoordinatorMessage.RefreshProducer;
import io.verdict.protocol.message.CoordinatorMessage.TransactionOwner;
import io.verdict.protocol.message.HealthMessage.FindTransactionalId;
import io.verdict.protocol.message.HealthMessage.TransactionalIdResult;
import io.verdict.protocol.net.Connection;
import io.verdict.protocol.transaction.Decision;
import io.verdict.protocol.transaction.TransactionId;
import io.verdict.server.coordinator.format.ProducerEpoch;
import io.verdict.server.coordinator.format.StoreSchema;
import io.verdict.server.coordinator.format.StoreSchema.EpochId;
import io.verdict.server.coordinator.state.DataLossHistory;
import io.verdict.server.coordinator.state.LeaderLog;
import io.verdict.server.coordinator.state.ShardState;
import io.verdict.server.coordinator.store.ShardStore;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Describes the transactional ids of a home shard, on its leader. It decides nothing. */
public final class ProducerDirectory {
  /** Keeps a response below the message size limit. */
  private static final int MAX_LISTED_PRODUCERS = 40_000;

  private static final int MAX_CLIENT_ID_LENGTH = 128;
  private static final int MAX_PENDING_REQUESTS = 1_000;

  private final ShardState state;
  private final ShardStore store;
  private final LeaderLog log;
  private final TransactionManager transactions;
  private int pendingCount;

  /**
   * An immutable summary of an epoch, which the worker may read.
   *
   * @param lastDecision null if there is none, or if it is in the store
   */
  private record EpochSummary(
      EpochId id, long lastSequence, @Nullable Decision lastDecision, boolean isLastOpen) {}

  /**
   * The last stored epoch of a transactional id; an open one has the highest {@code closeLogIndex}.
   */
  private record LatestEpoch(@Nullable ProducerDescription description, long closeLogIndex) {
    static final LatestEpoch ABSENT = new LatestEpoch(null, 0);
  }

  public ProducerDirectory(
      ShardState state, ShardStore store, LeaderLog log, TransactionManager transactions) {
    this.state = state;
    this.store = store;
    this.log = log;
    this.transactions = transactions;
  }

  public void describeProducers(Connection connection, DescribeProducers message) {
    ErrorCode error =
        pendingCount < MAX_PENDING_REQUESTS ? log.getResolutionError() : ErrorCode.OVERLOADED;
    if (error != ErrorCode.NONE) {
      connection.send(createRefusal(message, error));
      return;
    }
    pendingCount++;
    Consumer<ProducerDescriptions> callback =
        response -> {
          pendingCount--;
          connection.send(response);
        };
    String transactionalId = message.transactionalId();
    log.confirmLeadership(
        () -> {
          if (transactionalId == null) {
            listOpenEpochs(
                producers ->
                    callback.accept(
                        producers == null
                            ? createRefusal(message, ErrorCode.LIMIT_EXCEEDED)
                            : new ProducerDescriptions(
                                message.requestId(), ErrorCode.NONE, producers)));
          } else {
            readLatestEpoch(
                transactionalId,
                latest -> callback.accept(describeLatestEpoch(connection, message, latest)));
          }
        });
  }

  private void readLatestEpoch(String transactionalId, Consumer<LatestEpoch> callback) {
    store.runQuery(
        schema -> Optional.ofNullable(schema.getLatestEpoch(transactionalId)),
        latest ->
            latest.ifPresentOrElse(
                id -> describeEpoch(transactionalId, id, callback),
                () -> callback.accept(LatestEpoch.ABSENT)));
  }

  private ProducerDescriptions describeLatestEpoch(
      Connection connection, DescribeProducers message, LatestEpoch latest) {
    DataLossHistory.Loss loss = state.getLossHistory().getLastLoss();
    // A node asks for Kafka's DescribeTransactions, which stream processors need for their
    // recovery.
    if (loss != null
        && latest.closeLogIndex() <= loss.logIndex()
        && connection.getPeer().node() == null) {
      return createRefusal(message, ErrorCode.UNKNOWN_PRODUCER);
    }
    return new ProducerDescriptions(
        message.requestId(),
        ErrorCode.NONE,
        Stream.ofNullable(latest.description()).map(this::omitLostOutcome).toList());
  }

  private ProducerDescription omitLostOutcome(ProducerDescription producer) {
    TransactionId id = producer.latestTransaction();
    Decision decision = producer.decision();
    return decision != null && state.isOutcomeLost(id, decision)
        ? new ProducerDescription(
            producer.transactionalId(),
            new TransactionId(id.producerId(), id.epoch(), id.shard(), -1),
            null)
        : producer;
  }

  public void findTransactionalId(Connection connection, FindTransactionalId message) {
    if (pendingCount >= MAX_PENDING_REQUESTS) {
      connection.send(new TransactionalIdResult(message.requestId(), ErrorCode.OVERLOADED, null));
      return;
    }
    pendingCount++;
    store.runQuery(
        schema -> Optional.ofNullable(schema.getTransactionalId(message.producerId())),
        id -> {
          pendingCount--;
          ProducerEpoch epoch = state.getOpenEpoch(message.producerId());
          connection.send(
              new TransactionalIdResult(
                  message.requestId(),
                  ErrorCode.NONE,
                  id.orElse(null),
                  epoch == null ? null : epoch.getClientId()));
        });
  }

  /** Keeps the message's {@code client.id}, if the sender owns the epoch. */
  public void recordClientId(Connection connection, RefreshProducer message) {
    ProducerEpoch epoch = state.getOpenEpoch(message.producerId(), message.epoch());
    String clientId = message.clientId();
    if (clientId != null
        && epoch != null
        && state.isHomeShard(message.producerId())
        && epoch.getPrincipal().equals(connection.getPeer().principal())) {
      epoch.setClientId(Ascii.truncate(clientId, MAX_CLIENT_ID_LENGTH, "..."));
    }
  }

  /** Reports who opened a transaction's epoch; its absence counts only if {@code confirmed}. */
  public void reportOwner(Connection connection, GetTransactionOwner request, boolean confirmed) {
    TransactionId id = request.transactionId();
    long requestId = request.requestId();
    ProducerEpoch epoch = state.getOpenEpoch(id.producerId(), id.epoch());
    if (epoch != null) {
      connection.send(new TransactionOwner(requestId, ErrorCode.NONE, epoch.getPrincipal()));
    } else if (!store.admitsQuery()) {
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

  private void describeEpoch(String transactionalId, EpochId id, Consumer<LatestEpoch> callback) {
    ProducerEpoch epoch = state.getOpenEpoch(id.producerId(), id.epoch());
    EpochSummary open = epoch == null ? null : captureEpoch(epoch);
    store.runQuery(
        schema -> {
          if (open != null) {
            return new LatestEpoch(readDescription(schema, transactionalId, open), Long.MAX_VALUE);
          }
          ProducerEpoch closed = schema.getClosedEpoch(id.producerId(), id.epoch());
          return closed == null
              ? LatestEpoch.ABSENT
              : new LatestEpoch(
                  readDescription(schema, transactionalId, summarizeEpoch(closed)),
                  closed.getFencedDecision().logIndex());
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

  public static ProducerDescriptions createRefusal(DescribeProducers message, ErrorCode error) {
    return new ProducerDescriptions(message.requestId(), error, List.of());
  }
}
