package io.verdict.server.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import io.verdict.protocol.message.EvidenceMessage.DeferralMarks;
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
    ShardState state = new ShardState(0, 1, null, new byte[0]);
    Replica follower = Reflection.newProxy(Replica.class, (proxy, method, arguments) -> false);
    DeferralMarker marker = new DeferralMarker(2, follower, () -> state);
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
          if (arguments[0] instanceof DeferralMarks marks) {
            sentMarks.addAll(marks.lastTransactionIds());
          }
          return true;
        });
  }
}
