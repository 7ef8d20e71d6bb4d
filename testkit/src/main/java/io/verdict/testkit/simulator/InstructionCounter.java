package io.verdict.testkit.simulator;

import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Counts the bytecode instructions that the classes of an {@link InstrumentingClassLoader} have
 * executed. Each such loader has its own copy of this class; in any other, the count stays 0.
 */
public final class InstructionCounter {
  /** Written only by instrumented code. */
  @SuppressWarnings("NonFinalStaticField")
  public static long count;

  private static final Deque<Long> SAVED_COUNTS = new ArrayDeque<>();

  private InstructionCounter() {}

  /** Called at the start of a class initializer, whose cost only a JVM's first run would have. */
  public static void saveCount() {
    SAVED_COUNTS.push(count);
  }

  /** Called at the end of a class initializer. */
  public static void restoreCount() {
    count = SAVED_COUNTS.pop();
  }
}
