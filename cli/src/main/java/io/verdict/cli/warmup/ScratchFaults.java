package io.verdict.cli.warmup;

import io.verdict.protocol.fault.Fault;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * The faults that a {@link ScratchCluster} gets in turn. Without them, a node's first failover
 * loads its classes and links its lambdas on the event loop, and discards the compiled code that
 * refers to them. They come early, so that the compiler's final code includes those paths.
 */
final class ScratchFaults {
  /** The preferred leader of the shard. */
  private static final int ISOLATED_NODE_ID = 1;

  private static final int STOPPED_NODE_ID = 2;

  private record Step(int durationMillis, Consumer<Duration> injectFault) {}

  private final ScratchCluster cluster;
  private final Queue<Step> steps;
  private long stepEndNanos = System.nanoTime();

  ScratchFaults(ScratchCluster cluster) {
    this.cluster = cluster;
    Fault isolation = new Fault.Partition(List.of(0, STOPPED_NODE_ID), true, true, true);
    steps =
        new ArrayDeque<>(
            List.of(
                new Step(1_000, duration -> {}),
                new Step(1_000, duration -> injectEverywhere(new Fault.Delay(0, 50), duration)),
                new Step(
                    1_500, duration -> cluster.injectFault(ISOLATED_NODE_ID, isolation, duration)),
                new Step(1_000, duration -> {}),
                new Step(700, duration -> injectEverywhere(new Fault.FsyncStall(0, 0), duration)),
                new Step(2_000, duration -> listNodeIds().forEach(cluster::deposeLeaders)),
                new Step(1_000, duration -> cluster.stopNode(STOPPED_NODE_ID))));
  }

  /** Starts the next fault if the previous one has ended. */
  void runStep() {
    if (System.nanoTime() >= stepEndNanos && !steps.isEmpty()) {
      Step step = steps.remove();
      Duration duration = Duration.ofMillis(step.durationMillis());
      step.injectFault().accept(duration);
      stepEndNanos = System.nanoTime() + duration.toNanos();
    }
  }

  boolean isComplete() {
    return steps.isEmpty() && System.nanoTime() >= stepEndNanos;
  }

  private void injectEverywhere(Fault fault, Duration duration) {
    listNodeIds().forEach(nodeId -> cluster.injectFault(nodeId, fault, duration));
  }

  private static IntStream listNodeIds() {
    return IntStream.range(0, ScratchCluster.NODE_COUNT);
  }
}
