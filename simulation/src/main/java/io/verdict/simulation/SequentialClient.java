package io.verdict.simulation;

/** An application that performs one operation at a time, with a random pause in between. */
final class SequentialClient {
  /** Performs one operation, however long that takes. */
  @FunctionalInterface
  interface Step {
    void runStep(Runnable onCompletion);
  }

  private final RunContext context;
  private final Step step;
  private boolean isStopped;
  private boolean isBusy;

  SequentialClient(RunContext context, Step step) {
    this.context = context;
    this.step = step;
    scheduleStep();
  }

  void stopSteps() {
    isStopped = true;
  }

  boolean isIdle() {
    return !isBusy;
  }

  private void scheduleStep() {
    isBusy = false;
    context.simulator.schedule(
        context.drawDuration(20, 2_000),
        () -> {
          if (!isStopped) {
            isBusy = true;
            step.runStep(this::scheduleStep);
          }
        });
  }
}
