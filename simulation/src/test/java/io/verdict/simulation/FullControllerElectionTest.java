package io.verdict.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.verdict.testkit.history.Event.Api;
import io.verdict.testkit.history.Event.Intent;
import io.verdict.testkit.history.Event.Result;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Elections while the disks of a majority of the controllers are full. */
class FullControllerElectionTest {
  @Test
  void admitsNoTransactionUntilAMajorityHasSpace() {
    Scenario scenario = Scenario.startCluster(5, 3, 1);
    SimulatedProducer producer = scenario.openProducer();
    List<SimulatedNode> fullNodes = scenario.cluster.controllers.subList(2, 5);
    fullNodes.forEach(node -> node.disk.limitUsableBytes(64 << 20));
    scenario.runFor(Duration.ofSeconds(6));
    long previousElectionCount = scenario.getElectionCount();

    List<CheckoutAttempt> attempts = new ArrayList<>();
    for (int round = 0; round < 5; round++) {
      scenario.deposeLeaders();
      for (int count = 0; count < 100; count++) {
        attempts.add(scenario.startCheckout(producer, Api.TRANSACTION, Intent.COMMIT));
        scenario.runFor(Duration.ofMillis(20));
      }
    }

    assertThat(scenario.getElectionCount()).isGreaterThan(previousElectionCount + 5);
    assertThat(attempts).map(CheckoutAttempt::getProducerResult).containsOnly(Result.REFUSED);
    fullNodes.forEach(node -> node.disk.clearFaults());
    scenario.deposeLeaders();
    scenario.runFor(Duration.ofSeconds(3));
    scenario.commitTransaction(producer);
  }
}
