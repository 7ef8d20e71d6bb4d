package io.verdict.server.coordinator.decision;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.fail;

import com.google.common.reflect.Reflection;
import io.verdict.protocol.log.GroupIds;
import io.verdict.protocol.message.DecisionReadMessage.DeferralMarks;
import io.verdict.protocol.net.Connection;
import io.verdict.protocol.transaction.TransactionId;
import io.verdict.server.raft.Replica;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class DeferralMarkerTest {
  private final List<TransactionId> leaderMarks = new ArrayList<>();

  /** The follower is the only replica in both the deferral's majority and the commit's. */
  @Test
  void raceFormerLeaderReceivesAMarkBeforeItsOwnEvidenceRead() {
    Replica follower =
        Reflection.newProxy(
            Replica.class, (proxy, method, arguments) -> GroupIds.getShardGroupId(0));
    DeferralMarker marker =
        new DeferralMarker(2, follower, () -> fail("Marking reads no shard state"));
    marker.onLeaderConnection(createConnection(leaderMarks));
    TransactionId id = new TransactionId(7, 0, 0, 46);

    marker.handleMarks(
        createConnection(new ArrayList<>()), new DeferralMarks(0, List.of(id), 0, false));
    marker.markTransactions(List.of(id));

    assertThat(leaderMarks).containsExactly(id);
  }

  private static Connection createConnection(List<TransactionId> sentMarks) {
    return Reflection.newProxy(
        Connection.class,
        (proxy, method, arguments) -> {
          if (arguments != null && arguments[0] instanceof DeferralMarks marks) {
            sentMarks.addAll(marks.lastTransactionIds());
          }
          return true;
        });
  }
}
