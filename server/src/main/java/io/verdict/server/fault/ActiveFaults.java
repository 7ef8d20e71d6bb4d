package io.verdict.server.fault;

import io.verdict.protocol.fault.Fault;
import io.verdict.protocol.net.NodeIdentity;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The combined effect of a node's faults. Partitions add up; otherwise the latest one counts. */
final class ActiveFaults {
  static final ActiveFaults NONE = new ActiveFaults(List.of());

  final List<Fault> faults;
  final Fault.@Nullable Delay delay;
  final Fault.@Nullable DropResponses drop;
  final Fault.@Nullable ClockSkew clockSkew;
  final Fault.@Nullable FsyncStall randomStall;
  final boolean diskStalled;
  final boolean diskFull;
  private final List<Fault.Partition> partitions;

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
    partitions = selectFaults(faults, Fault.Partition.class);
  }

  /** Returns whether traffic is held back; a client has the node id {@code NO_NODE}. */
  boolean isBlocked(int remoteNodeId, boolean inbound) {
    for (int index = 0; index < partitions.size(); index++) {
      Fault.Partition partition = partitions.get(index);
      boolean matchesPeer =
          remoteNodeId == NodeIdentity.NO_NODE
              ? partition.clients()
              : partition.nodeIds().contains(remoteNodeId);
      if (matchesPeer && (inbound ? partition.inbound() : partition.outbound())) {
        return true;
      }
    }
    return false;
  }

  private static <T extends Fault> List<T> selectFaults(List<Fault> faults, Class<T> type) {
    return faults.stream().filter(type::isInstance).map(type::cast).toList();
  }

  private static <T> @Nullable T getLast(List<T> values) {
    return values.isEmpty() ? null : values.get(values.size() - 1);
  }
}
