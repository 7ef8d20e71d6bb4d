package io.verdict.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.verdict.protocol.log.GroupIds;
import io.verdict.protocol.message.Message;
import io.verdict.protocol.message.NodeMessage.PositionReport;
import io.verdict.protocol.message.RaftMessage.Append;
import io.verdict.testkit.history.Event.Api;
import io.verdict.testkit.history.Event.Intent;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;

/** The traffic of a controller grows neither with the event loops nor with the requests. */
class ControllerPacketTest {
  private static final Duration REQUEST_INTERVAL = Duration.ofNanos(100_000);
  private static final int REQUEST_COUNT = 1_000;

  /**
   * 100 ms of requests at one round per millisecond, the later rounds, and the quorum's evidence.
   */
  private static final int MAX_APPEND_COUNT = 125;

  private final Scenario scenario = Scenario.startCluster(3, 3, 1);

  @Test
  void reportsItsPositionToEachNodeOncePerInterval() {
    CommitLoad load = new CommitLoad(scenario);
    String brokerHost = scenario.cluster.brokers.get(0).getProcess().getHost();
    String controllerHost = scenario.cluster.nodes.get(0).getProcess().getHost();
    Multiset<String> counts = countMessages(PositionReport.class::isInstance);

    load.measureLatencies(Duration.ofSeconds(5));

    assertThat(counts.count(controllerHost + ">" + brokerHost)).isBetween(10, 12);
    assertThat(counts.count(brokerHost + ">" + controllerHost)).isBetween(10, 12);
  }

  @Test
  void mergesTheConfirmationsOfManyLookups() {
    Resolver resolver = new Resolver(scenario.context, scenario.cluster, "resolver");
    List<CompletableFuture<?>> lookups = new ArrayList<>();

    checkAppendCount(() -> lookups.add(resolver.admin.lookupKeyAsync("key")));

    assertThat(lookups).allMatch(lookup -> lookup.isDone() && !lookup.isCompletedExceptionally());
  }

  @Test
  void mergesTheEntriesOfManyCommits() {
    SimulatedProducer producer = scenario.openProducer();
    scenario.commitTransaction(producer);

    checkAppendCount(() -> scenario.startCheckout(producer, Api.COMMIT_RECORDS, Intent.COMMIT));
  }

  private void checkAppendCount(Runnable startRequest) {
    scenario.runFor(Duration.ofSeconds(1));
    scenario.network.setDelay(Duration.ofMillis(2), Duration.ofNanos(2_010_000));
    Multiset<String> counts =
        countMessages(
            message -> message instanceof Append append && !GroupIds.isPartition(append.groupId()));

    for (int index = 0; index < REQUEST_COUNT; index++) {
      startRequest.run();
      scenario.runFor(REQUEST_INTERVAL);
    }
    scenario.runFor(Duration.ofMillis(20));

    assertThat(counts.entrySet().stream().mapToInt(Multiset.Entry::getCount).max().orElseThrow())
        .isBetween(MAX_APPEND_COUNT / 3, MAX_APPEND_COUNT);
  }

  /** Counts the further messages by "source>target", and appends by their group too. */
  private Multiset<String> countMessages(Predicate<Message> filter) {
    Multiset<String> counts = HashMultiset.create();
    scenario.network.setInterceptor(
        (sourceHost, targetHost, message) -> {
          if (filter.test(message)) {
            String suffix = message instanceof Append append ? ":" + append.groupId() : "";
            counts.add(sourceHost + ">" + targetHost + suffix);
          }
          return 0;
        });
    return counts;
  }
}
