package io.verdict.server.raft.core;

import static io.verdict.server.raft.core.RaftTestCluster.DROP_NOTHING;
import static io.verdict.server.raft.core.RaftTestCluster.PARTITION;
import static org.assertj.core.api.Assertions.assertThat;

import io.verdict.protocol.log.GroupIds;
import io.verdict.protocol.log.LogEntry;
import io.verdict.protocol.log.ReplicaId;
import io.verdict.protocol.message.RaftMessage.Append;
import io.verdict.server.raft.Membership;
import io.verdict.server.raft.RaftConfig;
import io.verdict.server.raft.Replica;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Interleavings that break an obvious implementation. The nodes A to E have the ids 0 to 4. */
class RaftRaceTest {
  private static final int A = 0;
  private static final int B = 1;
  private static final int C = 2;
  private static final int D = 3;
  private static final int E = 4;

  private final RaftTestCluster cluster = new RaftTestCluster(1, 5, RaftConfig.DEFAULT);

  private RaftReplica getReplica(int nodeId) {
    return cluster.getReplica(nodeId, PARTITION);
  }

  private void connectOnly(Integer... nodeIds) {
    List<Integer> ids = List.of(nodeIds);
    cluster.filter =
        (sourceId, targetId, message) -> !ids.contains(sourceId) || !ids.contains(targetId);
  }

  private void changeVoters(Replica leader, int... nodeIds) {
    leader.setTargetVoters(nodeIds);
    cluster.waitUntil(() -> leader.getVoters().equals(cluster.getReplicaIds(nodeIds)));
  }

  private void assertCannotLead(int nodeId, long term) {
    getReplica(nodeId).acceptAppointment(term);
    cluster.runForMillis(5000);
    assertThat(getReplica(nodeId).getLeader()).isNull();
  }

  @Test
  void raceRestartedLeaderDoesNotReuseItsTermAfterLosingASentEntry() {
    cluster.foundGroup(PARTITION, A, B, C);
    Replica leader = cluster.appointLeader(PARTITION, A, 1);
    cluster.runForMillis(100);
    cluster.getNode(A).stallDisk(Duration.ofSeconds(1));
    cluster.commitCommands(leader, 1);
    cluster.getNode(A).restart();
    assertThat(getReplica(A).getLastIndex()).isEqualTo(leader.getLastIndex() - 1);

    assertCannotLead(A, 1);

    cluster.appointLeader(PARTITION, A, 2);
    assertThat(cluster.getNode(A).getCommandCount(PARTITION)).isEqualTo(1);
  }

  /** Leaves B with the membership ABC, C with a later one, and an entry on A and D only. */
  private void replaceCByDWithoutB() {
    cluster.foundGroup(PARTITION, A, B, C);
    cluster.getNode(D).openReplica(PARTITION, List.of());
    RaftReplica leader = cluster.appointLeader(PARTITION, A, 1);
    cluster.runForMillis(500);
    connectOnly(A, C, D);
    changeVoters(leader, A, B, C, D);
    // The planner would wait for B to catch up, but safety must not depend on that policy.
    Membership next =
        leader.getReplicaLog().getMembership().removeVoter(getReplica(C).getMember(), false);
    leader.getLeader().appendEntry(LogEntry.Type.MEMBERSHIP, next.encode());
    leader.setTargetVoters(new int[] {A, B, D});
    cluster.waitUntil(() -> leader.getVoters().equals(cluster.getReplicaIds(A, B, D)));
    cluster.commitCommands(leader, 1);
  }

  @Test
  void raceStaleAppointeeMustFenceAMajorityOfTheAdoptedMembership() {
    replaceCByDWithoutB();
    connectOnly(B, C);

    assertCannotLead(B, 2);

    connectOnly(B, C, D);
    cluster.waitUntil(getReplica(B)::isLeader);
    assertThat(cluster.getNode(B).getCommandCount(PARTITION)).isEqualTo(1);
  }

  @Test
  void recreatedReplicaDoesNotCountAsItsDeletedPredecessor() {
    replaceCByDWithoutB();
    cluster.getNode(C).deleteReplica(PARTITION);
    cluster.getNode(C).openReplica(PARTITION, List.of());
    connectOnly(B, C);

    assertCannotLead(B, 2);
  }

  @Test
  void wipedReplicaDoesNotCompleteAnAppointeesMajority() {
    cluster.foundGroup(PARTITION, A, B, C);
    List<ReplicaId> founders = cluster.getReplicaIds(A, B, C);
    connectOnly(A, C);
    cluster.commitCommands(cluster.appointLeader(PARTITION, A, 1), 1);
    cluster.getNode(C).replaceDisk();
    cluster.getNode(C).start();
    cluster.getNode(C).openReplica(PARTITION, founders);
    cluster.getNode(A).kill();
    cluster.filter = DROP_NOTHING;

    assertCannotLead(B, 2);
    assertCannotLead(C, 3);

    cluster.getNode(A).start();
    cluster.waitUntil(() -> getReplica(C).getVoters().equals(cluster.getReplicaIds(A, B, C)));
    assertThat(cluster.getNode(C).getCommandCount(PARTITION)).isEqualTo(1);
  }

  @Test
  void wipedReplicaDoesNotCompleteACandidatesMajority() {
    cluster.foundGroup(GroupIds.METADATA, A, B, C);
    List<ReplicaId> founders = cluster.getReplicaIds(A, B, C);
    connectOnly(A, C);
    cluster.commitCommands(
        cluster.waitForLeader(GroupIds.METADATA).getReplica(GroupIds.METADATA), 1);
    cluster.getNode(C).replaceDisk();
    cluster.getNode(C).start();
    cluster.getNode(C).openReplica(GroupIds.METADATA, founders);
    cluster.getNode(A).kill();
    cluster.filter = DROP_NOTHING;

    cluster.runForMillis(10_000);
    assertThat(cluster.getElectionCount()).isEqualTo(1);

    cluster.getNode(A).start();
    Replica wiped = cluster.getReplica(C, GroupIds.METADATA);
    cluster.waitUntil(() -> wiped.getVoters().equals(cluster.getReplicaIds(A, B, C)));
    assertThat(cluster.getNode(C).getCommandCount(GroupIds.METADATA)).isEqualTo(1);
  }

  @Test
  void syncOfTruncatedEntriesDoesNotAcknowledgeTheirReplacements() {
    cluster.foundGroup(PARTITION, A, B, C, D, E);
    Replica firstLeader = cluster.appointLeader(PARTITION, A, 1);
    cluster.runForMillis(500);
    cluster.getNode(B).stallDisk(Duration.ofSeconds(1));
    connectOnly(A, B);
    for (int i = 0; i < 5; i++) {
      firstLeader.appendEntry(cluster.createCommand());
    }
    cluster.runForMillis(10);
    connectOnly(B, C, D, E);
    Replica secondLeader = cluster.appointLeader(PARTITION, C, 2);
    cluster.commitCommands(secondLeader, 1);
    cluster.runForMillis(500);
    assertThat(getReplica(B).getLastIndex()).isEqualTo(secondLeader.getLastIndex());

    cluster.waitUntil(
        () ->
            getReplica(B).getReplicaLog().getSyncedIndex() > 1
                || secondLeader.getReplicaLag(B) == 0);
    assertThat(cluster.getNode(B).disk.durableLogs.get(PARTITION).entries)
        .extracting(LogEntry::term)
        .startsWith(1L, 2L);
    cluster.waitUntil(() -> secondLeader.getReplicaLag(B) == 0);
    assertThat(cluster.getNode(B).disk.durableLogs.get(PARTITION).entries)
        .extracting(LogEntry::term)
        .containsExactly(1L, 2L, 2L);
  }

  @Test
  void truncatedMembershipNoLongerCounts() {
    cluster.foundGroup(PARTITION, A, B, C);
    cluster.getNode(D).openReplica(PARTITION, List.of());
    RaftReplica leader = cluster.appointLeader(PARTITION, A, 1);
    cluster.runForMillis(500);
    connectOnly(A, D);
    leader.setTargetVoters(new int[] {A, B, C, D});
    cluster.waitUntil(() -> leader.getReplicaLog().getMembership().voters().size() == 4);
    connectOnly(B, C);
    cluster.appointLeader(PARTITION, B, 2);

    connectOnly(A, B, C);
    cluster.waitUntil(() -> leader.getAppliedIndex() == 2);

    assertThat(leader.getReplicaLog().getMembership().voters()).hasSize(3);
  }

  @Test
  void snapshotDoesNotReplaceALogThatContainsIt() {
    cluster.foundGroup(PARTITION, A, B, C);
    Replica leader = cluster.appointLeader(PARTITION, C, 1);
    cluster.commitCommands(leader, 5);
    cluster.runForMillis(500);
    cluster.compactLog(getReplica(B));
    cluster.commitCommands(leader, 5);
    connectOnly(A, B);
    leader.appendEntry(cluster.createCommand());
    cluster.commitCommands(cluster.appointLeader(PARTITION, B, 2), 1);
    cluster.getNode(C).restart();
    connectOnly(B, C);

    Replica appointee = cluster.appointLeader(PARTITION, C, 3);

    assertThat(appointee.getLogReader().getBaseIndex()).isZero();
    assertThat(cluster.getNode(C).getCommandCount(PARTITION)).isEqualTo(11);
  }

  @Test
  void reassignmentKeepsAReachableVoterWhileATargetIsDown() {
    cluster.foundGroup(PARTITION, A, B, C);
    cluster.getNode(D).openReplica(PARTITION, List.of());
    Replica leader = cluster.appointLeader(PARTITION, A, 1);
    cluster.getNode(B).kill();

    leader.setTargetVoters(new int[] {A, B, D});
    cluster.runForMillis(5000);
    assertThat(leader.getVoters()).isEqualTo(cluster.getReplicaIds(A, B, C, D));

    cluster.getNode(B).start();
    cluster.getNode(B).openReplica(PARTITION, cluster.getReplicaIds(A, B, C));
    changeVoters(leader, A, B, D);
  }

  /** Figure 8 of the Raft paper. */
  @Test
  void entryOfAnEarlierTermDoesNotCommitByBeingOnAMajority() {
    cluster.foundGroup(PARTITION, A, B, C);
    Replica leader = cluster.appointLeader(PARTITION, A, 1);
    cluster.runForMillis(500);
    connectOnly(A);
    long earlierIndex = leader.appendEntry(new byte[cluster.config.maxMessageBytes()]);
    cluster.runForMillis(10);
    cluster.filter =
        (sourceId, targetId, message) ->
            message instanceof Append append
                && append.entries().stream().anyMatch(entry -> entry.term() == 2);

    leader.acceptAppointment(2);
    cluster.runForMillis(2000);

    assertThat(getReplica(B).getReplicaLog().getSyncedIndex()).isEqualTo(earlierIndex);
    assertThat(leader.getAppliedIndex()).isLessThan(earlierIndex);
  }

  @Test
  void replacedLeaderIsNotConfirmed() {
    cluster.foundGroup(PARTITION, A, B, C);
    Replica oldLeader = cluster.appointLeader(PARTITION, A, 1);
    cluster.runForMillis(500);
    connectOnly(B, C);
    cluster.commitCommands(cluster.appointLeader(PARTITION, B, 2), 1);
    assertThat(oldLeader.hasQuorum()).isTrue();

    List<Boolean> results = new ArrayList<>();
    oldLeader.confirmLeadership(results::add);
    getReplica(B).confirmLeadership(results::add);
    cluster.waitUntil(() -> results.size() == 2);

    assertThat(results).containsExactly(true, false);
  }

  @ParameterizedTest
  @ValueSource(ints = {B, C})
  void takeoverNeedsTwoRoundTripsWhicheverReplicaIsAhead(int aheadNodeId) {
    cluster.foundGroup(PARTITION, A, B, C);
    Replica leader = cluster.appointLeader(PARTITION, A, 1);
    cluster.runForMillis(500);
    cluster.filter = (sourceId, targetId, message) -> sourceId == A && targetId != aheadNodeId;
    cluster.commitCommands(leader, 1);
    cluster.getNode(A).kill();
    cluster.simulator.getNetwork().setDelay(Duration.ofMillis(50), Duration.ofMillis(51));

    getReplica(B).acceptAppointment(2);
    cluster.runForMillis(250);

    assertThat(getReplica(B).isLeader()).isTrue();
    assertThat(cluster.getNode(B).getCommandCount(PARTITION)).isEqualTo(1);
  }

  @Test
  void preparedTakeoverNeedsOneRoundTripAfterItsAppointment() {
    cluster.foundGroup(PARTITION, A, B, C);
    Replica leader = cluster.appointLeader(PARTITION, A, 1);
    cluster.runForMillis(500);
    cluster.filter = (sourceId, targetId, message) -> sourceId == A && targetId == B;
    cluster.commitCommands(leader, 1);
    cluster.getNode(A).kill();
    cluster.simulator.getNetwork().setDelay(Duration.ofMillis(50), Duration.ofMillis(51));
    getReplica(B).prepareAppointment(2);
    cluster.runForMillis(120);

    getReplica(B).acceptAppointment(2);
    cluster.runForMillis(120);

    assertThat(getReplica(B).isLeader()).isTrue();
    assertThat(cluster.getNode(B).getCommandCount(PARTITION)).isEqualTo(1);
  }

  @Test
  void replicaWhoseProposalIsLostFollowsTheAppointeeOfThatTerm() {
    cluster.foundGroup(PARTITION, A, B, C);
    cluster.appointLeader(PARTITION, A, 1);
    cluster.runForMillis(500);
    cluster.getNode(A).kill();
    getReplica(B).prepareAppointment(2);
    cluster.runForMillis(1000);
    assertThat(getReplica(B).getLeader()).isNull();

    cluster.commitCommands(cluster.appointLeader(PARTITION, C, 2), 1);

    assertThat(getReplica(B).getLeaderId()).isEqualTo(C);
  }

  @Test
  void fenceIsAnsweredOnlyAfterItsTermIsDurable() {
    cluster.foundGroup(PARTITION, A, B, C);
    cluster.appointLeader(PARTITION, A, 1);
    cluster.runForMillis(500);
    cluster.getNode(A).kill();
    cluster.getNode(C).stallDisk(Duration.ofSeconds(10));

    assertCannotLead(B, 2);
  }

  @Test
  void voteIsGrantedOnlyAfterItIsDurable() {
    cluster.getNode(B).stallDisk(Duration.ofSeconds(20));
    cluster.getNode(C).stallDisk(Duration.ofSeconds(20));
    cluster.foundGroup(GroupIds.METADATA, A, B, C);

    cluster.runForMillis(19_000);
    assertThat(cluster.getElectionCount()).isZero();

    cluster.waitForLeader(GroupIds.METADATA);
  }

  @Test
  void candidateLeadsOnlyAfterItsOwnVoteIsDurable() {
    cluster.getNode(A).stallDisk(Duration.ofSeconds(20));
    cluster.foundGroup(GroupIds.METADATA, A, B, C);

    assertThat(cluster.waitForLeader(GroupIds.METADATA).nodeId).isNotEqualTo(A);
    assertThat(cluster.getNode(A).host.getElectionCount()).isZero();
  }
}
