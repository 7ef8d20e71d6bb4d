package io.verdict.cli;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.Iterables;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.Multimaps;
import io.verdict.client.ToolRequests;
import io.verdict.client.VerdictException;
import io.verdict.protocol.message.AuditMessage.CommitPage;
import io.verdict.protocol.message.AuditMessage.CommitSummary;
import io.verdict.protocol.message.AuditMessage.DecisionStates;
import io.verdict.protocol.message.AuditMessage.MarkerPage;
import io.verdict.protocol.message.AuditMessage.PartitionEvent;
import io.verdict.protocol.message.AuditMessage.ReadDecisions;
import io.verdict.protocol.message.AuditMessage.State;
import io.verdict.protocol.transaction.TransactionHandle;
import io.verdict.protocol.transaction.TransactionId;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Names the commits whose records a recovery has lost: the state log lists a recovered partition,
 * which has neither a write nor a marker of the transaction.
 *
 * <p>Retention deletes those too. So a commit counts only if the partition retains its whole log,
 * or the write of an earlier commit of the same shard, which precedes every later commit's marker.
 */
final class RecoveryAudit {
  /** Bounds the heap of a round. Each further round reads the logs again. */
  static final int MAX_CANDIDATE_COUNT = 1_000_000;

  /** The reads of {@link ToolRequests}. */
  interface LogSource {
    MarkerPage readMarkers(int nodeId, int groupId, long firstIndex);

    CommitPage readCommits(int shard, long firstIndex);

    DecisionStates readDecisions(int shard, List<TransactionId> ids);
  }

  /** Reads the logs of a running cluster. */
  record ClusterSource(ToolRequests requests) implements LogSource {
    @Override
    public MarkerPage readMarkers(int nodeId, int groupId, long firstIndex) {
      return requests.readMarkers(nodeId, groupId, firstIndex);
    }

    @Override
    public CommitPage readCommits(int shard, long firstIndex) {
      return requests.readCommits(shard, firstIndex);
    }

    @Override
    public DecisionStates readDecisions(int shard, List<TransactionId> ids) {
      return requests.readDecisions(shard, ids);
    }
  }

  /** The commits of one shard that one recovery of a partition may have lost. */
  private static final class Search {
    final int shard;
    final long recoveryIndex;

    /** The commits that the current round looks for in the partition. */
    final List<CommitSummary> candidates = new ArrayList<>();

    /**
     * The commit after which the candidates start, if any. At first, it is the last one whose write
     * and marker precede the recovery.
     */
    @Nullable TransactionId predecessor;

    /** Whether retention cannot have deleted the records of a candidate. */
    boolean isOrderProven;

    boolean hasFurtherCommits = true;

    Search(int shard, long recoveryIndex, @Nullable TransactionId predecessor, boolean isLogWhole) {
      this.shard = shard;
      this.recoveryIndex = recoveryIndex;
      this.predecessor = predecessor;
      this.isOrderProven = isLogWhole;
    }
  }

  private final LogSource source;
  private final UUID clusterId;
  private final int shardCount;
  private final AuditReport report;
  private final int maxCandidateCount;

  RecoveryAudit(
      LogSource source, UUID clusterId, int shardCount, int maxCandidateCount, AuditReport report) {
    this.source = source;
    this.clusterId = clusterId;
    this.shardCount = shardCount;
    this.maxCandidateCount = maxCandidateCount;
    this.report = report;
  }

  /** Returns whether a recovery wrote this abort marker, which says nothing of the outcome. */
  static boolean isDroppingMarker(PartitionEvent event, Set<Long> recoveryIndexes) {
    return event.state() == State.ABORTED && recoveryIndexes.contains(event.logIndex() - 1);
  }

  /**
   * Each round reads the shards before the partitions, which then hold every write that was not
   * lost.
   */
  void auditPartitions(List<AuditReport.Replica> recoveredLeaders) {
    List<SearchPlanner> partitions = new ArrayList<>();
    for (AuditReport.Replica leader : recoveredLeaders) {
      SearchPlanner planner = new SearchPlanner(leader);
      if (readPartition(leader, 0, planner::addPage)) {
        selectCommitted(planner.droppedIds).forEach(id -> reportLostCommit(leader, id, null));
        partitions.add(planner);
      }
    }
    while (true) {
      partitions.removeIf(partition -> partition.searchesByGroupId.isEmpty());
      if (partitions.isEmpty()) {
        return;
      }
      ListMultimap<Integer, Search> searchesByGroupId = ArrayListMultimap.create();
      partitions.forEach(partition -> searchesByGroupId.putAll(partition.searchesByGroupId));
      int maxCount = Math.max(1, maxCandidateCount / searchesByGroupId.size());
      for (int shard = 0; shard < shardCount; shard++) {
        collectCandidates(shard, searchesByGroupId, maxCount);
      }
      partitions.forEach(this::reportLostCommits);
    }
  }

  /**
   * Returns false if {@code leader} stops serving, or no longer retains an entry from {@code
   * firstIndex} on. Index 0 means its oldest entry.
   */
  private boolean readPartition(
      AuditReport.Replica leader, long firstIndex, Consumer<MarkerPage> visitor) {
    try {
      long lastIndex = Long.MAX_VALUE;
      for (long index = firstIndex; index <= lastIndex; ) {
        MarkerPage page = source.readMarkers(leader.nodeId(), leader.groupId(), index);
        if (!page.isServing() || (index != 0 && page.firstIndex() != index)) {
          report.addUnreadReplica(leader, "Its leadership or its log's start changed");
          return false;
        }
        visitor.accept(page);
        lastIndex = Math.min(lastIndex, page.appliedIndex());
        index = page.nextIndex();
      }
      return true;
    } catch (VerdictException failure) {
      report.addUnreadReplica(leader, String.valueOf(failure.getMessage()));
      return false;
    }
  }

  private void collectCandidates(
      int shard, ListMultimap<Integer, Search> searchesByGroupId, int maxCount) {
    ListMultimap<TransactionId, Search> searchesByPredecessor = ArrayListMultimap.create();
    for (Search search : searchesByGroupId.values()) {
      if (search.shard == shard) {
        search.hasFurtherCommits = false;
        searchesByPredecessor.put(search.predecessor, search);
      }
    }
    long lastIndex = searchesByPredecessor.isEmpty() ? -1 : Long.MAX_VALUE;
    for (long index = 0; index <= lastIndex; ) {
      CommitPage page = source.readCommits(shard, index);
      for (CommitSummary commit : page.commits()) {
        for (int groupId : commit.groupIds()) {
          for (Search search : searchesByGroupId.get(groupId)) {
            if (search.shard == shard) {
              search.hasFurtherCommits = search.candidates.size() >= maxCount;
              if (!search.hasFurtherCommits) {
                search.candidates.add(commit);
              }
            }
          }
        }
        // If the shard no longer retains a predecessor, all of its commits are later ones.
        for (Search search : searchesByPredecessor.get(commit.transactionId())) {
          search.candidates.clear();
          search.hasFurtherCommits = false;
          search.isOrderProven = true;
        }
      }
      lastIndex = Math.min(lastIndex, page.appliedIndex());
      index = page.nextIndex();
    }
  }

  /** Ends a round, and keeps only the searches that need another. */
  private void reportLostCommits(SearchPlanner partition) {
    Collection<Search> searches = partition.searchesByGroupId.values();
    searches.removeIf(search -> !search.isOrderProven && isPredecessorLost(search));
    Map<TransactionId, CommitSummary> missing = new LinkedHashMap<>();
    ListMultimap<TransactionId, Search> searchesByLastCandidate = ArrayListMultimap.create();
    for (Search search : searches) {
      search.candidates.forEach(commit -> missing.put(commit.transactionId(), commit));
      if (search.hasFurtherCommits) {
        search.predecessor = requireNonNull(Iterables.getLast(search.candidates)).transactionId();
        search.isOrderProven = true;
        searchesByLastCandidate.put(search.predecessor, search);
      }
      search.candidates.clear();
    }
    Consumer<PartitionEvent> visitEvent =
        event -> {
          if (missing.remove(event.transactionId()) != null) {
            // No commit that a recovery lost follows one that began to write after it.
            searchesByLastCandidate
                .get(event.transactionId())
                .forEach(
                    search -> search.hasFurtherCommits = event.logIndex() < search.recoveryIndex);
          }
        };
    if (!readPartition(
        partition.leader, partition.firstIndex, page -> page.events().forEach(visitEvent))) {
      searches.clear();
      return;
    }
    for (TransactionId id : selectCommitted(missing.keySet())) {
      long commitMillis = requireNonNull(missing.get(id)).wallClockMillis();
      reportLostCommit(partition.leader, id, Instant.ofEpochMilli(commitMillis).toString());
    }
    searches.removeIf(search -> !search.hasFurtherCommits);
  }

  /** A predecessor that the state log has lost, and not only deleted, proves no order. */
  private boolean isPredecessorLost(Search search) {
    DecisionStates response =
        source.readDecisions(search.shard, List.of(requireNonNull(search.predecessor)));
    return response.states().get(0) != State.COMMITTED || !response.lostIndexes().isEmpty();
  }

  private void reportLostCommit(
      AuditReport.Replica leader, TransactionId id, @Nullable String commitTime) {
    report.addLostCommit(
        new AuditReport.LostCommit(
            leader.topic(), leader.partition(), formatHandle(id), commitTime));
  }

  /** Returns those of {@code ids} that partitions deliver, even if their handles get no outcome. */
  private List<TransactionId> selectCommitted(Collection<TransactionId> ids) {
    List<TransactionId> committed = new ArrayList<>();
    var idsByShard = Multimaps.index(ids, TransactionId::shard);
    for (int shard : idsByShard.keySet()) {
      for (var batch :
          Lists.partition(idsByShard.get(shard), ReadDecisions.MAX_TRANSACTION_COUNT)) {
        List<State> states = source.readDecisions(shard, batch).states();
        for (int index = 0; index < batch.size(); index++) {
          if (states.get(index) == State.COMMITTED) {
            committed.add(batch.get(index));
          }
        }
      }
    }
    return committed;
  }

  private String formatHandle(TransactionId id) {
    return new TransactionHandle(clusterId, id).toString();
  }

  /** Follows a partition's log, and adds the searches for each of its recoveries. */
  private final class SearchPlanner {
    private final AuditReport.Replica leader;
    private final Set<TransactionId> unmarkedIds = new HashSet<>();
    private final Set<TransactionId> interruptedIds = new HashSet<>();
    private final Map<Integer, TransactionId> lastCommitByShard = new HashMap<>();
    private final Set<Long> recoveryIndexes = new HashSet<>();
    private final List<TransactionId> droppedIds = new ArrayList<>();

    /** By the group id that the commits name, which differs for a log that was lost as a whole. */
    private final ListMultimap<Integer, Search> searchesByGroupId = ArrayListMultimap.create();

    private long firstIndex;

    SearchPlanner(AuditReport.Replica leader) {
      this.leader = leader;
    }

    void addPage(MarkerPage page) {
      if (firstIndex == 0) {
        firstIndex = page.firstIndex();
      }
      List<PartitionEvent> events = page.events();
      int eventIndex = 0;
      for (long recoveryIndex : page.recoveryIndexes()) {
        while (eventIndex < events.size() && events.get(eventIndex).logIndex() < recoveryIndex) {
          addEvent(events.get(eventIndex++));
        }
        boolean replacesLog = recoveryIndexes.isEmpty() && page.formerGroupId() != 0;
        addSearches(replacesLog ? page.formerGroupId() : leader.groupId(), recoveryIndex);
      }
      events.subList(eventIndex, events.size()).forEach(this::addEvent);
    }

    private void addEvent(PartitionEvent event) {
      TransactionId id = event.transactionId();
      if (event.state() == State.OPEN) {
        unmarkedIds.add(id);
        return;
      }
      if (isDroppingMarker(event, recoveryIndexes)) {
        droppedIds.add(id);
      }
      if (unmarkedIds.remove(id) && event.state() == State.COMMITTED) {
        lastCommitByShard.put(id.shard(), id);
      }
      if (interruptedIds.remove(id) && event.state() == State.COMMITTED) {
        report.addInterruptedCommit(
            new AuditReport.InterruptedCommit(
                leader.topic(), leader.partition(), formatHandle(id)));
      }
    }

    private void addSearches(int groupId, long recoveryIndex) {
      recoveryIndexes.add(recoveryIndex);
      interruptedIds.addAll(unmarkedIds);
      for (int shard = 0; shard < shardCount; shard++) {
        TransactionId predecessor = lastCommitByShard.get(shard);
        if (predecessor != null || firstIndex == 1) {
          searchesByGroupId.put(
              groupId,
              new Search(shard, recoveryIndex, predecessor, /* isLogWhole= */ firstIndex == 1));
        }
      }
    }
  }
}
