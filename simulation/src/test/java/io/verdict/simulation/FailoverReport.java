package io.verdict.simulation;

import static java.time.Duration.ofSeconds;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.collect.Multisets;
import io.verdict.protocol.log.GroupIds;
import io.verdict.simulation.StormModel.Sample;
import io.verdict.simulation.StormModel.Size;
import io.verdict.testkit.simulator.SimulatedProcess;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.stream.LongStream;

/**
 * Prints the latencies of a {@link StormModel} with one fault per period. The arguments are the
 * fault, the size, the first seed, the number of seeds, and the number of faults per seed. With
 * {@code -Dstorm=false} there are no delays or stalls, and {@code -Dverbose=true} prints each
 * fault. {@code -Dperiod=4} takes less time, but changes the weight of a fault in the percentiles.
 */
final class FailoverReport {
  private static final Duration PERIOD = ofSeconds(Integer.getInteger("period", 10));
  private static final Duration HANDOVER_DURATION = ofSeconds(3);
  private static final Duration FAULT_DURATION = PERIOD.dividedBy(2);

  enum Fault {
    NONE,
    KILL_CONTROLLER,
    PAUSE_CONTROLLER,
    KILL_BROKER,
    PAUSE_BROKER,
    /** One of the four above, as in {@code workloads/failures}. */
    FAILURES,
    /** As in {@code workloads/elections}. */
    ELECTIONS,
    /** As in {@code workloads/handover}: the deposal follows a stall of all controllers' disks. */
    HANDOVER,
    /** A shard's leader lacks CPU for a moment, as when it starts to lead on cold code. */
    SLOW_LEADER
  }

  /**
   * The checkouts that arrived from a second before a fault until a second before the next.
   *
   * @param messageCounts by type, the messages of the second after the fault; a batch counts as its
   *     parts
   */
  record Period(
      Fault fault,
      List<Sample> samples,
      List<FailoverTimeline> timelines,
      Multiset<String> messageCounts) {}

  private FailoverReport() {}

  public static void main(String[] arguments) {
    Fault fault = Fault.valueOf(arguments[0].toUpperCase(Locale.ROOT));
    Size size =
        switch (arguments[1]) {
          case "small" -> Size.SMALL;
          case "medium" -> Size.MEDIUM;
          case "dense" -> Size.DENSE;
          case "large" -> Size.LARGE;
          default -> throw new IllegalArgumentException("Unknown size: " + arguments[1]);
        };
    long firstSeed = Long.parseLong(arguments[2]);
    List<Period> periods = new ArrayList<>();
    for (long seed : LongStream.range(0, Long.parseLong(arguments[3])).toArray()) {
      StormModel model = new StormModel(firstSeed + seed, size);
      if (Boolean.parseBoolean(System.getProperty("storm", "true"))) {
        model.startStorm();
      }
      periods.addAll(runPeriods(model, fault, Integer.parseInt(arguments[4])));
    }
    if (Boolean.getBoolean("verbose")) {
      for (Period period : periods) {
        printPeriods(period.fault().name(), List.of(period));
        System.out.println(Multisets.copyHighestCountFirst(period.messageCounts()));
        period
            .timelines()
            .forEach(timeline -> timeline.electionMessages.forEach(System.out::println));
      }
    }
    for (Fault kind : Fault.values()) {
      printPeriods(kind.name(), periods.stream().filter(period -> period.fault() == kind).toList());
    }
    if (fault == Fault.FAILURES) {
      printPeriods(fault.name(), periods);
    }
  }

  /** Injects {@code count} faults, and waits until all checkouts are complete. */
  static List<Period> runPeriods(StormModel model, Fault fault, int count) {
    List<Period> periods = new ArrayList<>();
    for (int index = 0; index < count; index++) {
      Fault kind = fault == Fault.FAILURES ? Fault.values()[1 + index % 4] : fault;
      List<Sample> samples = new ArrayList<>();
      samples.addAll(
          model.runFor(ofSeconds(1).plusNanos(model.context.random.nextLong(50_000_000))));
      if (kind == Fault.HANDOVER) {
        model.cluster.controllers.forEach(
            node -> node.getProcess().stallWorkers("wal-writer", HANDOVER_DURATION));
        samples.addAll(model.runFor(HANDOVER_DURATION));
      }
      Multiset<String> messageCounts = HashMultiset.create();
      List<FailoverTimeline> timelines = injectFault(model, kind, messageCounts);
      samples.addAll(
          model.runFor((kind == Fault.ELECTIONS ? ofSeconds(3) : PERIOD).minusMillis(1_025)));
      periods.add(new Period(kind, samples, timelines, messageCounts));
    }
    model.completeCheckouts();
    return periods;
  }

  private static List<FailoverTimeline> injectFault(
      StormModel model, Fault fault, Multiset<String> messageCounts) {
    SimulatedCluster cluster = model.cluster;
    List<SimulatedNode> targets =
        switch (fault) {
          case KILL_CONTROLLER, PAUSE_CONTROLLER ->
              List.of(model.context.drawElement(cluster.controllers));
          case KILL_BROKER, PAUSE_BROKER -> List.of(model.context.drawElement(cluster.brokers));
          case ELECTIONS, HANDOVER -> cluster.controllers;
          case NONE, FAILURES, SLOW_LEADER -> List.of();
        };
    if (fault == Fault.SLOW_LEADER) {
      slowDownNode(model, cluster.findLeader(GroupIds.getShardGroupId(0)));
    }
    List<FailoverTimeline> timelines = new ArrayList<>();
    for (int shard = 0; shard < StormModel.SHARD_COUNT; shard++) {
      SimulatedNode leader = cluster.findLeader(GroupIds.getShardGroupId(shard));
      if (leader != null && targets.contains(leader)) {
        timelines.add(new FailoverTimeline(model, shard, leader));
      }
    }
    long countEndNanos = model.context.getNowNanos() + ofSeconds(1).toNanos();
    model.network.setInterceptor(
        (source, target, message) -> {
          if (model.context.getNowNanos() < countEndNanos) {
            messageCounts.add(message.getClass().getSimpleName());
          }
          timelines.forEach(timeline -> timeline.recordMessage(source, target, message));
          return 0;
        });
    for (SimulatedNode node : targets) {
      switch (fault) {
        case KILL_CONTROLLER, KILL_BROKER -> model.killNode(node, FAULT_DURATION);
        case PAUSE_CONTROLLER, PAUSE_BROKER -> pauseNode(model, node);
        default ->
            node.getLoops()
                .forEach(loop -> loop.context().loop().execute(loop.raft()::deposeLeaders));
      }
    }
    return timelines;
  }

  /**
   * An injected delay holds a message in its sender, so a pause stops the messages in flight too.
   */
  private static void pauseNode(StormModel model, SimulatedNode node) {
    node.getProcess().pauseFor(FAULT_DURATION);
    model.cluster.nodes.forEach(peer -> model.network.blockLink(node.getHost(), peer.getHost()));
    model.context.simulator.schedule(FAULT_DURATION, model.network::healLinks);
  }

  /** Each iteration waits 90 ms for a processor, for 1.4 s. */
  static void slowDownNode(StormModel model, SimulatedNode node) {
    SimulatedProcess process = node.getProcess();
    process.setSchedulingDelay(Duration.ofMillis(90));
    process.setMessageCost(Duration.ofNanos(80_000));
    model.context.simulator.schedule(
        Duration.ofMillis(1_400),
        () -> {
          process.setSchedulingDelay(Duration.ZERO);
          process.setMessageCost(Duration.ZERO);
        });
  }

  private static void printPeriods(String name, List<Period> periods) {
    if (periods.isEmpty()) {
      return;
    }
    List<Sample> samples = periods.stream().flatMap(period -> period.samples().stream()).toList();
    System.out.printf(
        Locale.ROOT,
        "%s x%d: checkout %s meanMax=%.0f; commit %s; failed=%d%n",
        name,
        periods.size(),
        StormModel.measureCheckouts(samples),
        periods.stream()
            .mapToLong(period -> StormModel.measureCheckouts(period.samples()).getMaxMillis())
            .average()
            .orElseThrow(),
        StormModel.measureCommits(samples),
        StormModel.countFailures(samples));
    List<FailoverTimeline> timelines =
        periods.stream().flatMap(period -> period.timelines().stream()).toList();
    if (!timelines.isEmpty()) {
      System.out.println("  " + FailoverTimeline.formatMeans(timelines));
    }
  }
}
