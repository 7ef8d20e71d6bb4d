package io.verdict.bench.fault;

import static io.verdict.bench.fault.FaultOccurrence.NOT_MEASURED;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.verdict.bench.fault.FaultClient.Reply;
import io.verdict.bench.workload.FaultSpec;
import io.verdict.protocol.fault.Fault;
import io.verdict.protocol.message.FaultMessage.GetFaults;
import io.verdict.protocol.message.FaultMessage.InjectFault;
import io.verdict.testkit.history.CheckoutSummary;
import io.verdict.testkit.history.Event;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.LongSupplier;
import java.util.function.Predicate;

/**
 * Follows each node fault of a run to its end, and records the outages that it causes. A node that
 * returns from a kill or a pause gets the faults that still apply to it. Thread-safe.
 */
final class NodeFaults {
  private static final Duration RECOVERY_TIMEOUT = Duration.ofMinutes(2);
  private static final long POLL_INTERVAL_MILLIS = 20;

  private record LastingFault(long faultId, Map<Integer, Fault> faults, long endNanos) {}

  private record Poll(long sendNanos, CompletableFuture<Reply> reply) {}

  private final FaultClient client;
  private final OutageLog outages;
  private final LongSupplier runClock;
  private final Set<Integer> downNodeIds = ConcurrentHashMap.newKeySet();
  private final Set<LastingFault> lastingFaults = ConcurrentHashMap.newKeySet();

  NodeFaults(FaultClient client, OutageLog outages, LongSupplier runClock) {
    this.client = client;
    this.outages = outages;
    this.runClock = runClock;
  }

  Set<Integer> getDownNodeIds() {
    return Set.copyOf(downNodeIds);
  }

  /** Injects one kind of fault into each node of {@code faults}, and returns when it has ended. */
  FaultOccurrence injectFaults(
      String name,
      Map<Integer, Fault> faults,
      long durationMillis,
      Predicate<CheckoutSummary> isUnaffected)
      throws IOException, InterruptedException {
    if (faults.isEmpty()) {
      throw new IOException("The target has no node");
    }
    Fault fault = faults.values().iterator().next();
    long faultId = ThreadLocalRandom.current().nextLong();
    long startNanos = runClock.getAsLong();
    long dueEndNanos =
        fault instanceof Fault.Depose
            ? startNanos
            : startNanos + MILLISECONDS.toNanos(durationMillis);
    long endNanos = dueEndNanos;
    long electionNanos = NOT_MEASURED;
    if (FaultSpec.stopsNode(fault)) {
      endNanos = stopNodes(faultId, faults, startNanos, durationMillis);
    } else {
      LastingFault lasting = new LastingFault(faultId, faults, dueEndNanos);
      lastingFaults.add(lasting);
      List<Reply> replies = sendFaults(faultId, faults, getDownNodeIds(), durationMillis);
      long latestEndNanos = dueEndNanos + runClock.getAsLong() - startNanos;
      recordOutages(faults, startNanos, latestEndNanos);
      // A node that another fault has just stopped gets this one when it returns.
      FaultClient.checkReplies(
          replies.stream().filter(reply -> !downNodeIds.contains(reply.nodeId())).toList());
      long electionCount = client.getElectionCount();
      NANOSECONDS.sleep(dueEndNanos - runClock.getAsLong());
      lastingFaults.remove(lasting);
      if (fault instanceof Fault.Handover
          && faults.keySet().containsAll(client.getControllerIds())) {
        electionNanos = waitForElections(electionCount + client.getShardCount() + 1) - endNanos;
      }
    }
    String nodes =
        faults.size() == client.getNodeIds().size() ? "all nodes" : "nodes " + faults.keySet();
    return new FaultOccurrence(
        name,
        fault + " on " + nodes,
        startNanos,
        dueEndNanos,
        endNanos,
        electionNanos,
        Event.NO_CHECKOUT,
        isUnaffected);
  }

  private List<Reply> sendFaults(
      long faultId, Map<Integer, Fault> faults, Set<Integer> skippedIds, long durationMillis) {
    List<CompletableFuture<Reply>> replies = new ArrayList<>();
    faults.forEach(
        (nodeId, fault) -> {
          if (!skippedIds.contains(nodeId)) {
            replies.add(
                client.sendRequest(nodeId, new InjectFault(faultId, fault, durationMillis)));
          }
        });
    return replies.stream().map(CompletableFuture::join).toList();
  }

  private void recordOutages(Map<Integer, Fault> faults, long startNanos, long endNanos) {
    faults.forEach(
        (nodeId, fault) -> {
          if (fault instanceof Fault.Partition partition && partition.nodeIds().isEmpty()) {
            outages.addClientOutage(startNanos, endNanos);
          } else if (fault instanceof Fault.Partition
              || fault instanceof Fault.Handover
              || fault instanceof Fault.DiskFull
              || fault instanceof Fault.ReadStall
              || fault instanceof Fault.Throttle
              || (fault instanceof Fault.FsyncStall stall && stall.stallMillis() == 0)) {
            outages.addPossibleOutage(nodeId, startNanos, endNanos);
          }
        });
  }

  /** Returns the time at which the first node served again, once all of them do. */
  private long stopNodes(
      long faultId, Map<Integer, Fault> faults, long startNanos, long durationMillis)
      throws IOException, InterruptedException {
    Map<Integer, Fault> stoppedNodes = new TreeMap<>(faults);
    stoppedNodes.keySet().removeIf(nodeId -> !downNodeIds.add(nodeId));
    if (stoppedNodes.isEmpty()) {
      throw new IOException("Nodes " + faults.keySet() + " are already down");
    }
    List<Reply> replies = sendFaults(faultId, stoppedNodes, Set.of(), durationMillis);
    long stopNanos = runClock.getAsLong();
    long dueEndNanos = startNanos + MILLISECONDS.toNanos(durationMillis);
    for (Reply reply : replies) {
      if (reply.error() != null) {
        stoppedNodes.remove(reply.nodeId());
        downNodeIds.remove(reply.nodeId());
      } else if (faults.get(reply.nodeId()) instanceof Fault.Kill && stopNanos < dueEndNanos) {
        outages.addCertainOutage(reply.nodeId(), stopNanos, dueEndNanos);
      }
    }
    NANOSECONDS.sleep(dueEndNanos - runClock.getAsLong());
    long firstReturnNanos = waitForNodes(stoppedNodes.keySet(), startNanos);
    FaultClient.checkReplies(replies);
    return firstReturnNanos;
  }

  /**
   * Returns when the first successful poll was sent. A starting node may take seconds to answer,
   * and to serve clients meanwhile, so the time of a reply would understate the recovery time.
   */
  private long waitForNodes(Set<Integer> nodeIds, long outageStartNanos)
      throws IOException, InterruptedException {
    long deadlineNanos = runClock.getAsLong() + RECOVERY_TIMEOUT.toNanos();
    long firstReturnNanos = Long.MAX_VALUE;
    Map<Integer, Poll> polls = new TreeMap<>();
    nodeIds.forEach(nodeId -> polls.put(nodeId, sendPoll(nodeId)));
    while (!polls.isEmpty()) {
      Thread.sleep(POLL_INTERVAL_MILLIS);
      for (Poll poll : polls.values().stream().filter(sent -> sent.reply().isDone()).toList()) {
        Reply reply = poll.reply().join();
        long nowNanos = runClock.getAsLong();
        if (reply.error() == null) {
          firstReturnNanos = Math.min(firstReturnNanos, poll.sendNanos());
          polls.remove(reply.nodeId());
          outages.addPossibleOutage(reply.nodeId(), outageStartNanos, nowNanos);
          downNodeIds.remove(reply.nodeId());
          restoreFaults(reply.nodeId());
        } else if (nowNanos > deadlineNanos) {
          throw new IOException(reply.error());
        } else {
          polls.put(reply.nodeId(), sendPoll(reply.nodeId()));
        }
      }
    }
    return firstReturnNanos;
  }

  private Poll sendPoll(int nodeId) {
    return new Poll(runClock.getAsLong(), client.sendRequest(nodeId, new GetFaults()));
  }

  private void restoreFaults(int nodeId) throws IOException {
    for (LastingFault lasting : lastingFaults) {
      Fault fault = lasting.faults().get(nodeId);
      long remainingMillis = NANOSECONDS.toMillis(lasting.endNanos() - runClock.getAsLong());
      // The shell of a throttle outlives a pause, and is not repeated after a restart.
      if (fault != null && remainingMillis > 0 && !(fault instanceof Fault.Throttle)) {
        InjectFault request = new InjectFault(lasting.faultId(), fault, remainingMillis);
        List<Reply> replies = client.sendRequests(List.of(nodeId), request);
        if (!downNodeIds.contains(nodeId)) {
          FaultClient.checkReplies(replies);
        }
      }
    }
  }

  /** Returns the time at which the cluster's election count reached {@code expectedCount}. */
  private long waitForElections(long expectedCount) throws IOException, InterruptedException {
    long deadlineNanos = runClock.getAsLong() + RECOVERY_TIMEOUT.toNanos();
    while (client.getElectionCount() < expectedCount) {
      if (runClock.getAsLong() > deadlineNanos) {
        throw new IOException("Not every group elected a new leader after the handover");
      }
      Thread.sleep(POLL_INTERVAL_MILLIS);
      client.sendRequests(client.getControllerIds(), new GetFaults());
    }
    return runClock.getAsLong();
  }
}
