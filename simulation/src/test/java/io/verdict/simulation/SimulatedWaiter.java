package io.verdict.simulation;

import io.verdict.server.health.RecoveryProcedure;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** Lets a test run {@link RecoveryProcedure} in simulated time. */
record SimulatedWaiter(Scenario scenario) implements RecoveryProcedure.Waiter {
  @Override
  public void waitUntilDone(CompletableFuture<?> future) {
    scenario.waitUntil(Duration.ofMinutes(2), future::isDone);
  }

  @Override
  public void waitFor(Duration duration) {
    scenario.runFor(duration);
  }
}
