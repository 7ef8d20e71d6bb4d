package io.verdict.server.controller;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.verdict.protocol.cluster.ClusterView;
import io.verdict.protocol.log.GroupIds;
import io.verdict.protocol.message.ControllerMessage.PartitionLoads;
import io.verdict.protocol.message.ControllerMessage.PartitionReport;
import io.verdict.protocol.message.ControllerMessage.PartitionReports;
import io.verdict.protocol.message.ControllerMessage.StateSize;
import io.verdict.protocol.metadata.PartitionMetadata;
import io.verdict.protocol.timing.ReplicationTiming;
import io.verdict.server.raft.Replica;
import io.verdict.server.runtime.LoopContext;
import io.verdict.server.runtime.MemoryUse;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.function.IntToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Reports to the metadata leader on the partitions that one loop of a broker was appointed to lead.
 */
public final class PartitionReporter {
  private static final long SCAN_INTERVAL_NANOS = MILLISECONDS.toNanos(250);

  /** Unchanged reports are repeated this often, in case the metadata leader missed one. */
  private static final long REPEAT_INTERVAL_NANOS = SECONDS.toNanos(10);

  private static final long LOAD_INTERVAL_SECONDS = 2;

  /** A smaller change of a partition's state waits for the repetition of its report. */
  private static final long MIN_SIZE_CHANGE_BYTES = 256 << 10;

  private static final class Appointment {
    PartitionMetadata partition;

    /** When the appointee last served, or came closer to serving. */
    long lastProgressNanos;

    long catchUpIndex;
    @Nullable PartitionReport sentReport;

    /** The last index at the previous report of the loads, or 0. */
    long measuredIndex;

    Appointment(PartitionMetadata partition, long nowNanos) {
      this.partition = partition;
      lastProgressNanos = nowNanos;
    }
  }

  private final LoopContext context;
  private final IntFunction<@Nullable Replica> replicasByGroupId;
  private final IntToLongFunction stateBytesByGroupId;
  private final long quorumTimeoutNanos;
  private final Map<Integer, Appointment> appointments = new LinkedHashMap<>();

  /** Starts reporting; every loop of a broker needs one reporter. */
  public PartitionReporter(
      LoopContext context,
      IntFunction<@Nullable Replica> replicasByGroupId,
      IntToLongFunction stateBytesByGroupId) {
    this.stateBytesByGroupId = stateBytesByGroupId;
    this.context = context;
    this.replicasByGroupId = replicasByGroupId;
    quorumTimeoutNanos =
        new ReplicationTiming(context.cluster().getTiming()).getQuorumTimeoutNanos();
    context
        .cluster()
        .getMetadata()
        .getPartitions()
        .forEach(partition -> updateAppointment(partition.groupId()));
    context
        .cluster()
        .addListener(
            new ClusterView.Listener() {
              @Override
              public void onMetadataChange(int[] changedGroupIds) {
                for (int groupId : changedGroupIds) {
                  updateAppointment(groupId);
                }
              }

              @Override
              public void onRouteChange(int groupId) {
                if (groupId == GroupIds.METADATA) {
                  forgetSentReports();
                }
              }
            });
    context.loop().scheduleRepeating(SCAN_INTERVAL_NANOS, this::sendChangedReports);
    context.loop().scheduleRepeating(REPEAT_INTERVAL_NANOS, this::forgetSentReports);
    context.loop().scheduleRepeating(SECONDS.toNanos(LOAD_INTERVAL_SECONDS), this::sendLoads);
  }

  private void updateAppointment(int groupId) {
    PartitionMetadata partition = context.cluster().getMetadata().getPartition(groupId);
    Appointment appointment = appointments.get(groupId);
    if (partition == null
        || !context.ownsGroup(groupId)
        || partition.leaderId() != context.identity().nodeId()
        || partition.leaderIncarnationId() != context.identity().incarnationId()) {
      appointments.remove(groupId);
    } else if (appointment != null
        && appointment.partition.leaderEpoch() == partition.leaderEpoch()) {
      appointment.partition = partition;
    } else {
      appointments.put(groupId, new Appointment(partition, context.loop().getActiveNanos()));
    }
  }

  private void forgetSentReports() {
    appointments.values().forEach(appointment -> appointment.sentReport = null);
  }

  private void sendChangedReports() {
    long nowNanos = context.loop().getActiveNanos();
    List<PartitionReport> reports = new ArrayList<>();
    for (Appointment appointment : appointments.values()) {
      PartitionReport report = createReport(appointment, nowNanos);
      if (report != null && !report.equals(appointment.sentReport)) {
        appointment.sentReport = report;
        reports.add(report);
      }
    }
    if (!reports.isEmpty()
        && !context.cluster().sendToLeader(GroupIds.METADATA, new PartitionReports(reports))) {
      forgetSentReports();
    }
  }

  private void sendLoads() {
    Map<Integer, Long> rates = new TreeMap<>();
    appointments.forEach(
        (groupId, appointment) -> {
          Replica replica = replicasByGroupId.apply(groupId);
          long lastIndex = replica != null && replica.isLeader() ? replica.getLastIndex() : 0;
          if (lastIndex > 0 && appointment.measuredIndex > 0) {
            rates.put(groupId, (lastIndex - appointment.measuredIndex) / LOAD_INTERVAL_SECONDS);
          }
          appointment.measuredIndex = lastIndex;
        });
    if (!rates.isEmpty()) {
      ServiceReporter.sendToControllers(context.cluster(), new PartitionLoads(rates));
    }
  }

  /** Returns null while the appointee is not serving but still within its timeout. */
  private @Nullable PartitionReport createReport(Appointment appointment, long nowNanos) {
    PartitionMetadata partition = appointment.partition;
    Replica replica = replicasByGroupId.apply(partition.groupId());
    if (replica == null
        || !replica.isLeader()
        || replica.getTerm() != partition.leaderEpoch()
        || !replica.hasQuorum()) {
      // Any other appointee would wait for the same voter, and may have to adopt this log first.
      long previousIndex = appointment.catchUpIndex;
      appointment.catchUpIndex = replica == null ? 0 : replica.getCatchUpIndex();
      if (previousIndex > 0 && appointment.catchUpIndex > previousIndex) {
        appointment.lastProgressNanos = nowNanos;
      }
      return nowNanos - appointment.lastProgressNanos > quorumTimeoutNanos
          ? new PartitionReport(
              partition.groupId(), partition.leaderEpoch(), false, List.of(), List.of(), null)
          : null;
    }
    appointment.lastProgressNanos = nowNanos;
    List<Integer> caughtUpNodeIds = new ArrayList<>();
    for (int nodeId : partition.replicaNodeIds()) {
      if (replica.isInSync(nodeId)) {
        caughtUpNodeIds.add(nodeId);
      }
    }
    return new PartitionReport(
        partition.groupId(),
        partition.leaderEpoch(),
        true,
        replica.getVoters(),
        caughtUpNodeIds,
        measureState(appointment));
  }

  private StateSize measureState(Appointment appointment) {
    PartitionMetadata partition = appointment.partition;
    long heapBytes = stateBytesByGroupId.applyAsLong(partition.groupId());
    StateSize sent = appointment.sentReport == null ? null : appointment.sentReport.stateSize();
    if (sent != null && Math.abs(heapBytes - sent.heapBytes()) < MIN_SIZE_CHANGE_BYTES) {
      return sent;
    }
    MemoryUse use =
        BrokerCapacity.holdsOffsets(context.cluster().getMetadata(), partition)
            ? MemoryUse.CONSUMER_OFFSETS
            : MemoryUse.SEQUENCES;
    return new StateSize(heapBytes, context.getBudget(use).getLimitBytes());
  }
}
