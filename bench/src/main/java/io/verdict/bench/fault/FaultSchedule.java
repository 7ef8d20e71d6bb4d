package io.verdict.bench.fault;

import io.verdict.testkit.history.Event;
import java.io.IOException;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/** Injects faults while the load runs. */
@FunctionalInterface
public interface FaultSchedule {
  FaultSchedule NONE = (runClock, history) -> {};

  /**
   * Runs on its own thread, from the start of the warm-up. It must return with the cluster healed;
   * the run waits for that before it resolves outcomes and drains the consumers.
   *
   * @param runClock gives nanoseconds since the start of the warm-up, the history's time axis
   * @param history takes {@link Event.Disruption} and {@link Event.QuorumLoss} events. Without them
   *     the promises' time limits apply throughout
   */
  void injectFaults(LongSupplier runClock, Consumer<Event> history)
      throws IOException, InterruptedException;
}
