package io.verdict.server.controller;

import io.verdict.protocol.log.GroupIds;
import io.verdict.protocol.message.ControllerMessage.Candidacy;
import io.verdict.protocol.message.ControllerMessage.Leadership;
import io.verdict.protocol.net.EventLoop;
import io.verdict.protocol.net.NodeIdentity;
import io.verdict.protocol.timing.ReplicationTiming;
import io.verdict.protocol.timing.Timing;
import io.verdict.server.raft.Replica;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The elected groups that one controller node leads, each with the time at which a majority last
 * confirmed that. The groups' loops write it, and the loop that announces them reads it.
 */
public final class LeadershipRegistry {

  private record Confirmation(long term, long timeNanos, boolean diskFull) {}

  private final AtomicReferenceArray<@Nullable Confirmation> confirmations =
      new AtomicReferenceArray<>(GroupIds.FIRST_PARTITION);

  /** Exceeds the id of every group that has been confirmed. */
  private final AtomicInteger groupIdLimit = new AtomicInteger();

  private final long confirmationIntervalNanos;
  private volatile Runnable gainListener = () -> {};

  private volatile Consumer<Candidacy> candidacyListener = candidacy -> {};

  public LeadershipRegistry(Timing timing) {
    confirmationIntervalNanos = new ReplicationTiming(timing).getConfirmationIntervalNanos();
  }

  /**
   * Returns the listener that a state machine on {@code loop} calls with its replica whenever it
   * gains leadership, and may call as a candidate and once it is elected. The registry notices the
   * loss by itself.
   */
  public Consumer<Replica> createListener(EventLoop loop) {
    return replica -> {
      if (replica.getLeaderId() == NodeIdentity.NO_NODE) {
        candidacyListener.accept(new Candidacy(replica.getGroupId(), replica.getTerm()));
        return;
      }
      // Its votes or acknowledgements show a quorum, but may be as old as the term.
      long timeNanos = replica.getTermStartNanos();
      Confirmation previous = confirmations.get(replica.getGroupId());
      if (previous != null) {
        timeNanos = Math.max(timeNanos, previous.timeNanos);
      }
      long delayNanos =
          Math.max(0, timeNanos + confirmationIntervalNanos - loop.getMonotonicNanos());
      recordConfirmation(
          loop, replica, createConfirmation(replica, replica.getTerm(), timeNanos), delayNanos);
      gainListener.run();
    };
  }

  /** Sets a listener that is called on the thread of the group that gained leadership. */
  void setGainListener(Runnable listener) {
    gainListener = listener;
  }

  /** Sets a listener that is called on the thread of the group that requests votes. */
  void setCandidacyListener(Consumer<Candidacy> listener) {
    candidacyListener = listener;
  }

  /** Returns 0 unless this node leads {@code groupId}. */
  long getConfirmationAgeNanos(int groupId, long nowNanos) {
    Confirmation confirmation = confirmations.get(groupId);
    return confirmation == null ? 0 : nowNanos - confirmation.timeNanos;
  }

  List<Leadership> getLeaderships(long nowNanos) {
    List<Leadership> leaderships = new ArrayList<>();
    for (int groupId = 0; groupId < groupIdLimit.get(); groupId++) {
      Confirmation confirmation = confirmations.get(groupId);
      if (confirmation != null) {
        long ageMillis = Math.max(0, nowNanos - confirmation.timeNanos) / 1_000_000;
        leaderships.add(
            new Leadership(groupId, confirmation.term, ageMillis, confirmation.diskFull));
      }
    }
    return leaderships;
  }

  private static Confirmation createConfirmation(Replica replica, long term, long timeNanos) {
    boolean diskFull =
        replica.getGroupId() != GroupIds.METADATA && replica.lacksMajorityWithSpace();
    return new Confirmation(term, timeNanos, diskFull);
  }

  private void recordConfirmation(
      EventLoop loop, Replica replica, Confirmation confirmation, long delayNanos) {
    groupIdLimit.accumulateAndGet(replica.getGroupId() + 1, Math::max);
    confirmations.set(replica.getGroupId(), confirmation);
    loop.schedule(delayNanos, () -> requestConfirmation(loop, replica, confirmation));
  }

  private void requestConfirmation(EventLoop loop, Replica replica, Confirmation previous) {
    Confirmation next = createConfirmation(replica, previous.term, loop.getMonotonicNanos());
    replica.confirmLeadership(
        confirmed -> {
          if (!previous.equals(confirmations.get(replica.getGroupId()))) {
            return; // A later call of the listener has started its own confirmations.
          }
          if (replica.isLeader() && replica.getTerm() == previous.term) {
            // A leader may outlast a failed confirmation, or be confirmed yet unable to commit.
            recordConfirmation(
                loop,
                replica,
                confirmed && replica.hasQuorum() ? next : previous,
                confirmationIntervalNanos);
          } else {
            confirmations.set(replica.getGroupId(), null);
          }
        });
  }
}
