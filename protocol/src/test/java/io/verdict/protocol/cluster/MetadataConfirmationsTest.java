package io.verdict.protocol.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class MetadataConfirmationsTest {
  @Test
  void confirmsAnImageThatIsAlwaysOneAnnouncementBehind() {
    MetadataConfirmations confirmations = new MetadataConfirmations();
    List<Integer> confirmedStartTimes = new ArrayList<>();
    for (int startNanos : new int[] {5, 15, 25}) {
      confirmations.addRequest(startNanos, isConfirmed -> confirmedStartTimes.add(startNanos));
    }

    for (long version = 1; version <= 3; version++) {
      confirmations.recordAnnouncement(version, version * 10);
      confirmations.completeRequests(version - 1);
    }

    assertThat(confirmedStartTimes).containsExactly(5, 15);
    assertThat(confirmations.isCaughtUp()).isTrue();
  }
}
