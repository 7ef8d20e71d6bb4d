package io.verdict.server.controller;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.verdict.protocol.log.GroupIds;
import io.verdict.protocol.message.ControllerMessage.Leadership;
import io.verdict.protocol.net.EventLoop;
import io.verdict.server.raft.Replica;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The elected groups that one controller node leads. Their loops write it, and the loop that
 * announces them to subscribers reads it.
 */
public final class LeadershipRegistry {
  private static final long POLL_INTERVAL_NANOS = MILLISECONDS.toNanos(100);

  /** A loop that has stopped polling provides no evidence of a quorum. */
  private static final long MAX_AGE_NANOS = MILLISECONDS.toNanos(500);

  private record Observation(long term, long timeNanos) {}

  private final AtomicReferenceArray<@Nullable Observation> observations =
      new AtomicReferenceArray<>(GroupIds.FIRST_PARTITION);
  private volatile Runnable gainListener = () -> {};

  /**
   * Returns the listener that a state machine on {@code loop} calls with its replica whenever it
   * gains leadership. The registry notices the loss by itself.
   */
  public Consumer<Replica> createListener(EventLoop loop) {
    return replica -> {
      pollReplica(loop, replica, replica.getTerm());
      gainListener.run();
    };
  }

  /** Sets a listener that is called on the thread of the group that gained leadership. */
  void setGainListener(Runnable listener) {
    gainListener = listener;
  }

  List<Leadership> getLeaderships(long nowNanos) {
    List<Leadership> leaderships = new ArrayList<>();
    for (int groupId = 0; groupId < observations.length(); groupId++) {
      Observation observation = observations.get(groupId);
      if (observation != null && nowNanos - observation.timeNanos <= MAX_AGE_NANOS) {
        leaderships.add(new Leadership(groupId, observation.term));
      }
    }
    return leaderships;
  }

  private void pollReplica(EventLoop loop, Replica replica, long term) {
    if (replica.isLeader() && replica.getTerm() != term) {
      return; // The later term has its own polling.
    }
    boolean hasQuorum = replica.isLeader() && replica.hasQuorum();
    observations.set(
        replica.getGroupId(), hasQuorum ? new Observation(term, loop.getMonotonicNanos()) : null);
    if (replica.isLeader()) {
      loop.schedule(POLL_INTERVAL_NANOS, () -> pollReplica(loop, replica, term));
    }
  }
}
