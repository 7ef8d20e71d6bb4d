package io.verdict.server.kafka.fetch;

import io.verdict.protocol.message.ProxyMessage.ReadBatches;
import io.verdict.server.kafka.common.FailoverQueue;
import io.verdict.server.kafka.connection.KafkaLoop;
import io.verdict.server.kafka.proxy.ProxyForwarder;
import io.verdict.server.runtime.LoopContext;
import io.verdict.server.runtime.LoopWatchdog;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.apache.kafka.common.protocol.ApiKeys;
import org.jspecify.annotations.Nullable;

/** The partition watchers of a node's event loops. It is thread-safe. */
public final class FetchNode {
  private final AtomicReferenceArray<@Nullable PartitionWatcher> watchers;
  private final LoopWatchdog watchdog;

  public FetchNode(int loopCount, LoopWatchdog watchdog) {
    this.watchdog = watchdog;
    watchers = new AtomicReferenceArray<>(loopCount);
  }

  /** Creates the handlers of one event loop; called on that loop. */
  public void startLoop(KafkaLoop loop, ProxyForwarder proxy, FailoverQueue failovers) {
    watchers.set(loop.getContext().loopIndex(), new PartitionWatcher(loop));
    proxy.registerHandler(
        ReadBatches.class,
        (owner, groupId, read, callback) ->
            new ProxyRead(owner, getWatcher(owner), groupId, read, callback).startRead());
    loop.registerHandler(ApiKeys.FETCH, 4, 18, new FetchHandler(loop, this, proxy, failovers));
    loop.registerHandler(ApiKeys.LIST_OFFSETS, 1, 6, new ListOffsetsHandler(loop, proxy));
    loop.registerHandler(
        ApiKeys.OFFSET_FOR_LEADER_EPOCH, 2, 4, new OffsetForLeaderEpochHandler(loop));
  }

  /** Returns whether {@code observer} finds the loop of {@code groupId} stalled. */
  boolean isLoopStalled(KafkaLoop observer, int groupId) {
    LoopContext context = observer.getContext();
    return watchdog.getStallNanos(context.loopIndex(), observer.getLoopIndex(groupId))
        > context.cluster().getTiming().getDurableResponseNanos();
  }

  PartitionWatcher getWatcher(KafkaLoop loop) {
    return Objects.requireNonNull(watchers.get(loop.getContext().loopIndex()));
  }
}
