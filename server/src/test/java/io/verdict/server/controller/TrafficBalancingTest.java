package io.verdict.server.controller;

import static io.verdict.server.controller.ControllerCluster.FIRST_BROKER_ID;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.verdict.protocol.message.ControllerMessage.PartitionLoads;
import io.verdict.protocol.metadata.Impairment;
import io.verdict.protocol.metadata.PartitionMetadata;
import io.verdict.testkit.simulator.SimulatedNetwork;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Three brokers lead 20 partitions each. The test replaces their reports of the traffic. */
class TrafficBalancingTest {
  private static final int PARTITION_COUNT = 60;

  private ControllerCluster cluster = new ControllerCluster(1, 3);
  private PartitionMetadata hot;

  @BeforeEach
  void createTopic() {
    cluster
        .simulator
        .getNetwork()
        .setInterceptor(
            (source, target, message) ->
                message instanceof PartitionLoads loads
                        && loads.entriesPerSecondByGroupId().size() < PARTITION_COUNT
                    ? SimulatedNetwork.Interceptor.DROP
                    : 0);
    hot = cluster.createTopic(PARTITION_COUNT).getPartition(0);
  }

  @Test
  void movesTheOtherPartitionsOfAHotPartitionsLeaderOnce() {
    reportTraffic(950, 50, 90);

    assertThat(listLeadershipCounts()).containsExactly(8L, 26L, 26L);
    assertThat(cluster.countLeaderships(hot.leaderId())).isEqualTo(8);
    assertThat(cluster.getPartition(0).leaderEpoch()).isEqualTo(1);
    assertThat(cluster.getMaxLeaderEpoch()).isEqualTo(2);
  }

  @Test
  void restoresTheBalanceWhenThePartitionIsNoLongerHot() {
    reportTraffic(5_000, 50, 40);
    assertThat(cluster.countLeaderships(hot.leaderId())).isEqualTo(5);

    reportTraffic(50, 50, 60);

    assertThat(listLeadershipCounts()).allMatch(count -> count >= 16 && count <= 24);
  }

  @Test
  void ignoresALowRateASmallImbalanceAndABurst() {
    reportTraffic(700, 10, 40);
    reportTraffic(500, 50, 40);
    reportTraffic(2_000, 50, 4);
    reportTraffic(50, 50, 20);

    assertThat(cluster.getMaxLeaderEpoch()).isEqualTo(1);
  }

  @Test
  void demotesAThirdOfTheBrokersAtMost() {
    cluster = new ControllerCluster(1, 12);
    createTopic();
    reportTraffic(50, 50, 5);

    for (int index : new int[] {0, 3, 6, 9, 1}) {
      cluster.getNode(FIRST_BROKER_ID + index).process.setReportedLoss(index == 1 ? 100 : 30);
      reportTraffic(50, 50, 2);
    }

    assertThat(cluster.getMetadata().getImpairments())
        .filteredOn(Impairment::demoted)
        .extracting(Impairment::nodeId)
        .containsExactly(
            FIRST_BROKER_ID, FIRST_BROKER_ID + 3, FIRST_BROKER_ID + 6, FIRST_BROKER_ID + 9);
  }

  @Test
  void demotesAtMostAThirdOfALoadedClusterPerMinute() {
    cluster = new ControllerCluster(1, 12);
    createTopic();
    reportTraffic(50, 50, 5);
    Set<Integer> demotedIds = new TreeSet<>();

    for (int nodeId = FIRST_BROKER_ID; nodeId < FIRST_BROKER_ID + 12; nodeId++) {
      cluster.getNode(nodeId).process.setReportedLoss(30);
      reportTraffic(50, 50, 2);
      cluster.getMetadata().getImpairments().stream()
          .filter(Impairment::demoted)
          .forEach(impairment -> demotedIds.add(impairment.nodeId()));
      cluster.getNode(nodeId).process.setReportedLoss(0);
      reportTraffic(50, 50, 3);
    }

    assertThat(demotedIds).hasSize(4);
  }

  @ParameterizedTest
  @CsvSource({"3, 3", "4, 2"})
  void demotesThreeBrokersAtOnceOnlyIfTheyShareARack(int nodeIdStep, int expectedCount) {
    cluster = new ControllerCluster(1, 12);
    createTopic();
    reportTraffic(50, 50, 5);

    for (int index = 0; index < 3; index++) {
      cluster.getNode(FIRST_BROKER_ID + index * nodeIdStep).process.setReportedLoss(30);
    }
    reportTraffic(50, 50, 3);

    assertThat(cluster.getMetadata().getImpairments())
        .hasSize(3)
        .filteredOn(Impairment::demoted)
        .hasSize(expectedCount);
  }

  /** The traffic alone explains no delay: the leader's utilization must have risen too. */
  @ParameterizedTest
  @CsvSource({"1, 100, false", "40, 100, true", "40, 200, true"})
  void demotesAHotPartitionsLeaderOnlyWhenItIsSlowerThanItsLoadExplains(
      int loadedSeconds, int delayMillis, boolean isDemoted) {
    reportTraffic(5_000, 50, 41 - loadedSeconds);
    cluster.getNode(hot.leaderId()).process.setMessageCost(ofMillis(1));
    reportTraffic(5_000, 50, loadedSeconds);

    cluster
        .simulator
        .getNetwork()
        .setSendDelay(ControllerCluster.getHost(hot.leaderId()), ofMillis(delayMillis));
    reportTraffic(5_000, 50, 3);

    assertThat(cluster.getMetadata().getImpairments())
        .extracting(Impairment::nodeId, Impairment::demoted)
        .containsExactly(tuple(hot.leaderId(), isDemoted));
  }

  private void reportTraffic(long hotRate, long otherRate, int durationSeconds) {
    Map<Integer, Long> rates = new TreeMap<>();
    cluster
        .getMetadata()
        .getPartitions()
        .forEach(partition -> rates.put(partition.groupId(), otherRate));
    rates.put(hot.groupId(), hotRate);
    ControllerCluster.Node reporter = cluster.getNode(FIRST_BROKER_ID);
    for (int second = 0; second < durationSeconds; second++) {
      reporter
          .process
          .getLoops()
          .get(0)
          .execute(
              () -> ServiceReporter.sendToControllers(reporter.view, new PartitionLoads(rates)));
      cluster.simulator.runFor(ofSeconds(1));
    }
  }

  private List<Long> listLeadershipCounts() {
    return IntStream.range(0, 3)
        .mapToObj(index -> cluster.countLeaderships(FIRST_BROKER_ID + index))
        .sorted()
        .toList();
  }
}
