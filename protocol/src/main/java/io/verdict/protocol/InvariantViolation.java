package io.verdict.protocol;

import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * A defect in this program, as opposed to invalid input. It halts the node.
 *
 * <p>The {@code check} overloads with fixed arguments allocate nothing while the condition holds.
 * They widen integers to {@code long}.
 */
public final class InvariantViolation extends RuntimeException {
  private static final long serialVersionUID = 1;

  public InvariantViolation(String message) {
    super(message);
  }

  public InvariantViolation(String message, Throwable cause) {
    super(message, cause);
  }

  public static void check(boolean condition, String message) {
    if (!condition) {
      throw new InvariantViolation(message);
    }
  }

  public static void check(boolean condition, String format, long first) {
    if (!condition) {
      throw createViolation(format, first);
    }
  }

  public static void check(boolean condition, String format, long first, long second) {
    if (!condition) {
      throw createViolation(format, first, second);
    }
  }

  public static void check(boolean condition, String format, long first, long second, long third) {
    if (!condition) {
      throw createViolation(format, first, second, third);
    }
  }

  public static void check(
      boolean condition, String format, long first, long second, long third, long fourth) {
    if (!condition) {
      throw createViolation(format, first, second, third, fourth);
    }
  }

  public static void check(boolean condition, String format, @Nullable Object... arguments) {
    if (!condition) {
      throw createViolation(format, arguments);
    }
  }

  @SuppressWarnings("AnnotateFormatMethod") // Callers pass their own format parameter.
  private static InvariantViolation createViolation(String format, @Nullable Object... arguments) {
    return new InvariantViolation(String.format(Locale.ROOT, format, arguments));
  }
}
