package io.verdict.testkit.simulator;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.verdict.protocol.net.EventLoop;
import io.verdict.protocol.net.EventLoop.ResettableTimer;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ResettableTimerTest {
  private final Simulator simulator = new Simulator(1);
  private final EventLoop loop = simulator.startProcess("client", 1).getLoops().get(0);
  private final List<String> events = new ArrayList<>();

  @Test
  void runsOnceAtItsLatestDueTime() {
    ResettableTimer postponed = startTimer(10, () -> events.add("postponed"));
    ResettableTimer advanced = startTimer(500, () -> events.add("advanced"));
    setDelay(postponed, 100);
    setDelay(advanced, 50);

    simulator.runFor(ofMillis(49));
    assertThat(events).isEmpty();
    simulator.runFor(ofMillis(7));
    assertThat(events).containsExactly("advanced");
    simulator.runFor(ofSeconds(1));
    assertThat(events).containsExactly("advanced", "postponed");
    assertThat(postponed.getDueNanos()).isEqualTo(Long.MAX_VALUE);
  }

  @Test
  void taskCancelsAndPostponesOtherDueTimers() {
    List<ResettableTimer> timers = new ArrayList<>();
    timers.add(
        startTimer(
            10,
            () -> {
              timers.get(0).cancel();
              timers.get(1).cancel();
              setDelay(timers.get(1), 1);
              setDelay(timers.get(2), 100);
            }));
    for (String name : List.of("cancelled", "postponed", "unchanged")) {
      timers.add(startTimer(10, () -> events.add(name)));
    }

    simulator.runFor(ofSeconds(1));

    assertThat(events).containsExactly("unchanged", "postponed");
  }

  private ResettableTimer startTimer(long delayMillis, Runnable task) {
    ResettableTimer timer = loop.createTimer(task);
    setDelay(timer, delayMillis);
    return timer;
  }

  private void setDelay(ResettableTimer timer, long delayMillis) {
    timer.setDueNanos(loop.getMonotonicNanos() + ofMillis(delayMillis).toNanos());
  }
}
