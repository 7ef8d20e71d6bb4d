package io.verdict.simulation;

import io.verdict.testkit.simulator.DiskOperation;
import io.verdict.testkit.simulator.SimulatedNetwork;
import io.verdict.testkit.simulator.SimulatedProcess;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;

/** One lasting fault that leaves every majority connected, and so excuses no missed time limit. */
final class PartialFailure {
  enum Kind {
    /** Between two nodes, in one direction or both. */
    NODE_LINK,
    /** Between the native clients and one node, in one direction or both. */
    CLIENT_LINK,
    /** Between one node and all others, while clients still reach it. */
    ALL_NODE_LINKS,
    LOOP_STALL,
    WORKER_STALL,
    DISK_OPERATION_STALL,
    SLOW_SENDER,
    SLOW_PROCESS
  }

  private enum Direction {
    INBOUND,
    OUTBOUND,
    BOTH
  }

  private static final Duration UNTIL_ENDED = Duration.ofHours(1);

  private final RunContext context;
  private final SimulatedCluster cluster;
  private final SimulatedNetwork network;
  private final Kind kind;
  private final SimulatedNode node;
  private final Direction direction;
  private final Object detail;

  /** Draws a fault and starts it. */
  PartialFailure(RunContext context, SimulatedCluster cluster) {
    this.context = context;
    this.cluster = cluster;
    network = context.simulator.getNetwork();
    kind = context.drawElement(List.of(Kind.values()));
    // A single controller is its own majority.
    node =
        context.drawElement(
            cluster.nodes.subList(cluster.controllers.size() == 1 ? 1 : 0, cluster.nodes.size()));
    direction = context.drawElement(List.of(Direction.values()));
    detail = startFault();
    context.incrementCounter("partial failure " + kind);
    context.writeTrace("partial failure %s", this);
  }

  /** Applies the fault to a native client, if it concerns clients. */
  void addClient(SimulatedProcess client) {
    if (kind == Kind.CLIENT_LINK) {
      blockLink(client.getHost());
    }
  }

  boolean isSlowNode() {
    return kind == Kind.SLOW_SENDER || kind == Kind.SLOW_PROCESS;
  }

  void endFault() {
    context.writeTrace("the partial failure ends");
    network.healLinks();
    node.disk.clearFaults();
    IntStream.range(0, node.getLoops().size())
        .forEach(index -> node.getProcess().stallLoop(index, Duration.ZERO));
    node.getProcess().setSchedulingDelay(Duration.ZERO);
    node.getProcess()
        .getWorkerNames()
        .forEach(name -> node.getProcess().stallWorkers(name, Duration.ZERO));
  }

  @Override
  public String toString() {
    return "%s on %s (%s)".formatted(kind, node, detail);
  }

  /** Returns the parameters that it drew. */
  private Object startFault() {
    List<String> otherHosts =
        cluster.nodes.stream()
            .filter(other -> !other.equals(node))
            .map(SimulatedNode::getHost)
            .toList();
    return switch (kind) {
      case NODE_LINK -> {
        String host = context.drawElement(otherHosts);
        blockLink(host);
        yield host + ", " + direction;
      }
      case CLIENT_LINK -> direction;
      case ALL_NODE_LINKS -> {
        otherHosts.forEach(this::blockLink);
        yield direction;
      }
      case LOOP_STALL -> {
        int loopIndex = context.random.nextInt(node.getLoops().size());
        node.getProcess().stallLoop(loopIndex, UNTIL_ENDED);
        yield "loop " + loopIndex + " of " + node.getLoops().size();
      }
      case WORKER_STALL -> {
        String name = context.drawElement(node.getProcess().getWorkerNames());
        node.getProcess().stallWorkers(name, UNTIL_ENDED);
        yield name;
      }
      case DISK_OPERATION_STALL -> {
        DiskOperation operation = context.drawElement(List.of(DiskOperation.values()));
        node.disk.stallOperation(operation, UNTIL_ENDED);
        yield operation;
      }
      case SLOW_SENDER -> {
        Duration delay = context.drawDuration(100, 3_000);
        network.setSendDelay(node.getHost(), delay);
        yield delay;
      }
      case SLOW_PROCESS -> {
        Duration delay = context.drawDuration(10, 1_000);
        node.getProcess().setSchedulingDelay(delay);
        yield delay;
      }
    };
  }

  private void blockLink(String otherHost) {
    if (direction != Direction.INBOUND) {
      network.blockLink(node.getHost(), otherHost);
    }
    if (direction != Direction.OUTBOUND) {
      network.blockLink(otherHost, node.getHost());
    }
  }
}
