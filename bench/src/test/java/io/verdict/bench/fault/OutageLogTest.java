package io.verdict.bench.fault;

import static org.assertj.core.api.Assertions.assertThat;

import io.verdict.testkit.history.Event;
import java.util.List;
import org.junit.jupiter.api.Test;

class OutageLogTest {
  private final OutageLog outages =
      new OutageLog(List.of(1, 2, 3), List.of(List.of(4, 5, 6), List.of(7, 8, 9)));

  @Test
  void recordsNothingForMinorities() {
    List.of(1, 4, 7).forEach(nodeId -> outages.addPossibleOutage(nodeId, 0, 100));
    outages.addPossibleOutage(2, 100, 200);

    assertThat(outages.createEvents()).isEmpty();
  }

  @Test
  void recordsOnlyTheOverlapOfMajorityOutages() {
    outages.addPossibleOutage(4, 0, 20);
    outages.addPossibleOutage(5, 10, 30);
    outages.addCertainOutage(1, 50, 80);
    outages.addCertainOutage(2, 60, 90);

    assertThat(outages.createEvents())
        .containsExactly(new Event.Disruption(10, 20), new Event.QuorumLoss(60, 80));
  }
}
