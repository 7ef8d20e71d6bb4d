package io.verdict.server.fault;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.verdict.protocol.fault.Fault;
import io.verdict.protocol.net.NodeIdentity;
import io.verdict.protocol.net.PacketCounts;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * The combined effect of a node's faults. Partitions and link delays add up; otherwise the latest
 * one counts.
 */
final class ActiveFaults {
  static final ActiveFaults NONE = new ActiveFaults(List.of());

  final List<Fault> faults;
  final Fault.@Nullable PacketLoss loss;
  final Fault.@Nullable DropResponses drop;
  final Fault.@Nullable ClockSkew clockSkew;
  final Fault.@Nullable FsyncStall randomStall;
  final boolean diskStalled;
  final boolean diskFull;
  final boolean readsStalled;
  private final Fault.@Nullable Delay delay;
  private final List<Fault.LinkDelay> linkDelays;
  private final List<Fault.Partition> partitions;
  private final LongAdder sentPacketCount = new LongAdder();
  private final LongAdder lostPacketCount = new LongAdder();

  ActiveFaults(List<Fault> faults) {
    this.faults = faults;
    delay = getLast(selectFaults(faults, Fault.Delay.class));
    drop = getLast(selectFaults(faults, Fault.DropResponses.class));
    clockSkew = getLast(selectFaults(faults, Fault.ClockSkew.class));
    List<Fault.FsyncStall> stalls = selectFaults(faults, Fault.FsyncStall.class);
    randomStall = getLast(stalls.stream().filter(stall -> stall.stallMillis() > 0).toList());
    diskStalled =
        faults.contains(new Fault.Handover())
            || stalls.stream().anyMatch(stall -> stall.stallMillis() == 0);
    diskFull = faults.contains(new Fault.DiskFull());
    readsStalled = faults.contains(new Fault.ReadStall());
    loss = getLast(selectFaults(faults, Fault.PacketLoss.class));
    linkDelays = selectFaults(faults, Fault.LinkDelay.class);
    partitions = selectFaults(faults, Fault.Partition.class);
  }

  void countPacket(boolean isLost) {
    sentPacketCount.increment();
    lostPacketCount.add(isLost ? 1 : 0);
  }

  /** Returns what the kernel would have counted if the injected loss were real. */
  PacketCounts getPacketCounts() {
    return new PacketCounts(sentPacketCount.sum(), lostPacketCount.sum());
  }

  long drawDelayNanos(int remoteNodeId, boolean inbound, RandomGenerator random) {
    // A node delays what it sends itself, so each message is delayed once.
    if (inbound && remoteNodeId != NodeIdentity.NO_NODE) {
      return 0;
    }
    long delayNanos =
        delay == null
            ? 0
            : random.nextLong(
                MILLISECONDS.toNanos(delay.minMillis()),
                MILLISECONDS.toNanos(delay.maxMillis()) + 1);
    for (Fault.LinkDelay link : linkDelays) {
      if (matchesPeer(link.nodeIds(), link.clients(), remoteNodeId)) {
        delayNanos += MILLISECONDS.toNanos(link.delayMillis());
      }
    }
    return delayNanos;
  }

  /** Returns whether traffic is held back; a client has the node id {@code NO_NODE}. */
  boolean isBlocked(int remoteNodeId, boolean inbound) {
    for (int index = 0; index < partitions.size(); index++) {
      Fault.Partition partition = partitions.get(index);
      if (matchesPeer(partition.nodeIds(), partition.clients(), remoteNodeId)
          && (inbound ? partition.inbound() : partition.outbound())) {
        return true;
      }
    }
    return false;
  }

  private static boolean matchesPeer(List<Integer> nodeIds, boolean clients, int remoteNodeId) {
    return remoteNodeId == NodeIdentity.NO_NODE ? clients : nodeIds.contains(remoteNodeId);
  }

  private static <T extends Fault> List<T> selectFaults(List<Fault> faults, Class<T> type) {
    return faults.stream().filter(type::isInstance).map(type::cast).toList();
  }

  private static <T> @Nullable T getLast(List<T> values) {
    return values.isEmpty() ? null : values.get(values.size() - 1);
  }
}
