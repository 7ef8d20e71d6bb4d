package io.verdict.server.kafka.fetch;

import io.verdict.protocol.message.ProxyMessage.OperationResult;
import io.verdict.protocol.message.ProxyMessage.ReadBatches;
import io.verdict.protocol.net.EventLoop;
import io.verdict.protocol.timing.ProxyTiming;
import io.verdict.server.kafka.common.Leadership;
import io.verdict.server.kafka.connection.KafkaLoop;
import io.verdict.server.kafka.fetch.PartitionWatch.Update;
import io.verdict.server.partition.Partition;
import io.verdict.server.runtime.MemoryBudget;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.utils.Utils;

/** A leader's side of one read of a {@link ProxyWatcher}: a watch that ends with its result. */
final class ProxyRead {
  private final Watcher watcher;
  private final PartitionWatch watch;
  private final boolean waitsForRecords;
  private final EventLoop.Timer timer;
  private final Consumer<OperationResult> callback;
  private Update lastUpdate;

  /** Called on the loop that leads {@code groupId}. */
  ProxyRead(
      KafkaLoop loop,
      Watcher watcher,
      int groupId,
      ReadBatches read,
      Consumer<OperationResult> callback) {
    this.watcher = watcher;
    this.callback = callback;
    waitsForRecords = read.waitsForRecords();
    Partition partition = Objects.requireNonNull(loop.getPartition(groupId));
    lastUpdate =
        new Update(
            Errors.NONE,
            partition.getLogStartOffset(),
            partition.getLastStableOffset(),
            List.of(),
            0,
            /* isSuspended= */ false);
    watch =
        new PartitionWatch(
            groupId,
            read.offset(),
            read.expectedLeaderEpoch(),
            loop.getContext().loopIndex(),
            /* awaitsFirstRead= */ true,
            /* rejectsGapOffsets= */ false,
            new MemoryBudget(read.maxBytes(), loop.node.responseBudget),
            (source, update) -> receiveUpdate(update));
    ProxyTiming timing = new ProxyTiming(loop.getContext().cluster().getTiming());
    timer = loop.getEventLoop().schedule(timing.getReadTimeoutNanos(), this::completeRead);
  }

  void startRead() {
    watcher.startWatch(watch);
  }

  private void receiveUpdate(Update update) {
    watch.budget.releaseBytes(update.sizeBytes());
    if (!watch.isCancelled) {
      lastUpdate = update;
      if (!waitsForRecords || update.error() != Errors.NONE || !update.batches().isEmpty()) {
        completeRead();
      }
    }
  }

  private void completeRead() {
    timer.cancel();
    watcher.cancelWatch(watch);
    callback.accept(
        new OperationResult(
            lastUpdate.error().code(),
            null,
            lastUpdate.lastStableOffset(),
            lastUpdate.logStartOffset(),
            -1,
            Leadership.NO_EPOCH,
            lastUpdate.batches().stream().map(Utils::toArray).toList()));
  }
}
