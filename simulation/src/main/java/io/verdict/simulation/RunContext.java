package io.verdict.simulation;

import com.google.common.base.Throwables;
import com.google.errorprone.annotations.FormatMethod;
import io.verdict.testkit.history.Event;
import io.verdict.testkit.history.MemoryHistory;
import io.verdict.testkit.simulator.Simulator;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** What the parts of one run share: time, randomness, the history, counters and the trace. */
final class RunContext {
  final Simulator simulator;
  final RandomGenerator random;
  final MemoryHistory history = new MemoryHistory();

  /** The size of each record of a checkout, by its index. If it is empty, sizes are random. */
  List<Integer> valueSizes = List.of();

  private final @Nullable Consumer<String> traceOutput;
  private final Map<String, Long> counters = new TreeMap<>();

  /** The nodes are assigned to this many racks in turn. With 0 they have none. */
  int rackCount;

  RunContext(long seed, @Nullable Consumer<String> traceOutput) {
    this.simulator = new Simulator(seed);
    this.random = simulator.getRandom();
    this.traceOutput = traceOutput;
  }

  long getNowNanos() {
    return simulator.getNowNanos();
  }

  long createTimestamp() {
    return history.createTimestamp(getNowNanos());
  }

  void recordEvent(Event event) {
    history.accept(event);
    writeTrace("%s", event);
  }

  @FormatMethod
  void writeTrace(String format, @Nullable Object... arguments) {
    if (traceOutput != null) {
      traceOutput.accept(
          String.format(Locale.ROOT, "%.6f %s", getNowNanos() / 1e9, format.formatted(arguments)));
    }
  }

  void incrementCounter(String name) {
    counters.merge(name, 1L, Long::sum);
  }

  Map<String, Long> getCounters() {
    return Collections.unmodifiableMap(counters);
  }

  boolean drawEvent(double probability) {
    return random.nextDouble() < probability;
  }

  <T> T drawElement(List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }

  /** Draws a duration whose logarithm is uniform, so that every time scale is equally likely. */
  Duration drawDuration(double minMillis, double maxMillis) {
    double millis = minMillis * StrictMath.pow(maxMillis / minMillis, random.nextDouble());
    return Duration.ofNanos((long) (millis * 1e6));
  }

  double drawExponential(double mean) {
    return -StrictMath.log(1 - random.nextDouble()) * mean;
  }

  /** Runs {@code action} outside any process, once per {@code interval}. */
  void scheduleRepeating(Duration interval, Runnable action) {
    simulator.schedule(
        interval,
        () -> {
          action.run();
          scheduleRepeating(interval, action);
        });
  }

  /** Passes the result or the failure to {@code handler}, whose own exceptions fail the run. */
  <T> void handleCompletion(
      CompletableFuture<T> future, BiConsumer<@Nullable T, @Nullable Throwable> handler) {
    var unused =
        future.handle(
            (result, failure) -> {
              try {
                handler.accept(result, failure == null ? null : Throwables.getRootCause(failure));
              } catch (RuntimeException | AssertionError handlerFailure) {
                // The future would swallow it.
                simulator.schedule(
                    0,
                    () -> {
                      throw handlerFailure;
                    });
              }
              return null;
            });
  }

  /** Runs until {@code condition} holds, which is evaluated every 50 ms, or fails the run. */
  void waitUntil(String description, Duration timeout, BooleanSupplier condition) {
    long deadlineNanos = getNowNanos() + timeout.toNanos();
    while (!condition.getAsBoolean()) {
      if (getNowNanos() >= deadlineNanos) {
        throw new AssertionError("Timed out after " + timeout + " waiting until " + description);
      }
      simulator.runFor(Duration.ofMillis(50));
    }
  }
}
