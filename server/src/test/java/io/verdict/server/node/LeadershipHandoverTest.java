package io.verdict.server.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class LeadershipHandoverTest {
  @Test
  void completesForANodeThatDoesNotServeYet() {
    assertThat(LeadershipHandover.handOverLeaderships(List.of())).isTrue();
  }
}
