package io.verdict.simulation.load;

import static io.verdict.simulation.load.LoadPlan.Option.COLD_START;
import static io.verdict.simulation.load.LoadPlan.Option.HEDGED_CALLS;
import static io.verdict.simulation.load.LoadPlan.Option.UNSCALED_PARTITIONS;

import java.util.List;
import java.util.Set;

/** The named plans. docs/load-simulation.md describes them. */
public enum LoadScenario {
  PEAK,
  OVERLOAD,
  STALL,
  FAILURES,
  LARGE_RECORDS,
  LARGE_RECORDS_SMALL_HEAP,
  MANY_PRODUCERS,
  COLD_START_SMALL,
  COLD_START_60,
  OVERLOAD_60,
  OVERLOAD_200;

  private static final List<Integer> CHECKOUT = List.of(512, 128, 256);
  private static final List<Integer> SMALL_VALUES = List.of(32, 32, 32);
  private static final List<Integer> LARGE_VALUES = List.of(20_000, 20_000, 20_000);

  private static final String OVERLOAD_PHASES =
      "peak:4,ramp:1:0.3x,steady:2:0.3x,overload:10:5x,recovery:6:0.3x";

  public LoadPlan createPlan() {
    return switch (this) {
      case PEAK -> createPlan(Setup.COMPACT, 20, 600, 2_000, CHECKOUT, "peak:6");
      case OVERLOAD ->
          createPlan(Setup.MEDIUM, 50, 600, 2_000, CHECKOUT, OVERLOAD_PHASES, HEDGED_CALLS);
      case STALL ->
          createPlan(
              Setup.MEDIUM,
              50,
              600,
              2_000,
              CHECKOUT,
              "peak:4,ramp:1:0.8x,steady:3:0.8x,stall:2:0.8x,recovery:15:0.8x",
              HEDGED_CALLS);
      case FAILURES ->
          createPlan(
              Setup.MEDIUM,
              50,
              600,
              2_000,
              CHECKOUT,
              "peak:4,ramp:1:0.8x,steady:2:0.8x,storm:4:0.8x,failures:20:0.8x");
      case LARGE_RECORDS ->
          createPlan(Setup.SMALL, 10, 100, 24, LARGE_VALUES, OVERLOAD_PHASES, HEDGED_CALLS);
      case LARGE_RECORDS_SMALL_HEAP ->
          createPlan(Setup.SMALL, 4, 40, 24, LARGE_VALUES, "ramp:1:5000,ramp:15:5000")
              .withBrokerHeap(512);
      case MANY_PRODUCERS ->
          createPlan(
                  Setup.PROFILED,
                  50,
                  10_000,
                  1_500,
                  SMALL_VALUES,
                  "steady:60:30000",
                  UNSCALED_PARTITIONS)
              .withBrokerHeap(384);
      case COLD_START_SMALL ->
          createPlan(Setup.SMALL, 10, 40, 72, SMALL_VALUES, "steady:15:12000", COLD_START);
      case COLD_START_60 ->
          createPlan(Setup.DENSE, 30, 600, 2_000, CHECKOUT, "steady:20:40000", COLD_START);
      case OVERLOAD_60 ->
          createPlan(
              Setup.DISTRIBUTED, 100, 10_000, 12_000, CHECKOUT, OVERLOAD_PHASES, HEDGED_CALLS);
      case OVERLOAD_200 ->
          createPlan(
              Setup.LARGE,
              100,
              6_000,
              20_000,
              CHECKOUT,
              "ramp:4:400000,steady:8:400000",
              HEDGED_CALLS);
    };
  }

  private static LoadPlan createPlan(
      Setup setup,
      int scale,
      int producerCount,
      int partitionCount,
      List<Integer> valueSizes,
      String phases,
      LoadPlan.Option... options) {
    return new LoadPlan(
        setup,
        scale,
        setup.broker.heapMib(),
        producerCount,
        partitionCount,
        valueSizes,
        Set.of(options),
        Phase.parsePhases(phases));
  }
}
