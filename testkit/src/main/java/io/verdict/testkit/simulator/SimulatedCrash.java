package io.verdict.testkit.simulator;

/** Unwinds the stack of code that was running when its process or disk crashed. */
public final class SimulatedCrash extends Error {
  private static final long serialVersionUID = 1;

  SimulatedCrash() {
    super("The simulated process crashed during a disk operation");
  }
}
