package io.verdict.server.gateway;

import static io.verdict.protocol.net.NodeIdentity.NO_NODE;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RelayGridTest {
  /** 15 columns, and a last row of 5 brokers. */
  private static final List<Integer> NODE_IDS = IntStream.range(0, 200).boxed().toList();

  @Test
  void eachBrokerSendsOnlyToItsRowAndColumn() {
    SetMultimap<Integer, Integer> targetsBySource = HashMultimap.create();
    for (int gatewayId : NODE_IDS) {
      RelayGrid grid = RelayGrid.createGrid(gatewayId, NODE_IDS, nodeId -> true);
      for (int leaderId : NODE_IDS) {
        int relayId = grid.getRelayId(leaderId);
        int firstHopId = relayId == NO_NODE ? leaderId : relayId;
        targetsBySource.put(gatewayId, firstHopId);
        targetsBySource.put(firstHopId, leaderId);
      }
    }
    assertThat(targetsBySource.entries())
        .allMatch(
            hop ->
                hop.getKey() / 15 == hop.getValue() / 15
                    || hop.getKey() % 15 == hop.getValue() % 15);
  }

  @Test
  void avoidsRelaysThatAreOutOfService() {
    assertThat(RelayGrid.createGrid(0, NODE_IDS, nodeId -> true).getRelayId(32)).isEqualTo(2);
    assertThat(RelayGrid.createGrid(0, NODE_IDS, nodeId -> nodeId != 2).getRelayId(32))
        .isEqualTo(30);
    assertThat(
            RelayGrid.createGrid(0, NODE_IDS, nodeId -> nodeId != 2 && nodeId != 30).getRelayId(32))
        .isEqualTo(NO_NODE);
  }

  @Test
  void aControllerUsesNoRelay() {
    assertThat(RelayGrid.createGrid(500, NODE_IDS, nodeId -> true)).isEqualTo(RelayGrid.NONE);
  }
}
