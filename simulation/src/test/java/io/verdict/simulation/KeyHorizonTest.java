package io.verdict.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.verdict.client.Aborted;
import io.verdict.client.Committed;
import io.verdict.client.KeyCoverage;
import io.verdict.client.VerdictProducer;
import io.verdict.protocol.ErrorCode;
import io.verdict.protocol.transaction.KeyState;
import io.verdict.server.coordinator.CoordinatorConfig;
import io.verdict.server.node.ComponentConfigs;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What the public clients say about a key whose commit has expired. */
class KeyHorizonTest {
  private static final Duration RETENTION = Duration.ofMinutes(1);

  private Scenario scenario;
  private OutcomeClients clients;
  private VerdictProducer<String, String> producer;
  private Instant creationTime;

  @BeforeEach
  void expireKey() {
    ComponentConfigs defaults = ComponentConfigs.DEFAULT;
    CoordinatorConfig coordinator =
        new CoordinatorConfig(RETENTION, RETENTION, Duration.ofHours(1), 1_000, 1_000, 1 << 20);
    scenario =
        new Scenario(
            new ClusterPlan(
                3,
                3,
                3,
                1,
                1,
                new ComponentConfigs(
                    defaults.storage(),
                    defaults.raft(),
                    defaults.controller(),
                    coordinator,
                    defaults.broker())));
    scenario.waitUntilReplicated();
    clients = new OutcomeClients(scenario);
    clients.createTopic();
    producer = clients.openProducer(null);
    creationTime = clients.getNow();
    clients.commitNewKey(producer, "expired");
    clients.waitFor(clients.admin.resolveKeyAsync("closed", creationTime));
    scenario.runFor(Duration.ofMinutes(3));
  }

  @Test
  void creationTimeOnlyWithholdsAnswers() {
    clients.assertWithheld(producer, "expired", creationTime, ErrorCode.EXPIRED);
    clients.assertWithheld(producer, "expired", Instant.MIN, ErrorCode.EXPIRED);
    assertThat(clients.waitFor(clients.admin.lookupKeyAsync("expired")).state())
        .isEqualTo(KeyState.NOT_FOUND);
    clients.waitFor(clients.admin.resolveKeyAsync("expired"));
    clients.assertWithheld(producer, "expired", creationTime, ErrorCode.EXPIRED);

    assertThat(clients.commitKey(producer, "closed", creationTime)).isInstanceOf(Aborted.class);
    Committed first =
        (Committed) clients.commitKey(producer, "new", clients.getNow().minusSeconds(50));
    for (Instant wrongTime : List.of(Instant.MIN, creationTime, Instant.MAX)) {
      assertThat(((Committed) clients.commitKey(producer, "new", wrongTime)).handle())
          .isEqualTo(first.handle());
    }
  }

  @Test
  void everyOtherNegativeAnswerStatesTheHorizon() {
    List<KeyCoverage> coverages =
        List.of(
            clients.waitFor(clients.admin.lookupKeyAsync("expired")).coverage(),
            clients.waitFor(clients.admin.resolveKeyAsync("expired")).coverage(),
            ((Aborted) clients.commitKey(producer, "expired", null)).keyCoverage(),
            ((Aborted) clients.resolveHandle(clients.createKeyHandle("expired"))).keyCoverage());

    for (KeyCoverage coverage : coverages) {
      assertThat(coverage.horizon())
          .isCloseTo(clients.getNow().minus(RETENTION), within(1, ChronoUnit.SECONDS));
    }
  }
}
