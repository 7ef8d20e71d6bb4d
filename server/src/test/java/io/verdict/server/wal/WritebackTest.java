package io.verdict.server.wal;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.verdict.protocol.log.LogEntry;
import io.verdict.server.raft.GroupLog;
import java.io.IOException;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** When the bytes of the WAL and of segments reach the disk. All times are simulated. */
final class WritebackTest {
  private static final int MIB = 1 << 20;
  private static final StorageConfig CONFIG = StorageConfig.createForHeap(320 * MIB);

  private final StorageFixture node = new StorageFixture();

  @Test
  void segmentIsSyncedBeforeItAccumulatesABurst() throws IOException {
    node.restart(CONFIG);

    for (int count = 0; count < 9; count++) {
      appendMebibyte(node.log);
    }

    assertThat(node.storage.getMetrics().checkpointCount()).isZero();
    assertThat(getSyncedSegmentMebibytes()).isEqualTo(8);
  }

  @Test
  void checkpointSpreadsItsSyncsUnlessTheDiskIsFull() throws IOException {
    node.restart(CONFIG);
    for (int count = 1; count <= 16; count++) {
      GroupLog log = node.store.createLog(StorageFixture.GROUP_ID + count, StorageFixture.BASE);
      log.attach(node);
      appendMebibyte(log);
    }
    node.setAppliedIndex(1);
    node.simulator.runUntil(() -> getSyncedSegmentMebibytes() > 0, ofSeconds(31));

    node.simulator.runFor(ofSeconds(1));
    assertThat(getSyncedSegmentMebibytes()).isBetween(4L, 7L);

    node.disk.limitUsableBytes(CONFIG.reserveBytes() / 2);
    node.simulator.runFor(ofSeconds(1));
    assertThat(node.storage.getMetrics().checkpointCount()).isOne();
  }

  @Test
  void queueOfFramesIsNoStall() throws IOException {
    node.restart(CONFIG);
    node.disk.stallFor(ofMillis(500));
    for (int count = 0; count < 3; count++) {
      node.log.append(count + 1, new LogEntry(1, LogEntry.Type.COMMAND, new byte[4 * MIB]));
      node.store.requestSync();
      node.simulator.runFor(ofMillis(1));
    }

    node.simulator.runUntil(() -> node.syncedNumber > 0, ofSeconds(1));
    node.disk.stallFor(ofMillis(500));
    node.simulator.runFor(ofMillis(100));

    assertThat(Duration.ofNanos(node.store.getStallNanos())).isBetween(ofMillis(90), ofMillis(110));
  }

  private void appendMebibyte(GroupLog log) {
    long index = log.getLastIndex() + 1;
    log.append(index, new LogEntry(1, LogEntry.Type.COMMAND, new byte[MIB]));
    assertThat(node.trySync()).isTrue();
    log.markApplied(index, index, index);
    node.simulator.runFor(ofMillis(20));
  }

  private long getSyncedSegmentMebibytes() {
    return (node.storage.getSyncedBytes() - node.storage.getSyncedWalPosition()) / MIB;
  }
}
