package io.verdict.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.verdict.protocol.ErrorCode;
import io.verdict.protocol.message.AuditMessage.CommitPage;
import io.verdict.protocol.message.AuditMessage.CommitSummary;
import io.verdict.protocol.message.AuditMessage.DecisionStates;
import io.verdict.protocol.message.AuditMessage.MarkerPage;
import io.verdict.protocol.message.AuditMessage.PartitionEvent;
import io.verdict.protocol.message.AuditMessage.State;
import io.verdict.protocol.transaction.TransactionHandle;
import io.verdict.protocol.transaction.TransactionId;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** One shard and one partition, whose pages hold one entry each. */
class RecoveryAuditTest implements RecoveryAudit.LogSource {
  private static final UUID CLUSTER_ID = new UUID(1, 1);
  private static final int GROUP_ID = 100;

  /** A null entry is a recovery. */
  private final List<PartitionEvent> partitionLog = new ArrayList<>();

  private final List<CommitSummary> shardLog = new ArrayList<>();
  private final Set<TransactionId> lostOutcomeIds = new HashSet<>();
  private final AuditReport report = new AuditReport();
  private int partitionStartIndex = 1;
  private int shardStartIndex = 1;
  private int formerGroupId;
  private int maxCandidateCount = RecoveryAudit.MAX_CANDIDATE_COUNT;
  private int shardReadCount;

  @Test
  void namesOnlyTheCommitsThatEachRecoveryLost() {
    commitTransaction(1);
    logCommit(2, GROUP_ID);
    logCommit(3, GROUP_ID + 1);
    partitionLog.add(null);
    commitTransaction(4);
    logCommit(5, GROUP_ID);
    partitionLog.add(null);
    commitTransaction(6);

    assertThat(listLostSequences()).containsExactly(2, 5);
    assertThat(report.getExitCode()).isEqualTo(ExitCode.ERROR);
  }

  @Test
  void doesNotMistakeRetentionForALoss() {
    commitTransaction(1);
    commitTransaction(2);
    commitTransaction(3);
    logCommit(4, GROUP_ID);
    partitionLog.add(null);
    partitionStartIndex = 4;

    assertThat(listLostSequences()).containsExactly(4);
  }

  @Test
  void namesNothingWithoutARetainedWriteOfAnEarlierCommit() {
    addEvent(1, State.OPEN);
    addEvent(2, State.OPEN);
    logCommit(1, GROUP_ID);
    logCommit(2, GROUP_ID);
    addEvent(2, State.COMMITTED);
    addEvent(1, State.COMMITTED);
    partitionLog.add(null);
    partitionStartIndex = 4;

    assertThat(listLostSequences()).isEmpty();
  }

  @Test
  void namesALossThatFollowsTheShardsRetainedStart() {
    commitTransaction(1);
    logCommit(2, GROUP_ID);
    partitionLog.add(null);
    shardStartIndex = 2;

    assertThat(listLostSequences()).containsExactly(2);
  }

  @Test
  void namesNothingAfterAPredecessorThatTheStateLogLost() {
    commitTransaction(1);
    addEvent(2, State.OPEN);
    addEvent(2, State.COMMITTED);
    lostOutcomeIds.add(createId(2));
    partitionLog.add(null);
    partitionStartIndex = 3;

    assertThat(listLostSequences()).isEmpty();
  }

  @Test
  void listsACommitWhoseMarkerFollowsTheRecoveryWithoutADisagreement() {
    addEvent(1, State.OPEN);
    logCommit(1, GROUP_ID);
    partitionLog.add(null);
    addEvent(1, State.COMMITTED);

    assertThat(listLostSequences()).isEmpty();
    assertThat(report.formatText())
        .contains(formatHandle(1) + " was open at a recovery", "Disagreements: 0");
  }

  @Test
  void namesTheCommitsOfAPartitionThatLostEveryReplica() {
    formerGroupId = GROUP_ID - 1;
    logCommit(1, formerGroupId);
    logCommit(2, GROUP_ID + 1);
    partitionLog.add(null);
    commitTransaction(3);

    assertThat(listLostSequences()).containsExactly(1);
  }

  @Test
  void namesEveryCommitOfALossThatExceedsOneRound() {
    maxCandidateCount = 500;
    IntStream.rangeClosed(1, 1_200).forEach(sequence -> logCommit(sequence, GROUP_ID));
    partitionLog.add(null);
    IntStream.rangeClosed(1_201, 3_000).forEach(this::commitTransaction);

    assertThat(listLostSequences()).hasSize(1_200).endsWith(1_200);
    assertThat(shardReadCount)
        .as("rounds, which end at the commits after the recovery")
        .isEqualTo(3);
  }

  /** The state log has both commits beyond its proven index, and markers have settled them. */
  @Test
  void namesADeliveredCommitWhoseHandleGetsNoOutcome() {
    commitTransaction(1);
    commitTransaction(2);
    logCommit(3, GROUP_ID);
    lostOutcomeIds.addAll(List.of(createId(2), createId(3)));
    partitionLog.add(null);
    partitionStartIndex = 3;

    assertThat(listLostSequences()).containsExactly(3);
  }

  @Test
  void namesACommitWhoseDeferredRecordsTheRecoveryDropped() {
    addEvent(1, State.OPEN);
    logCommit(1, GROUP_ID);
    partitionLog.add(null);
    addEvent(1, State.ABORTED);

    assertThat(listLostSequences(" committed, but")).containsExactly(1);
  }

  private List<Integer> listLostSequences() {
    return listLostSequences(" committed at " + Instant.ofEpochMilli(1));
  }

  /** Every lost commit's line must continue with {@code expectedText} after its handle. */
  private List<Integer> listLostSequences(String expectedText) {
    new RecoveryAudit(this, CLUSTER_ID, 1, maxCandidateCount, report)
        .auditPartitions(List.of(new AuditReport.Replica("orders", 0, GROUP_ID, 1)));
    String text = report.formatText();
    assertThat(text).contains("Unread replicas: 0");
    assertThat(text.lines().filter(line -> line.contains("a recovery lost its records")))
        .allMatch(line -> line.contains(expectedText));
    return IntStream.rangeClosed(0, shardLog.size() + 1)
        .filter(sequence -> text.contains(formatHandle(sequence) + expectedText))
        .boxed()
        .toList();
  }

  private void commitTransaction(int sequence) {
    addEvent(sequence, State.OPEN);
    logCommit(sequence, GROUP_ID);
    addEvent(sequence, State.COMMITTED);
  }

  private void addEvent(int sequence, State state) {
    partitionLog.add(new PartitionEvent(partitionLog.size() + 1, createId(sequence), state));
  }

  private void logCommit(int sequence, int groupId) {
    shardLog.add(new CommitSummary(createId(sequence), 1, new int[] {groupId}));
  }

  private static TransactionId createId(int sequence) {
    return new TransactionId(7, 1, 0, sequence);
  }

  private static String formatHandle(int sequence) {
    return new TransactionHandle(CLUSTER_ID, createId(sequence)).toString();
  }

  @Override
  public MarkerPage readMarkers(int nodeId, int groupId, long firstIndex) {
    long index = Math.max(firstIndex, partitionStartIndex);
    PartitionEvent event = partitionLog.get((int) index - 1);
    return new MarkerPage(
        0,
        ErrorCode.NONE,
        index,
        index + 1,
        partitionLog.size(),
        /* isServing= */ true,
        event == null ? List.of() : List.of(event),
        event == null ? List.of(index) : List.of(),
        index == 1 ? formerGroupId : 0);
  }

  @Override
  public CommitPage readCommits(int shard, long firstIndex) {
    shardReadCount += firstIndex == 0 ? 1 : 0;
    long index = Math.max(firstIndex, shardStartIndex);
    return new CommitPage(
        0, ErrorCode.NONE, index + 1, shardLog.size(), List.of(shardLog.get((int) index - 1)));
  }

  @Override
  public DecisionStates readDecisions(int shard, List<TransactionId> ids) {
    return new DecisionStates(
        0,
        ErrorCode.NONE,
        ids.stream().map(id -> State.COMMITTED).toList(),
        IntStream.range(0, ids.size())
            .filter(index -> lostOutcomeIds.contains(ids.get(index)))
            .boxed()
            .toList());
  }
}
