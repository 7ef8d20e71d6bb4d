package io.verdict.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.verdict.protocol.net.Versions;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** At cluster version 4, a promoted standby aborts the open transactions of Kafka producers. */
class Version4PromotionTest extends BackupFixture {
  private SimulatedStandby standby;

  @Override
  int getMaxClusterVersion() {
    return Versions.V4;
  }

  @BeforeEach
  void startStandby() {
    commitKey(TOPIC, "kept");
    var unused = archiver.startRun(Duration.ofSeconds(1), null);
    scenario.runFor(Duration.ofSeconds(2));
    standby = new SimulatedStandby(scenario.context, cluster, store, "standby");
    standby.startNodes();
    scenario.runFor(Duration.ofSeconds(3));
  }

  @Test
  void refusesAPlannedPromotionBeforeTheFenceButAllowsAnUnplannedOne() {
    assertThatThrownBy(() -> standby.promoteStandby(/* isPlanned= */ true))
        .hasMessageContainingAll("needs cluster version 5", "release 0.5");

    commitKey(TOPIC, "later");
    scenario.runFor(Duration.ofSeconds(3));
    assertThat(cluster.getMetadata().isFenced()).isFalse();
    assertThat(standby.promoteStandby(/* isPlanned= */ false).isLossless()).isFalse();
    assertThat(readRecords(standby.startCluster(), TOPIC).values())
        .containsExactly("kept", "later");
  }

  /** A promotion of release 0.4 was interrupted after its fence. */
  @Test
  void completesThePromotionOfAFencedPrimary() {
    var origin = findNewestPoint().origin();
    clients.waitFor(archiver.startFence(origin));

    assertThat(standby.promoteStandby(/* isPlanned= */ true).isLossless()).isTrue();
    assertThat(readRecords(standby.startCluster(), TOPIC).values()).containsExactly("kept");
  }
}
