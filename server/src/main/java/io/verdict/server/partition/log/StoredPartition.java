package io.verdict.server.partition.log;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Streams;
import com.google.common.primitives.Longs;
import io.verdict.protocol.codec.TaggedField;
import io.verdict.protocol.transaction.TransactionId;
import io.verdict.server.raft.ProvenPrefix.StoppedReplica;
import io.verdict.server.raft.Snapshot;
import io.verdict.server.raft.SnapshotContent;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a recovery needs to know about the replica of a partition on a stopped node.
 *
 * @param unmarkedIds the transactions that are open at the commit index, or that a later entry
 *     writes
 * @param deferredIds the transactions with a batch that has no offsets at the end of the log
 * @param openIds the other transactions that have no marker at the end of the log
 * @param deferredOffsets the base offsets of the writes that hold the batches without offsets
 * @param nextOffset {@code endOffset}, or the end of a gap that follows it
 */
public record StoredPartition(
    long endOffset,
    CompactedCopy.@Nullable MissingOffset missingOffset,
    List<TransactionId> unmarkedIds,
    @TaggedField(0) List<TransactionId> deferredIds,
    @TaggedField(1) List<TransactionId> openIds,
    @TaggedField(2) List<Long> deferredOffsets,
    @TaggedField(3) long nextOffset) {

  public List<TransactionId> listUndecidedIds() {
    return Stream.concat(openIds.stream(), deferredIds.stream()).toList();
  }

  /** Replays {@code replica}, whose retained entries follow {@code baseSnapshot}. */
  public static StoredPartition readPartition(StoppedReplica replica, Snapshot baseSnapshot) {
    byte[] snapshot = replica.readSnapshotState();
    PartitionSnapshot decoded = PartitionSnapshot.decodeSnapshot(snapshot);
    CompactedCopy copy =
        new CompactedCopy(
            decoded.compactedLog(),
            new OffsetGaps(decoded.gaps()),
            PartitionSnapshot.splitSnapshot(snapshot).sourceOffsets());
    Set<TransactionId> unmarkedIds = new LinkedHashSet<>();
    decoded.base().transactions().forEach(transaction -> unmarkedIds.add(transaction.id()));
    long[] endOffset = {decoded.base().nextOffset()};
    replica.visitCommands(
        (payload, index) -> {
          copy.applyCommand(payload);
          for (Object item : PartitionEntries.decodeCommand(payload)) {
            if (item instanceof PartitionEntries.Write write) {
              endOffset[0] = write.baseOffset() + write.recordCount();
              if (write.transactionId() != null) {
                unmarkedIds.add(write.transactionId());
              }
            } else if (item instanceof PartitionEntries.Marker marker
                && index <= replica.commitIndex()) {
              unmarkedIds.remove(marker.transactionId());
            }
          }
        });
    long firstWriteOffset =
        PartitionSnapshot.decodeSnapshot(SnapshotContent.decode(baseSnapshot).state())
            .base()
            .nextOffset();
    PartitionReplayer replayer = new PartitionReplayer(snapshot);
    replica.visitCommands((payload, index) -> replayer.applyEntry(replica.getTerm(index), payload));
    PartitionState state = replayer.getState();
    Map<Boolean, List<TransactionId>> undecidedIds = groupUndecidedIdsByDeferral(state);
    return new StoredPartition(
        endOffset[0],
        copy.findMissingOffset(baseSnapshot.index(), firstWriteOffset),
        List.copyOf(unmarkedIds),
        requireNonNull(undecidedIds.get(true)),
        requireNonNull(undecidedIds.get(false)),
        Streams.stream(state.getUndecidedTransactions())
            .flatMap(transaction -> Longs.asList(transaction.getDeferredOffsets()).stream())
            .toList(),
        state.getNextOffset());
  }

  private static Map<Boolean, List<TransactionId>> groupUndecidedIdsByDeferral(
      PartitionState state) {
    return Streams.stream(state.getUndecidedTransactions())
        .collect(
            Collectors.partitioningBy(
                PartitionTransaction::isDeferred,
                Collectors.mapping(transaction -> transaction.id, Collectors.toList())));
  }
}
