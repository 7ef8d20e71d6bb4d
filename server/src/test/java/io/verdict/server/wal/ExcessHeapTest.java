package io.verdict.server.wal;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class ExcessHeapTest {
  private static final int ENTRY_BYTES = EntryCache.getHeapSize(StorageFixture.createEntry(1));

  private final StorageFixture fixture = new StorageFixture();

  @Test
  void countsUnappliedEntriesBeyondTheCacheUntilTheyAreApplied() throws IOException {
    fixture.restart(StorageConfig.TINY);
    fixture.appendEntries(1_000);
    fixture.waitForCheckpoint();
    assertThat(fixture.store.getExcessHeapBytes())
        .isEqualTo(1_000L * ENTRY_BYTES - StorageConfig.TINY.cacheBytes());

    fixture.applyEntries();
    fixture.waitForCheckpoint();

    assertThat(fixture.store.getExcessHeapBytes()).isZero();
  }

  @Test
  void countsCapturedEntriesUntilTheirCheckpointIsWritten() throws IOException {
    fixture.restart(StorageConfig.TINY);
    fixture.appendEntries(100);
    assertThat(fixture.trySync()).isTrue();
    fixture.simulator.runUntil(
        () -> fixture.store.getExcessHeapBytes() > 0, Duration.ofSeconds(10));

    fixture.applyEntries();
    assertThat(fixture.store.getExcessHeapBytes()).isEqualTo(100L * ENTRY_BYTES);

    fixture.waitForCheckpoint();
    assertThat(fixture.store.getExcessHeapBytes()).isZero();
  }
}
