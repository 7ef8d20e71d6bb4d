package io.verdict.cli;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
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
  /** Bounds the heap. The lost commits are among the first ones after the surviving log's end. */
  private static final int MAX_CANDIDATE_COUNT = 1_000_000;

  private static final int MIN_CANDIDATES_PER_SEARCH = 100;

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

  /**
   * The commits of one shard that one recovery of a partition may have lost.
   *
   * @param predecessor the last commit whose write and marker precede the recovery, if any
   */
  private record Search(
      int shard, @Nullable TransactionId predecessor, List<CommitSummary> candidates) {}

  private final LogSource source;
  private final UUID clusterId;
  private final int shardCount;
  private final AuditReport report;
  private final ListMultimap<Integer, Search> searchesByGroupId = ArrayListMultimap.create();

  RecoveryAudit(LogSource source, UUID clusterId, int shardCount, AuditReport report) {
    this.source = source;
    this.clusterId = clusterId;
    this.shardCount = shardCount;
    this.report = report;
  }

  /** Reads the shards before the partitions, which then hold every write that was not lost. */
  void auditPartitions(List<AuditReport.Replica> recoveredLeaders) {
    Map<AuditReport.Replica, Long> firstIndexes = new LinkedHashMap<>();
    for (AuditReport.Replica leader : recoveredLeaders) {
      SearchPlanner planner = new SearchPlanner(leader);
      if (readPartition(leader, 0, planner::addPage)) {
        firstIndexes.put(leader, planner.firstIndex);
      }
    }
    for (int shard = 0; shard < shardCount && !firstIndexes.isEmpty(); shard++) {
      collectCandidates(shard);
    }
    firstIndexes.forEach(this::reportLostCommits);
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

  private void collectCandidates(int shard) {
    int maxCount =
        Math.max(MIN_CANDIDATES_PER_SEARCH, MAX_CANDIDATE_COUNT / (searchesByGroupId.size() + 1));
    ListMultimap<TransactionId, Search> searchesByPredecessor = ArrayListMultimap.create();
    searchesByGroupId.values().stream()
        .filter(search -> search.predecessor() != null)
        .forEach(search -> searchesByPredecessor.put(search.predecessor(), search));
    long lastIndex = Long.MAX_VALUE;
    for (long index = 0; index <= lastIndex; ) {
      CommitPage page = source.readCommits(shard, index);
      for (CommitSummary commit : page.commits()) {
        for (int groupId : commit.groupIds()) {
          for (Search search : searchesByGroupId.get(groupId)) {
            if (search.shard() == shard && search.candidates().size() < maxCount) {
              search.candidates().add(commit);
            }
          }
        }
        // If the shard no longer retains a predecessor, all of its commits are later ones.
        searchesByPredecessor
            .get(commit.transactionId())
            .forEach(search -> search.candidates().clear());
      }
      lastIndex = Math.min(lastIndex, page.appliedIndex());
      index = page.nextIndex();
    }
  }

  private void reportLostCommits(AuditReport.Replica leader, long firstIndex) {
    Map<TransactionId, CommitSummary> missing = new LinkedHashMap<>();
    for (Search search : searchesByGroupId.get(leader.groupId())) {
      TransactionId predecessor = search.predecessor();
      // A predecessor that the state log has lost proves no order.
      if (predecessor == null || !selectCommitted(search.shard(), List.of(predecessor)).isEmpty()) {
        search.candidates().forEach(commit -> missing.put(commit.transactionId(), commit));
      }
    }
    if (!readPartition(
        leader,
        firstIndex,
        page -> page.events().forEach(event -> missing.remove(event.transactionId())))) {
      return;
    }
    for (int shard = 0; shard < shardCount; shard++) {
      Set<TransactionId> committed = selectCommitted(shard, List.copyOf(missing.keySet()));
      for (CommitSummary commit : missing.values()) {
        if (committed.contains(commit.transactionId())) {
          report.addLostCommit(
              new AuditReport.LostCommit(
                  leader.topic(),
                  leader.partition(),
                  formatHandle(commit.transactionId()),
                  Instant.ofEpochMilli(commit.wallClockMillis()).toString()));
        }
      }
    }
  }

  /** Returns those of {@code ids} that belong to {@code shard}, and whose handles get COMMITTED. */
  private Set<TransactionId> selectCommitted(int shard, List<TransactionId> ids) {
    Set<TransactionId> committed = new HashSet<>();
    List<TransactionId> shardIds = ids.stream().filter(id -> id.shard() == shard).toList();
    for (var batch : Lists.partition(shardIds, ReadDecisions.MAX_TRANSACTION_COUNT)) {
      DecisionStates response = source.readDecisions(shard, batch);
      for (int index = 0; index < batch.size(); index++) {
        if (response.states().get(index) == State.COMMITTED
            && !response.lostIndexes().contains(index)) {
          committed.add(batch.get(index));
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
        addSearches();
      }
      events.subList(eventIndex, events.size()).forEach(this::addEvent);
    }

    private void addEvent(PartitionEvent event) {
      TransactionId id = event.transactionId();
      if (event.state() == State.OPEN) {
        unmarkedIds.add(id);
        return;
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

    private void addSearches() {
      interruptedIds.addAll(unmarkedIds);
      for (int shard = 0; shard < shardCount; shard++) {
        TransactionId predecessor = lastCommitByShard.get(shard);
        if (predecessor != null || firstIndex == 1) {
          searchesByGroupId.put(
              leader.groupId(), new Search(shard, predecessor, new ArrayList<>()));
        }
      }
    }
  }
}
