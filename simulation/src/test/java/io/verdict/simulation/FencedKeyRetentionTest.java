package io.verdict.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.verdict.client.Committed;
import io.verdict.protocol.transaction.Handle;
import io.verdict.protocol.transaction.KeyState;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** The key handles of a fenced primary whose keys expire. */
class FencedKeyRetentionTest extends BackupFixture {
  @Override
  Duration getKeyRetention() {
    return Duration.ofDays(1);
  }

  @Test
  void answersOnlyTheHandlesOfRetainedKeys() {
    Handle retained = clients.createKeyHandle("retained");
    Handle expiring = clients.createKeyHandle("expiring");
    commitKey(TOPIC, "retained");
    commitKey(TOPIC, "expiring");
    assertThat(clients.resolveHandle(retained)).isInstanceOf(Committed.class);
    clients.waitFor(archiver.startFence(archiver.createPoint().origin()));
    scenario.runFor(Duration.ofSeconds(3));

    var resolution = clients.admin.resolveOutcomeAsync(expiring);
    scenario.runFor(Duration.ofMinutes(2));

    assertThat(resolution).isCompletedExceptionally();
    assertThat(clients.resolveHandle(retained)).isInstanceOf(Committed.class);
    assertThat(clients.waitFor(clients.admin.lookupKeyAsync("expiring")).state())
        .isEqualTo(KeyState.COMMITTED);
  }
}
