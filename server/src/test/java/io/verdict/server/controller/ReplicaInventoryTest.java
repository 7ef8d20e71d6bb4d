package io.verdict.server.controller;

import static org.assertj.core.api.Assertions.assertThat;

import io.verdict.protocol.log.GroupIds;
import io.verdict.protocol.message.NodeMessage.StoredReplica;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ReplicaInventoryTest {
  private static final int GROUP_ID = GroupIds.FIRST_PARTITION;
  private static final long END_OFFSET = 1_000;

  private final ReplicaInventory inventory = new ReplicaInventory();

  @ParameterizedTest
  @CsvSource({"false, 50", "false, 100", "false, 150", "true, 50"})
  void supersedesAnIncompleteReplica(boolean isVoter, long lastIndex) {
    addReplica(1, /* isVoter= */ true, 100, END_OFFSET);
    addReplica(2, isVoter, lastIndex, END_OFFSET / 2);

    assertThat(inventory.listSupersededSurvivors(GROUP_ID))
        .extracting(StoredReplica::nodeId)
        .containsExactly(2);
  }

  private void addReplica(int nodeId, boolean isVoter, long lastIndex, long firstMissingOffset) {
    inventory.addNode(
        nodeId,
        List.of(
            new StoredReplica(
                GROUP_ID,
                nodeId,
                1,
                1,
                lastIndex,
                1,
                isVoter,
                List.of(1, 2, 3),
                firstMissingOffset < END_OFFSET,
                firstMissingOffset,
                /* diskFull= */ false)));
  }
}
