package io.verdict.server.raft.core;

import static io.verdict.server.raft.core.RaftTestCluster.DROP_NOTHING;
import static io.verdict.server.raft.core.RaftTestCluster.PARTITION;
import static io.verdict.server.raft.core.RaftTestCluster.SHARD;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.verdict.protocol.ErrorCode;
import io.verdict.protocol.message.Message;
import io.verdict.protocol.message.RaftMessage.Append;
import io.verdict.protocol.message.RaftMessage.AppendResponse;
import io.verdict.protocol.message.RaftMessage.GroupMessage;
import io.verdict.protocol.message.RaftMessage.Heartbeat;
import io.verdict.protocol.message.RaftMessage.SnapshotChunk;
import io.verdict.server.raft.RaftConfig;
import io.verdict.server.raft.Replica;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Replication, flow control and catch-up on three nodes. All durations are in simulated time. */
class RaftReplicationTest {
  private final List<Message> messages = new ArrayList<>();
  private RaftTestCluster cluster;

  private Replica startPartition(RaftConfig config) {
    cluster = new RaftTestCluster(1, 3, config);
    cluster.foundGroup(PARTITION, 0, 1, 2);
    Replica leader = cluster.appointLeader(PARTITION, 0, 1);
    cluster.runForMillis(1000);
    return leader;
  }

  private void recordMessages() {
    cluster.filter = (sourceId, targetId, message) -> !messages.add(message);
  }

  private <T> List<T> getMessages(Class<T> type) {
    return messages.stream().filter(type::isInstance).map(type::cast).toList();
  }

  private void waitUntilApplied(int nodeId, Replica leader) {
    Replica follower = cluster.getReplica(nodeId, leader.getGroupId());
    cluster.waitUntil(() -> follower.getAppliedIndex() == leader.getLastIndex());
  }

  @Test
  void sendsOneAppendPerFollowerAndIterationAndReportsWalPositions() {
    Replica leader = startPartition(RaftConfig.DEFAULT);
    recordMessages();

    cluster.commitCommands(leader, 100);
    cluster.runForMillis(10);

    assertThat(getMessages(Append.class)).hasSize(2).allMatch(a -> a.entries().size() == 100);
    assertThat(cluster.getNode(0).witnessedPositions)
        .containsEntry(1, cluster.getNode(1).store.getSyncedWalPosition());
  }

  @Test
  void followerOfBusyPartitionAppliesInBatchesOf200Millis() {
    Replica leader = startPartition(RaftConfig.DEFAULT);
    Replica follower = cluster.getReplica(1, PARTITION);
    Set<Long> appliedIndexes = new HashSet<>();

    for (int i = 0; i < 100; i++) {
      leader.appendEntry(cluster.createCommand());
      cluster.runForMillis(10);
      appliedIndexes.add(follower.getAppliedIndex());
      assertThat(leader.getLastIndex() - follower.getAppliedIndex()).isBetween(1L, 22L);
    }

    assertThat(appliedIndexes).hasSize(5);
    cluster.runForMillis(250);
    assertThat(follower.getAppliedIndex()).isEqualTo(leader.getLastIndex());
  }

  @Test
  void followerAppliesLargeEntriesAtOnce() {
    Replica leader = startPartition(RaftConfig.DEFAULT);

    for (int i = 0; i < 5; i++) {
      leader.appendEntry(Arrays.copyOf(cluster.createCommand(), 32 << 10));
      cluster.runForMillis(10);
      assertThat(cluster.getReplica(1, PARTITION).getAppliedIndex())
          .isEqualTo(leader.getLastIndex() - 1);
    }
  }

  @Test
  void sendsOneBatchEachWayForAllGroups() {
    cluster = new RaftTestCluster(1, 3, RaftConfig.DEFAULT);
    List<Replica> leaders = new ArrayList<>();
    for (int groupId = PARTITION; groupId < PARTITION + 20; groupId++) {
      cluster.foundGroup(groupId, 0, 1, 2);
      leaders.add(cluster.appointLeader(groupId, 0, 1));
    }
    cluster.runForMillis(1000);

    leaders.forEach(leader -> leader.appendEntry(cluster.createCommand()));
    cluster.runForMillis(20);

    assertThat(leaders).allMatch(leader -> leader.getAppliedIndex() == leader.getLastIndex());
    assertThat(cluster.nodes.stream().map(node -> node.batchCount)).containsExactly(2, 1, 1);
  }

  @Test
  void appointeeAdoptsEntriesThatAFollowerHasOnlyStaged() {
    Replica leader = startPartition(RaftConfig.DEFAULT);
    cluster.isolateNode(2);
    cluster.commitCommands(leader, 3);
    long committedIndex = leader.getAppliedIndex();
    assertThat(cluster.getNode(1).store.getLog(PARTITION).getLastIndex())
        .isLessThan(committedIndex);
    cluster.isolateNode(0);

    Replica successor = cluster.appointLeader(PARTITION, 2, 2);

    assertThat(successor.getMaxEntryTerm(committedIndex)).isEqualTo(1);
  }

  @Test
  void followerAppliesStagedEntriesWhileWritesContinue() {
    Replica leader = startPartition(RaftConfig.DEFAULT);
    cluster.commitCommands(leader, 1);
    long index = leader.getAppliedIndex();

    for (int i = 0; i < 30; i++) {
      cluster.commitCommands(leader, 1);
      cluster.runForMillis(10);
    }

    assertThat(cluster.getReplica(1, PARTITION).getAppliedIndex()).isGreaterThan(index);
  }

  @Test
  void lazyEntryRidesOnTheNextEntryOrIsSentWithin250Millis() {
    Replica leader = startPartition(RaftConfig.DEFAULT);
    long syncCount = cluster.getNode(0).store.getSyncCount();
    recordMessages();

    for (int i = 0; i < 50; i++) {
      leader.appendEntryLazily(cluster.createCommand());
      cluster.runForMillis(20);
      cluster.commitCommands(leader, 1);
    }
    cluster.runForMillis(5);
    assertThat(getMessages(Append.class)).hasSize(100).allMatch(a -> a.entries().size() == 2);
    assertThat(cluster.getNode(0).store.getSyncCount()).isEqualTo(syncCount + 50);

    long index = leader.appendEntryLazily(cluster.createCommand());
    cluster.runForMillis(250);
    assertThat(leader.getAppliedIndex()).isEqualTo(index);
  }

  @Test
  void thousandsOfGroupsFailOverTogetherAndThenAreSilent() {
    cluster = new RaftTestCluster(1, 3, RaftConfig.DEFAULT);
    List<Integer> groupIds = IntStream.range(PARTITION, PARTITION + 2100).boxed().toList();
    for (int groupId : groupIds) {
      cluster.foundGroup(groupId, 0, 1, 2);
      cluster.getReplica(groupId % 3, groupId).acceptAppointment(1);
    }
    cluster.runForMillis(1000);
    cluster.getNode(0).kill();
    long syncCount = cluster.getNode(1).store.getSyncCount();

    groupIds.stream()
        .filter(groupId -> groupId % 3 == 0)
        .forEach(groupId -> cluster.getReplica(1, groupId).acceptAppointment(2));
    cluster.runForMillis(20);
    assertThat(groupIds).allMatch(id -> cluster.findLeader(id).getReplica(id).hasQuorum());
    assertThat(cluster.getNode(1).store.getSyncCount() - syncCount).isLessThan(5);

    cluster.getNode(0).start();
    cluster.runForMillis(2000);
    recordMessages();
    cluster.runForMillis(10_000);
    assertThat(getMessages(GroupMessage.class)).isEmpty();
    // Each of 3 nodes probes 2 peers 20 times a second, whatever the number of groups.
    assertThat(getMessages(Heartbeat.class)).hasSizeBetween(1_150, 1_200);
    assertThat(groupIds).allMatch(id -> cluster.findLeader(id).getReplica(id).hasQuorum());
  }

  @Test
  void idleLeaderNoticesLostAndRestoredContact() {
    Replica leader = startPartition(RaftConfig.DEFAULT);

    cluster.isolateNode(0);
    cluster.runForMillis(1800);
    assertThat(leader.getAppendError()).isEqualTo(ErrorCode.NO_QUORUM);

    cluster.filter = DROP_NOTHING;
    cluster.runForMillis(400);
    assertThat(leader.getAppendError()).isEqualTo(ErrorCode.NONE);
  }

  @Test
  void idleLeaderLearnsOfItsSuccessorFromAFollower() {
    Replica leader = startPartition(RaftConfig.DEFAULT);
    cluster.filter = (sourceId, targetId, message) -> sourceId == 1 && targetId == 0;

    cluster.appointLeader(PARTITION, 1, 2);

    assertThat(leader.isLeader()).isFalse();
  }

  @Test
  void leaderThatCannotCommitLosesItsQuorum() {
    Replica leader = startPartition(RaftConfig.DEFAULT);
    cluster.getNode(1).stallDisk(Duration.ofSeconds(5));
    cluster.getNode(2).stallDisk(Duration.ofSeconds(5));

    leader.appendEntry(cluster.createCommand());
    cluster.runForMillis(2500);
    assertThat(leader.hasQuorum()).isTrue();
    cluster.runForMillis(1000);
    assertThat(leader.hasQuorum()).isFalse();
    cluster.runForMillis(1600);
    assertThat(leader.hasQuorum()).isTrue();
  }

  @Test
  void resendsALostAppendAndALostAcknowledgement() {
    Replica leader = startPartition(RaftConfig.DEFAULT);

    for (Class<?> lostType : List.of(Append.class, AppendResponse.class)) {
      cluster.filter = (sourceId, targetId, message) -> lostType.isInstance(message);
      long index = leader.appendEntry(cluster.createCommand());
      cluster.runForMillis(50);
      assertThat(leader.getAppliedIndex()).isLessThan(index);
      cluster.filter = DROP_NOTHING;
      cluster.runForMillis(300);
      assertThat(leader.getAppliedIndex()).isEqualTo(index);
    }
  }

  @Test
  void retriesFollowersThatCreateTheirReplicasLate() {
    cluster = new RaftTestCluster(1, 3, RaftConfig.DEFAULT);
    cluster.getNode(0).openReplica(PARTITION, cluster.getReplicaIds(0, 1, 2));
    Replica leader = cluster.getReplica(0, PARTITION);
    leader.acceptAppointment(1);

    for (int nodeId = 1; nodeId <= 2; nodeId++) {
      cluster.runForMillis(2000);
      cluster.getNode(nodeId).openReplica(PARTITION, cluster.getReplicaIds(0, 1, 2));
      cluster.runForMillis(900);
      assertThat(cluster.getReplica(nodeId, PARTITION).getAppliedIndex()).isEqualTo(1);
    }
  }

  @Test
  void boundsTheBytesInFlightAndTheUncommittedBytes() {
    RaftConfig config = RaftTestCluster.SMALL_LIMITS;
    Replica leader = startPartition(config);
    cluster.getNode(1).stallDisk(Duration.ofSeconds(1));
    cluster.getNode(2).stallDisk(Duration.ofSeconds(1));
    recordMessages();

    for (int i = 0; i < 500 && leader.getAppendError() == ErrorCode.NONE; i++) {
      leader.appendEntry(cluster.createCommand());
      cluster.runForMillis(1);
    }

    assertThat(leader.getAppendError()).isEqualTo(ErrorCode.OVERLOADED);
    assertThat(getMessages(Append.class).stream().mapToInt(a -> a.entries().size()).sum())
        .isEqualTo(2 * config.maxFollowerInFlightBytes() / (Long.BYTES + 16));
    waitUntilApplied(1, leader);
    assertThat(leader.getAppendError()).isEqualTo(ErrorCode.NONE);
  }

  @Test
  void backloggedOrFullFollowerStopsGrowingUntilItRecovers() {
    Replica leader = startPartition(RaftConfig.DEFAULT);
    MemoryDisk disk = cluster.getNode(2).disk;

    for (boolean full : List.of(false, true)) {
      long lastIndex = leader.getLastIndex();
      disk.full = full;
      disk.backlogged = !full;
      cluster.commitCommands(leader, 5);
      cluster.runForMillis(1000);
      assertThat(cluster.getReplica(2, PARTITION).getLastIndex()).isEqualTo(lastIndex);

      disk.full = false;
      disk.backlogged = false;
      waitUntilApplied(2, leader);
    }
  }

  @Test
  void followerResumesAtThePollAfterItsBacklog() {
    Replica leader = startPartition(RaftConfig.DEFAULT);
    MemoryDisk disk = cluster.getNode(2).disk;
    cluster.runForMillis(1000);
    disk.backlogged = true;
    cluster.commitCommands(leader, 1);
    cluster.runForMillis(10);

    disk.backlogged = false;
    cluster.runForMillis(110);

    assertThat(cluster.getReplica(2, PARTITION).getLastIndex()).isEqualTo(leader.getLastIndex());
  }

  @Test
  void leaderCountsTowardAMajorityOnlyAfterItsOwnSync() {
    Replica leader = startPartition(RaftConfig.DEFAULT);
    cluster.getNode(2).kill();
    cluster.getNode(0).stallDisk(Duration.ofMillis(200));

    long index = leader.appendEntry(cluster.createCommand());
    cluster.runForMillis(100);

    assertThat(leader.getReplicaLag(1)).isZero();
    assertThat(leader.getAppliedIndex()).isLessThan(index);
    cluster.waitUntil(() -> leader.getAppliedIndex() == index);
  }

  @Test
  void fullMajorityRefusesNewWorkButCommitsWhatTheLeaderStillAppends() {
    Replica leader = startPartition(RaftConfig.DEFAULT);
    cluster.getNode(1).disk.full = true;
    cluster.getNode(2).disk.full = true;
    cluster.runForMillis(300);

    assertThat(leader.getAppendError()).isEqualTo(ErrorCode.DISK_FULL);
    cluster.commitCommands(leader, 1);
  }

  @Test
  void catchesUpFromDiskAtTheConfiguredRate() {
    Replica leader = startPartition(RaftTestCluster.SMALL_LIMITS);
    cluster.getNode(2).kill();
    for (int i = 0; i < 1000; i++) {
      leader.appendEntry(new byte[384]);
      cluster.runForMillis(3);
    }
    long startNanos = cluster.simulator.getNowNanos();

    cluster.getNode(2).start();
    waitUntilApplied(2, leader);

    assertThat(NANOSECONDS.toMillis(cluster.simulator.getNowNanos() - startNanos))
        .isBetween(1950L, 2500L);
  }

  @Test
  void catchesUpBySnapshotAndExternalStateWhileRetentionWaits() {
    cluster = new RaftTestCluster(1, 3, RaftTestCluster.SMALL_LIMITS);
    cluster.foundGroup(SHARD, 0, 1, 2);
    Replica leader = cluster.waitForLeader(SHARD).getReplica(SHARD);
    cluster.getNode(2).kill();
    cluster.commitCommands(leader, 5000);
    cluster.compactLog(leader);
    long baseIndex = leader.getLogReader().getBaseIndex();
    recordMessages();

    cluster.getNode(2).start();
    cluster.waitUntil(() -> getMessages(SnapshotChunk.class).size() == 5);
    cluster.commitCommands(leader, 50);
    cluster.compactLog(leader);
    assertThat(leader.getLogReader().getBaseIndex()).isEqualTo(baseIndex);
    waitUntilApplied(2, leader);

    assertThat(cluster.getNode(2).getCommandCount(SHARD)).isEqualTo(5050);
    assertThat(cluster.getReplica(2, SHARD).getLogReader().getBaseIndex()).isEqualTo(baseIndex);
    cluster.waitUntil(() -> leader.getLogReader().getBaseIndex() == leader.getLastIndex());
  }

  @Test
  void appointeeBehindAllRetainedEntriesDownloadsASnapshot() {
    Replica leader = startPartition(RaftTestCluster.SMALL_LIMITS);
    cluster.getNode(2).kill();
    cluster.commitCommands(leader, 100);
    waitUntilApplied(1, leader);
    cluster.compactLog(cluster.getReplica(1, PARTITION));
    cluster.commitCommands(leader, 100);
    cluster.getNode(0).kill();
    cluster.getNode(2).start();

    Replica appointee = cluster.appointLeader(PARTITION, 2, 2);

    assertThat(appointee.getLogReader().getBaseIndex()).isEqualTo(101);
    assertThat(cluster.getNode(2).getCommandCount(PARTITION)).isEqualTo(200);
  }

  @Test
  void repairsACorruptRangeThatALaggingFollowerNeeds() {
    Replica leader = startPartition(RaftTestCluster.SMALL_LIMITS);
    cluster.getNode(1).kill();
    cluster.commitCommands(leader, 200);
    MemoryLogStore.Log log = cluster.getNode(0).store.getLog(PARTITION);
    log.corruptEntries(50, 120);

    cluster.getNode(1).start();
    waitUntilApplied(1, leader);

    assertThat(log.isCorrupt()).isFalse();
    assertThat(log.maxRepairBytes).isLessThan(2 * RaftTestCluster.SMALL_LIMITS.maxMessageBytes());
  }
}
