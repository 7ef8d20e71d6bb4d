package io.verdict.simulation;

import io.verdict.testkit.simulator.Simulator;
import java.io.PrintStream;
import java.util.Comparator;
import java.util.List;
import java.util.function.ToLongFunction;
import org.github.jamm.FieldAndClassFilter;
import org.github.jamm.Filters;
import org.github.jamm.MemoryMeter;
import org.github.jamm.listeners.NoopMemoryMeterListener;
import org.github.jamm.strategies.MemoryMeterStrategies;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;

/**
 * Estimates the nodes' heaps by walking their reachable objects, so no structure needs to report
 * its size. Growth since the idle state is multiplied by the scale.
 */
final class HeapMonitor {
  /** Walks are slow, so most nodes are measured only in turn, once in this many samples. */
  private static final int SAMPLES_PER_ROUND = 4;

  private static final FieldAndClassFilter SINGLETONS = Filters.IGNORE_KNOWN_SINGLETONS;

  private static final MemoryMeter METER = createMeter();

  private final List<SimulatedNode> nodes;
  private final int scale;
  private final ToLongFunction<SimulatedNode> getLimitBytes;
  private final long[] idleBytes;
  private final long[] estimatedBytes;
  private int nextNodeIndex;

  /** Measures the idle state. */
  HeapMonitor(List<SimulatedNode> nodes, int scale, ToLongFunction<SimulatedNode> getLimitBytes) {
    this.nodes = nodes;
    this.scale = scale;
    this.getLimitBytes = getLimitBytes;
    idleBytes = nodes.stream().mapToLong(HeapMonitor::measureBytes).toArray();
    estimatedBytes = idleBytes.clone();
  }

  /** Measures the fullest node and some others, and returns the fullest one afterwards. */
  SimulatedNode sampleNodes() {
    updateEstimate(findFullestNode());
    for (int count = 0; count * SAMPLES_PER_ROUND < nodes.size(); count++) {
      updateEstimate(nodes.get(nextNodeIndex++ % nodes.size()));
    }
    return findFullestNode();
  }

  long getEstimatedBytes(SimulatedNode node) {
    return estimatedBytes[node.getNodeId()];
  }

  double getUsedFraction(SimulatedNode node) {
    return (double) getEstimatedBytes(node) / getLimitBytes.applyAsLong(node);
  }

  private SimulatedNode findFullestNode() {
    return nodes.stream().max(Comparator.comparingDouble(this::getUsedFraction)).orElseThrow();
  }

  private void updateEstimate(SimulatedNode node) {
    int nodeId = node.getNodeId();
    estimatedBytes[nodeId] =
        idleBytes[nodeId] + scale * Math.max(0, measureBytes(node) - idleBytes[nodeId]);
  }

  /** On JDK 25, Jamm prints a warning to standard output, where it would corrupt a JSON report. */
  private static MemoryMeter createMeter() {
    PrintStream output = System.out;
    System.setOut(System.err);
    try {
      return new MemoryMeter(
          MemoryMeterStrategies.getInstance().getStrategy(List.of(MemoryMeter.Guess.SPECIFICATION)),
          type -> isOutsideNode(type) || isJdkLambda(type) || SINGLETONS.ignore(type),
          Filters.getFieldFilters(true, false, true),
          NoopMemoryMeterListener.FACTORY);
    } finally {
      System.setOut(output);
    }
  }

  private static long measureBytes(SimulatedNode node) {
    return METER.measureDeep(node.getHeapRoots());
  }

  /** Jamm cannot read the fields of such an object, for example of a composed comparator. */
  private static boolean isJdkLambda(@Nullable Class<?> type) {
    return type != null && type.isHidden() && type.getClassLoader() == null;
  }

  /**
   * The simulator's objects stand for the kernel, the disk and RocksDB, and lead to other nodes.
   */
  private static boolean isOutsideNode(@Nullable Class<?> type) {
    return type != null
        && (type.getPackageName().equals(Simulator.class.getPackageName())
            || type == SimulatedNode.class
            || type == RunContext.class
            || Logger.class.isAssignableFrom(type));
  }
}
