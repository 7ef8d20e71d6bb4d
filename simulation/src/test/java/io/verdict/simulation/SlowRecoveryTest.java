package io.verdict.simulation;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertAll;

import io.verdict.client.Aborted;
import io.verdict.protocol.log.GroupIds;
import io.verdict.protocol.message.Message;
import io.verdict.protocol.message.RaftMessage;
import io.verdict.server.partition.Partition;
import io.verdict.testkit.history.Event.Api;
import io.verdict.testkit.history.Event.Intent;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletionException;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

/**
 * Time limits while a quorum needs a node that starts or copies slowly. Each expected failure has a
 * passing control that differs only in the size of the delay. All times are simulated.
 */
class SlowRecoveryTest {
  private static final Duration RESOLUTION_LIMIT = ofSeconds(10);
  private static final Duration BLOCKING_LIMIT =
      Duration.ofMillis(Scenario.TRANSACTION_TIMEOUT_MILLIS).plusSeconds(15);
  private static final Duration RECOVERY_TIMEOUT = Duration.ofMinutes(5);
  private static final Duration TRANSFER_TIME_PER_ENTRY = Duration.ofMillis(20);

  /** So small that the delay of each message limits the transfer rate. */
  private static final int MAX_IN_FLIGHT_BYTES = 256;

  private final Scenario scenario = Scenario.startClusterWithSmallAppends(MAX_IN_FLIGHT_BYTES);
  private final SimulatedCluster cluster = scenario.cluster;

  @Test
  void resolvesInTimeAfterAShortStartup() {
    assertThat(measureResolutionAfterRestart(ofSeconds(7))).isLessThan(RESOLUTION_LIMIT);
  }

  @Test
  @ExpectedToFail(
      value = "late-resolution-after-restart: a node listens before it starts its components",
      withExceptions = MultipleFailuresError.class)
  void resolvesInTimeAfterALongStartup() {
    var actual = measureResolutionAfterRestart(ofSeconds(11));
    assertAll(() -> assertThat(actual).isLessThan(RESOLUTION_LIMIT));
  }

  @Test
  void resolvesInTimeWithASmallControllerBacklog() {
    assertThat(measureResolutionWithBacklog(ofSeconds(1))).isLessThan(RESOLUTION_LIMIT);
  }

  @Test
  @ExpectedToFail(
      value = "lagging-controller-delays-resolution: a voter stores its backlog first",
      withExceptions = {MultipleFailuresError.class, CompletionException.class})
  void resolvesInTimeWithALargeControllerBacklog() {
    var actual = measureResolutionWithBacklog(ofSeconds(60));
    assertAll(() -> assertThat(actual).isLessThan(RESOLUTION_LIMIT));
  }

  @Test
  void unblocksReadersInTimeDuringARebuildWithASmallBacklog() {
    assertThat(measureBlockingDuringRebuild(ofSeconds(1))).isLessThan(BLOCKING_LIMIT);
  }

  @Test
  @ExpectedToFail(
      value = "rebuild-stalls-partitions: a new leader needs the lagging voter",
      withExceptions = MultipleFailuresError.class)
  void unblocksReadersInTimeDuringARebuildWithALargeBacklog() {
    var actual = measureBlockingDuringRebuild(ofSeconds(60));
    assertAll(() -> assertThat(actual).isLessThan(BLOCKING_LIMIT));
  }

  @Test
  void keepsTheAppointeeWhileTheLaggingVoterCatchesUp() {
    int groupId = cluster.getMetadata().getTopic(Topics.PERMANENT.get(0)).groupIds()[0];
    int previousEpoch = cluster.getMetadata().getPartition(groupId).leaderEpoch();

    assertThat(measureBlockingDuringRebuild(ofSeconds(12))).isLessThan(BLOCKING_LIMIT);

    assertThat(cluster.getMetadata().getPartition(groupId).leaderEpoch())
        .isEqualTo(previousEpoch + 1);
  }

  /** Restarts all nodes, which do nothing for {@code startupDelay} after binding their ports. */
  private Duration measureResolutionAfterRestart(Duration startupDelay) {
    CheckoutAttempt attempt = abandonTransaction();
    cluster.nodes.forEach(SimulatedNode::killProcess);
    for (SimulatedNode node : cluster.nodes) {
      node.startProcess();
      scenario.waitUntil(ofSeconds(1), () -> node.getDirectoryId() != 0);
      assertThat(node.isServing()).isFalse();
      node.getProcess().pauseFor(startupDelay);
    }
    return measureResolution(attempt);
  }

  /** Makes the shard's majority depend on a controller that missed {@code downtime} of commits. */
  private Duration measureResolutionWithBacklog(Duration downtime) {
    List<SimulatedNode> followers = listFollowers(GroupIds.getShardGroupId(0));
    createBacklog(followers.get(0), downtime);
    CheckoutAttempt attempt = abandonTransaction();
    limitTransferRate();
    followers.get(0).startProcess();
    scenario.runFor(ofSeconds(1));
    followers.get(1).killProcess();
    return measureResolution(attempt);
  }

  /**
   * Restarts a partition's leader and erases a follower, while the other has missed {@code
   * downtime} of commits.
   */
  private Duration measureBlockingDuringRebuild(Duration downtime) {
    int groupId = cluster.getMetadata().getTopic(Topics.PERMANENT.get(0)).groupIds()[0];
    SimulatedNode leader = cluster.findLeader(groupId);
    Partition partition = leader.findPartition(groupId);
    List<SimulatedNode> followers = listFollowers(groupId);
    createBacklog(followers.get(0), downtime);
    abandonTransaction();
    long endOffset = partition.getLogEndOffset();
    assertThat(partition.getLastStableOffset()).isLessThan(endOffset);
    limitTransferRate();
    followers.get(1).eraseDisk();
    leader.killProcess();
    cluster.startNodes();
    return measureTimeUntil(
        scenario.context.getNowNanos(), () -> getLastStableOffset(groupId) >= endOffset);
  }

  /** Returns -1 if the partition has no leader. */
  private long getLastStableOffset(int groupId) {
    SimulatedNode leader = cluster.findLeader(groupId);
    return leader == null ? -1 : leader.findPartition(groupId).getLastStableOffset();
  }

  private List<SimulatedNode> listFollowers(int groupId) {
    SimulatedNode leader = cluster.findLeader(groupId);
    return cluster.getHosts(groupId).stream().filter(node -> !node.equals(leader)).toList();
  }

  private void createBacklog(SimulatedNode node, Duration downtime) {
    node.killProcess();
    scenario.runFor(ofSeconds(3));
    new CommitLoad(scenario).measureLatencies(downtime);
  }

  private CheckoutAttempt abandonTransaction() {
    CheckoutAttempt attempt =
        scenario.startCheckout(scenario.openProducer(), Api.TRANSACTION, Intent.ABANDON);
    scenario.runFor(Duration.ofMillis(500));
    return attempt;
  }

  private void limitTransferRate() {
    scenario.simulation.setInterceptor(
        (source, target, message) -> getEntryCount(message) * TRANSFER_TIME_PER_ENTRY.toNanos());
  }

  private static int getEntryCount(Message message) {
    if (message instanceof RaftMessage.Append append) {
      return append.entries().size();
    }
    return message instanceof RaftMessage.FetchedEntries fetched ? fetched.entries().size() : 0;
  }

  private Duration measureResolution(CheckoutAttempt attempt) {
    long startNanos = scenario.context.getNowNanos();
    var outcome = scenario.resolveHandle(attempt);
    Duration duration = measureTimeUntil(startNanos, outcome::isDone);
    assertThat(outcome.join()).isInstanceOf(Aborted.class);
    return duration;
  }

  private Duration measureTimeUntil(long startNanos, BooleanSupplier condition) {
    scenario.waitUntil(RECOVERY_TIMEOUT, condition);
    return Duration.ofNanos(scenario.context.getNowNanos() - startNanos);
  }
}
