package io.verdict.simulation.load;

import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * A period with one kind of load and one set of criteria.
 *
 * @param rate real checkouts per second, before scaling; or a multiple of the measured peak
 */
public record Phase(Kind kind, int seconds, double rate, boolean isRelativeToPeak) {
  /** What happens in a phase, and what it must achieve. */
  public enum Kind {
    /** The rate rises linearly from that of the previous phase. Nothing is checked. */
    RAMP,
    /** A closed loop with a latency of 200 ms. Its second half measures the peak. */
    PEAK,
    /** No checkout fails or is unknown, and checkout p99 is at most 1 s. */
    STEADY,
    /**
     * 90% of the peak commits, at a commit p99 of 500 ms, without unknown outcomes or elections.
     */
    OVERLOAD,
    /** All nodes are paused, as when their host stalls. Nothing is checked. */
    STALL,
    /** Every message is delayed and every disk stalls at random. No call is refused or unknown. */
    STORM,
    /** As {@link #STORM}, and every 10 s a controller or a broker is paused for 5 s. */
    FAILURES,
    /**
     * The rate is that of key lookups, and the previous phase's checkouts continue. These stay
     * steady, and so do another client's lookups and resolutions.
     */
    LOOKUPS,
    /** From its fourth second on, it is steady, with at most twice the last steady phase's p99. */
    RECOVERY
  }

  private static final Pattern SYNTAX =
      Pattern.compile(
          "(?:peak:(?<peakSeconds>[1-9]\\d{0,3})|(?<kind>ramp|steady|overload|stall|storm|failures|lookups|recovery)"
              + ":(?<seconds>[1-9]\\d{0,3}):(?<rate>\\d{1,7}(?:\\.\\d+)?)(?<relative>x)?)",
          Pattern.CASE_INSENSITIVE);

  /** The part of a recovery that is not checked. */
  public static final int RECOVERY_SECONDS = 3;

  public Phase {
    if (kind == Kind.RECOVERY && seconds <= RECOVERY_SECONDS) {
      throw new IllegalArgumentException(
          "A recovery phase must last over %d s, not %d s".formatted(RECOVERY_SECONDS, seconds));
    }
  }

  /** Parses a list such as {@code peak:4,overload:10:2x,recovery:6:20000}. */
  public static List<Phase> parsePhases(String text) {
    return Stream.of(text.split(",", -1)).map(part -> parsePhase(part.strip())).toList();
  }

  private static Phase parsePhase(String text) {
    Matcher matcher = SYNTAX.matcher(text);
    if (!matcher.matches()) {
      throw new IllegalArgumentException(
          ("Invalid phase '%s'; expected peak:SECONDS or KIND:SECONDS:RATE, where KIND is ramp,"
                  + " steady, overload, stall, storm, failures, lookups or recovery, and RATE is like 40000 or 0.5x")
              .formatted(text));
    }
    if (matcher.group("kind") == null) {
      return new Phase(Kind.PEAK, Integer.parseInt(matcher.group("peakSeconds")), 0, false);
    }
    return new Phase(
        Kind.valueOf(matcher.group("kind").toUpperCase(Locale.ROOT)),
        Integer.parseInt(matcher.group("seconds")),
        Double.parseDouble(matcher.group("rate")),
        matcher.group("relative") != null);
  }
}
