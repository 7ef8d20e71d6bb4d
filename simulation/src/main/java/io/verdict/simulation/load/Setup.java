package io.verdict.simulation.load;

import com.google.errorprone.annotations.Immutable;

/** The nodes of a cluster and their hardware. The clients' computation is free. */
public enum Setup {
  /** Seven nodes that share two cores. */
  SMALL(3, 4, 2, new NodeSize(1, 1, 2_048), new NodeSize(1, 1, 2_048)),
  /** The cluster on which the costs were profiled. The load took three more cores. */
  PROFILED(3, 3, 11, new NodeSize(2, 1, 2_048), new NodeSize(2, 2, 2_048)),
  /**
   * This and the next two are what {@code cluster start} creates on 32 cores. The load takes 12.
   */
  COMPACT(3, 6, 20, new NodeSize(3, 2, 1_152), new NodeSize(3, 2, 3_072)),
  MEDIUM(5, 12, 20, new NodeSize(3, 2, 1_152), new NodeSize(1, 1, 384)),
  DENSE(5, 60, 20, new NodeSize(3, 2, 1_152), new NodeSize(1, 1, 384)),
  DISTRIBUTED(5, 60, 0, new NodeSize(8, 4, 2_048), new NodeSize(2, 1, 2_048)),
  LARGE(5, 200, 0, new NodeSize(8, 4, 2_048), new NodeSize(2, 1, 2_048));

  /** {@code coreCount} applies only to a node on its own machine. */
  @Immutable
  public record NodeSize(int coreCount, int loopCount, int heapMib) {}

  public final int controllerCount;
  public final int brokerCount;

  /** The cores of the machine that all nodes share, or 0 if each has its own. */
  public final int sharedCoreCount;

  public final NodeSize controller;
  public final NodeSize broker;

  Setup(
      int controllerCount,
      int brokerCount,
      int sharedCoreCount,
      NodeSize controller,
      NodeSize broker) {
    this.controllerCount = controllerCount;
    this.brokerCount = brokerCount;
    this.sharedCoreCount = sharedCoreCount;
    this.controller = controller;
    this.broker = broker;
  }
}
