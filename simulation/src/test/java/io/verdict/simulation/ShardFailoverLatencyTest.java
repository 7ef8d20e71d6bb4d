package io.verdict.simulation;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.verdict.protocol.log.GroupIds;
import io.verdict.simulation.FailoverTimeline.Step;
import io.verdict.simulation.StormModel.Sample;
import io.verdict.simulation.StormModel.Size;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Checkouts through the failovers of shards, while each message takes up to 50 ms. */
class ShardFailoverLatencyTest {
  @Test
  void pausedLeadersHoldBackTheReadersForUnder450Millis() {
    StormModel model = new StormModel(1, Size.SMALL).startJitter();
    List<Sample> samples = new ArrayList<>(model.runFor(ofSeconds(1)));
    List<FailoverTimeline> timelines = new ArrayList<>();
    for (int shard = 0; shard < 3; shard++) {
      SimulatedNode leader = model.cluster.findLeader(GroupIds.getShardGroupId(shard));
      timelines.add(new FailoverTimeline(model, shard, leader));
      leader.getProcess().pauseFor(ofSeconds(2));
      samples.addAll(model.runFor(ofSeconds(3)));
    }
    model.completeCheckouts();

    assertThat(timelines).allMatch(timeline -> timeline.getMillis(Step.RESOLVED) < 450);
    assertThat(StormModel.measureCheckouts(samples).getMaxMillis()).isLessThan(750);
    assertThat(StormModel.countFailures(samples)).isZero();
  }
}
