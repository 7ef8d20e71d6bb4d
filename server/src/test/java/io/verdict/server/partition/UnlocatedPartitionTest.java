package io.verdict.server.partition;

import static io.verdict.server.partition.BrokerFixture.GROUP_ID;
import static io.verdict.server.partition.BrokerFixture.TOPIC_ID;
import static org.assertj.core.api.Assertions.assertThat;

import io.verdict.protocol.metadata.MetadataDelta.RemoveTopic;
import io.verdict.protocol.metadata.MetadataDelta.SetUnlocatedGroups;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A recovery of release 0.3 marked the groups whose only copy a missed broker could hold. */
class UnlocatedPartitionTest {
  private final BrokerFixture fixture = new BrokerFixture();

  @Test
  void keepsAnUnplacedReplicaUntilItsMarkIsRemoved() {
    new ScriptedProducer(fixture, 7, 1).commitValues("a");

    fixture.publishChanges(
        new SetUnlocatedGroups(List.of(GROUP_ID, GROUP_ID + 1)), new RemoveTopic(TOPIC_ID));
    fixture.runForMillis(5_000);
    assertThat(fixture.getLeaderNode().findPartition()).isNotNull();

    fixture.publishChanges(new SetUnlocatedGroups(List.of()));
    fixture.restartNode(0);
    fixture.runForMillis(5_000);
    assertThat(fixture.getLeaderNode().findPartition()).isNull();
  }
}
