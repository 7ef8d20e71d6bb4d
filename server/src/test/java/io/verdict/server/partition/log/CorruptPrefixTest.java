package io.verdict.server.partition.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.verdict.runtime.Disk;
import io.verdict.server.partition.BrokerFixture;
import io.verdict.server.partition.ScriptedProducer;
import io.verdict.server.partition.read.ReadResult;
import io.verdict.server.raft.LogReader;
import io.verdict.testkit.simulator.SimulatedDisk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Corruption at the start of node 1's log, which no other replica can repair in place. */
class CorruptPrefixTest {
  private static final int RECORD_COUNT = 120;

  private final BrokerFixture fixture = new BrokerFixture();
  private final NavigableMap<Long, String> committedValues = new TreeMap<>();

  @ParameterizedTest
  @ValueSource(ints = {10, 20, 30})
  void replicaWithACorruptOldestHeadServesReadsAndSnapshots(int peerStartOffset)
      throws IOException {
    writeRecords(20, peerStartOffset);
    assertThat(corruptText("VSEG", getLog(1).getBaseIndex())).isEqualTo(2);

    fixture.restartAllNodes();
    fixture.changeLeader(1);
    fixture.runForMillis(25_000);

    long startOffset = Math.max(20, peerStartOffset);
    assertRecordsFrom(startOffset);
    fixture.moveLeaderToSpareNode();
    assertRecordsFrom(startOffset);
  }

  /** With the lower offsets, retained records share an index interval with the corrupt one. */
  @ParameterizedTest
  @ValueSource(ints = {25, 26, 27, 28, 60})
  void consumerSkipsOnlyWhatTheOtherReplicasHaveExpired(int peerStartOffset) throws IOException {
    writeRecords(20, peerStartOffset);
    assertThat(corruptText("value-24;", getLog(1).getBaseIndex())).isEqualTo(1);

    // The repair is in memory, but the start offset that follows from it is logged.
    for (var firstStatus :
        List.of(ReadResult.Status.UNAVAILABLE, ReadResult.Status.OFFSET_OUT_OF_RANGE)) {
      fixture.restartAllNodes();
      fixture.changeLeader(1);
      assertThat(fixture.readBatches(24, 1).status()).isEqualTo(firstStatus);
      fixture.readBatches(peerStartOffset, 1); // Only a read starts a repair.
      fixture.runForMillis(15_000);

      assertThat(fixture.readBatches(24, 1).status())
          .isEqualTo(ReadResult.Status.OFFSET_OUT_OF_RANGE);
      assertRecordsFrom(peerStartOffset);
    }
    fixture.moveLeaderToSpareNode();
    assertRecordsFrom(peerStartOffset);
  }

  @Test
  void retainedPartOfAnEmptiedSegmentIsRepairedOnDisk() throws IOException {
    writeRecords(20, 25);
    long baseIndex = getLog(1).getBaseIndex();
    try (Disk.File file = fixture.nodes.get(1).disk.openFile(findSegmentPath(baseIndex))) {
      file.truncate(0);
      file.sync();
    }

    for (int restartCount = 0; restartCount < 2; restartCount++) {
      fixture.restartAllNodes();
      fixture.changeLeader(1);
      fixture.readBatches(24, 1);
      fixture.runForMillis(25_000);
      fixture.readBatches(25, 1);
      fixture.runForMillis(25_000);
      assertRecordsFrom(25);
    }

    assertThat(corruptText("value-25;", baseIndex)).isEqualTo(1);
  }

  @Test
  void recordThatNoReplicaHasExpiredIsNeverSkipped() throws IOException {
    writeRecords(20, 10);
    assertThat(corruptText("value-24;", getLog(1).getBaseIndex())).isEqualTo(1);
    fixture.restartAllNodes();
    fixture.changeLeader(1);
    fixture.nodes.get(0).losePower();
    fixture.nodes.get(2).losePower();

    fixture.readBatches(24, 1);
    fixture.runForMillis(15_000);
    assertThat(fixture.readBatches(24, 1).status()).isEqualTo(ReadResult.Status.UNAVAILABLE);

    fixture.restartNode(0);
    fixture.runForMillis(5_000);
    assertRecordsFrom(20);
  }

  private void assertRecordsFrom(long startOffset) {
    assertThat(fixture.getLeader().getLogStartOffset()).isEqualTo(startOffset);
    assertThat(fixture.readValues(startOffset)).isEqualTo(committedValues.tailMap(startOffset));
  }

  /** Aborts every third record, and makes the logs start at the given offsets. */
  private void writeRecords(int startOffset, int peerStartOffset) {
    // A leader logs its own start offset, which must not hide the corruption.
    fixture.changeLeader(1);
    ScriptedProducer producer = new ScriptedProducer(fixture, 7, 0);
    long[] baseIndexes = new long[3];
    for (long offset = 0; offset < RECORD_COUNT; offset++) {
      for (int nodeId = 0; nodeId < 3; nodeId++) {
        if (offset == (nodeId == 1 ? startOffset : peerStartOffset)) {
          fixture.runForMillis(1_000);
          changeLog(nodeId, LogReader::rollSegment);
          List<LogReader.Segment> segments = getLog(nodeId).getSegments();
          baseIndexes[nodeId] = segments.get(segments.size() - 1).baseIndex();
        }
      }
      String value = "value-" + offset + ";";
      boolean isCommitted = offset % 3 != 2;
      fixture.shard.pushOutcome(producer.writeValues(value).transactionId(), isCommitted);
      if (isCommitted) {
        committedValues.put(offset, value);
      }
    }
    for (int nodeId = 0; nodeId < 3; nodeId++) {
      long baseIndex = baseIndexes[nodeId];
      changeLog(nodeId, log -> log.deleteSegmentsThrough(baseIndex));
    }
    fixture.runForMillis(15_000);
  }

  private LogReader getLog(int nodeId) {
    return fixture.nodes.get(nodeId).findPartition().getReplica().getLogReader();
  }

  private void changeLog(int nodeId, Consumer<LogReader> change) {
    fixture.nodes.get(nodeId).execute(() -> change.accept(getLog(nodeId)));
    fixture.runForMillis(10);
  }

  /** Damages each occurrence of {@code text} in a segment of node 1, and returns their number. */
  private int corruptText(String text, long baseIndex) throws IOException {
    SimulatedDisk disk = fixture.nodes.get(1).disk;
    String path = findSegmentPath(baseIndex);
    try (Disk.File file = disk.openFile(path)) {
      ByteBuffer contents = ByteBuffer.allocate((int) file.getSize());
      file.read(contents, 0);
      var matches =
          Pattern.compile(text)
              .matcher(new String(contents.array(), StandardCharsets.ISO_8859_1))
              .results()
              .toList();
      matches.forEach(match -> disk.corruptByte(path, match.start()));
      return matches.size();
    }
  }

  private String findSegmentPath(long baseIndex) {
    String prefix = "segments/%d-%d-".formatted(BrokerFixture.GROUP_ID, baseIndex);
    return fixture.nodes.get(1).disk.listFiles().stream()
        .filter(p -> p.startsWith(prefix))
        .findAny()
        .orElseThrow();
  }
}
