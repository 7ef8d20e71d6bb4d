package io.verdict.server.coordinator.decision;

import io.verdict.protocol.ErrorCode;
import io.verdict.protocol.log.LogEntry;
import io.verdict.protocol.message.AuditMessage.CommitEntry;
import io.verdict.protocol.message.AuditMessage.CommitPage;
import io.verdict.protocol.message.AuditMessage.CommitSummary;
import io.verdict.protocol.message.AuditMessage.DecisionStates;
import io.verdict.protocol.message.AuditMessage.ReadCommit;
import io.verdict.protocol.message.AuditMessage.ReadCommits;
import io.verdict.protocol.message.AuditMessage.ReadDecisions;
import io.verdict.protocol.message.AuditMessage.State;
import io.verdict.protocol.net.Connection;
import io.verdict.protocol.transaction.Decision;
import io.verdict.protocol.transaction.TransactionId;
import io.verdict.server.coordinator.format.LoggedCommit;
import io.verdict.server.coordinator.format.ProducerEpoch;
import io.verdict.server.coordinator.format.StateLogEntry;
import io.verdict.server.coordinator.state.LeaderLog;
import io.verdict.server.coordinator.state.ShardState;
import io.verdict.server.coordinator.store.ShardStore;
import io.verdict.server.raft.LogReader;
import io.verdict.server.raft.LogReader.EntryRange;
import io.verdict.server.raft.Replica;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Serves decisions to an audit or an operator, on a shard's leader. It decides nothing. */
public final class DecisionReader {
  /** Bounds the delay of the key lookups, which share the store's worker. */
  private static final int MAX_PENDING_REQUESTS = 16;

  /** Bounds the time for which the event loop decodes commits. */
  private static final int PAGE_BYTES = 64 << 10;

  private final ShardState state;
  private final ShardStore store;
  private final LeaderLog log;
  private final Replica replica;
  private int pendingCount;

  /** What the log holds about a transaction; {@code decision} is null if it holds none. */
  private record LoggedDecision(boolean isEpochKnown, @Nullable Decision decision) {}

  public DecisionReader(ShardState state, ShardStore store, LeaderLog log, Replica replica) {
    this.state = state;
    this.store = store;
    this.log = log;
    this.replica = replica;
  }

  public static boolean isValidRequest(ReadDecisions request) {
    return request.transactionIds().size() <= ReadDecisions.MAX_TRANSACTION_COUNT
        && request.transactionIds().stream()
            .allMatch(id -> id.shard() == request.shard() && id.sequence() >= 0);
  }

  public void readDecisions(Connection connection, ReadDecisions request) {
    ErrorCode error =
        pendingCount < MAX_PENDING_REQUESTS ? log.getResolutionError() : ErrorCode.OVERLOADED;
    if (error != ErrorCode.NONE) {
      connection.send(createRefusal(request, error));
      return;
    }
    pendingCount++;
    if (state.isSealed()) {
      reportStates(connection, request); // No successor can have a further decision.
    } else {
      log.confirmLeadership(() -> reportStates(connection, request));
    }
  }

  /** The entry must name the transaction, because a restore reuses the indexes of lost entries. */
  public void readCommit(Connection connection, ReadCommit request) {
    LogReader reader = replica.getLogReader();
    CommitEntry missing = CommitEntry.createEmpty(request, ErrorCode.NONE);
    if (request.logIndex() <= reader.getBaseIndex()) {
      connection.send(missing);
    } else if (request.logIndex() > replica.getAppliedIndex()) {
      connection.send(CommitEntry.createEmpty(request, ErrorCode.TIMED_OUT));
    } else if (pendingCount >= MAX_PENDING_REQUESTS) {
      connection.send(CommitEntry.createEmpty(request, ErrorCode.OVERLOADED));
    } else {
      pendingCount++;
      reader.readEntries(
          request.logIndex(),
          /* maxBytes= */ 1,
          range -> {
            pendingCount--;
            connection.send(
                listCommits(Stream.ofNullable(range).flatMap(read -> read.entries().stream()))
                    .filter(commit -> commit.transactionId().equals(request.transactionId()))
                    .map(
                        commit ->
                            new CommitEntry(
                                request.requestId(),
                                ErrorCode.NONE,
                                commit.wallClockMillis(),
                                commit.participantGroupIds(),
                                commit.offsets()))
                    .findFirst()
                    .orElse(missing));
          });
    }
  }

  public void readCommits(Connection connection, ReadCommits request) {
    LogReader reader = replica.getLogReader();
    long firstIndex = Math.max(request.firstIndex(), reader.getBaseIndex() + 1);
    if (firstIndex > replica.getAppliedIndex()) {
      connection.send(createPage(request, new EntryRange(firstIndex, List.of())));
    } else if (pendingCount >= MAX_PENDING_REQUESTS || !connection.isWritable()) {
      connection.send(CommitPage.createRefusal(request, ErrorCode.OVERLOADED));
    } else {
      pendingCount++;
      reader.readEntries(
          firstIndex,
          PAGE_BYTES,
          range -> {
            pendingCount--;
            connection.send(
                range == null
                    ? CommitPage.createRefusal(request, ErrorCode.TIMED_OUT)
                    : createPage(request, range));
          });
    }
  }

  private CommitPage createPage(ReadCommits request, EntryRange range) {
    long appliedIndex = replica.getAppliedIndex();
    long entryCount =
        Math.max(0, Math.min(range.entries().size(), appliedIndex + 1 - range.firstIndex()));
    List<CommitSummary> commits =
        listCommits(range.entries().stream().limit(entryCount))
            .map(
                commit ->
                    new CommitSummary(
                        commit.transactionId(),
                        commit.wallClockMillis(),
                        commit.participantGroupIds()))
            .toList();
    return new CommitPage(
        request.requestId(),
        ErrorCode.NONE,
        range.firstIndex() + entryCount,
        appliedIndex,
        commits);
  }

  private static Stream<LoggedCommit> listCommits(Stream<LogEntry> entries) {
    return entries
        .filter(entry -> entry.type() == LogEntry.Type.COMMAND)
        .flatMap(entry -> StateLogEntry.decodePayload(entry.payload()).listCommits().stream());
  }

  private void reportStates(Connection connection, ReadDecisions request) {
    List<ShardStore.Query<LoggedDecision>> queries =
        request.transactionIds().stream().map(this::createQuery).toList();
    store.runQuery(
        schema -> {
          List<LoggedDecision> decisions = new ArrayList<>(queries.size());
          for (ShardStore.Query<LoggedDecision> query : queries) {
            decisions.add(query.readValue(schema));
          }
          return decisions;
        },
        decisions -> {
          pendingCount--;
          connection.send(createResponse(request, decisions));
        });
  }

  /** Reads the heap now, and leaves the rest to the store's worker. */
  private ShardStore.Query<LoggedDecision> createQuery(TransactionId id) {
    ProducerEpoch epoch = state.getOpenEpoch(id.producerId(), id.epoch());
    if (epoch == null) {
      return schema -> {
        Decision decision = schema.getClosedEpochDecision(id).orElse(null);
        return new LoggedDecision(decision != null, decision);
      };
    }
    if (epoch.isStored(id.sequence())) {
      return schema -> new LoggedDecision(true, schema.getStoredDecision(id));
    }
    LoggedDecision heapDecision = new LoggedDecision(true, epoch.getHeapDecision(id.sequence()));
    return schema -> heapDecision;
  }

  private DecisionStates createResponse(ReadDecisions request, List<LoggedDecision> decisions) {
    List<State> states = new ArrayList<>(decisions.size());
    List<Integer> lostIndexes = new ArrayList<>();
    for (int index = 0; index < decisions.size(); index++) {
      TransactionId id = request.transactionIds().get(index);
      LoggedDecision logged = decisions.get(index);
      Decision settled = state.findSettledDecision(id);
      states.add(settled != null ? toState(settled) : toState(logged));
      if (isOutcomeLost(id, logged)) {
        lostIndexes.add(index);
      }
    }
    return new DecisionStates(request.requestId(), ErrorCode.NONE, states, lostIndexes);
  }

  private boolean isOutcomeLost(TransactionId id, LoggedDecision logged) {
    return logged.isEpochKnown()
        ? logged.decision() != null && state.isOutcomeLost(id, logged.decision())
        : state.getLossHistory().getLastLoss() != null;
  }

  private static State toState(LoggedDecision logged) {
    if (!logged.isEpochKnown()) {
      return State.UNKNOWN_PRODUCER;
    }
    return logged.decision() == null ? State.OPEN : toState(logged.decision());
  }

  private static State toState(Decision decision) {
    return decision.isCommitted() ? State.COMMITTED : State.ABORTED;
  }

  public static DecisionStates createRefusal(ReadDecisions request, ErrorCode error) {
    return new DecisionStates(request.requestId(), error, List.of(), List.of());
  }
}
