package io.verdict.server.controller;

import static org.assertj.core.api.Assertions.assertThat;

import io.verdict.protocol.log.GroupIds;
import io.verdict.protocol.metadata.AdminOperation.CreateAcls;
import io.verdict.protocol.security.Acl;
import io.verdict.protocol.security.Operation;
import io.verdict.protocol.security.ResourceType;
import io.verdict.server.raft.LogReader;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class MetadataLogRetentionTest {
  private final ControllerCluster cluster = new ControllerCluster(1, 1);

  @Test
  void keepsSmallEntriesInOneSegmentAfterALargeSnapshot() {
    IntStream.range(0, 200).forEach(batch -> createAcls("large-" + batch, 25));
    cluster.simulator.runFor(Duration.ofSeconds(11));
    LogReader log = cluster.getReplica(1, GroupIds.METADATA).getLogReader();
    List<Long> expected = listBaseIndexes(log);
    assertThat(log.getSegments()).last().matches(segment -> segment.sizeBytes() > 1 << 20);

    for (int batch = 0; batch < 3; batch++) {
      createAcls("small-" + batch, 1);
      cluster.simulator.runFor(Duration.ofSeconds(11));
    }

    assertThat(listBaseIndexes(log)).isEqualTo(expected);
  }

  private void createAcls(String prefix, int aclCount) {
    cluster.performOperation(
        new CreateAcls(
            IntStream.range(0, aclCount)
                .mapToObj(index -> prefix + "t".repeat(230) + index)
                .map(
                    name ->
                        new Acl("User:a", Operation.READ, ResourceType.TOPIC, name, false, false))
                .toList()));
  }

  private static List<Long> listBaseIndexes(LogReader log) {
    return log.getSegments().stream().map(LogReader.Segment::baseIndex).toList();
  }
}
