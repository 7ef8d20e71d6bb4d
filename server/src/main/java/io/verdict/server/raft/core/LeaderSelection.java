package io.verdict.server.raft.core;

import io.verdict.protocol.message.RaftMessage.GroupMessage;
import io.verdict.protocol.net.Connection;

/** How a group gets its leaders. A replica reports the events that bear on the next one. */
sealed interface LeaderSelection permits Election, LeaderSelection.Appointment {
  default void handleMessage(Connection connection, int senderId, GroupMessage message) {}

  default void onLeaderContact() {}

  default void onLeaderLoss(String reason) {}

  default void onTermChange() {}

  default void onLeadershipEnd() {}

  default void poll(long nowNanos) {}

  /** The metadata log appoints a partition's leaders, so its replicas take no initiative. */
  enum Appointment implements LeaderSelection {
    INSTANCE
  }
}
