package io.verdict.bench.workload;

import java.util.ArrayList;
import java.util.List;

/**
 * Checkouts per second over time: linear between the points, and constant before the first and
 * after the last. Without points the load is a closed loop, as fast as the in-flight limit allows.
 */
public record RateSchedule(List<Point> points) {
  static final int MAX_RATE = 10_000_000;

  /** The rate at a time since the start of the warm-up. */
  public record Point(long timeNanos, double rate) {}

  /**
   * Parses {@code unlimited}, a number, or a list such as {@code 0s:1000, 30s:40000}, and
   * multiplies each rate by {@code scale}.
   */
  static RateSchedule parse(String text, double scale) {
    if (text.equalsIgnoreCase("unlimited")) {
      return new RateSchedule(List.of());
    }
    List<Point> points = new ArrayList<>();
    List<String> items = Settings.splitList(text.contains(":") ? text : "0s:" + text, ",");
    for (String item : items) {
      List<String> parts = Settings.splitList(item, ":");
      if (parts.size() != 2) {
        throw new IllegalArgumentException("expected 'unlimited', a number, or TIME:RATE points");
      }
      long timeNanos = Settings.parseDuration(parts.get(0)).toNanos();
      if (!points.isEmpty() && timeNanos < points.get(points.size() - 1).timeNanos()) {
        throw new IllegalArgumentException("point '" + item + "' is earlier than the previous one");
      }
      points.add(new Point(timeNanos, scale * Settings.parseNumber(parts.get(1), MAX_RATE)));
    }
    RateSchedule schedule = new RateSchedule(List.copyOf(points));
    if (schedule.getPeakRate() == 0) {
      throw new IllegalArgumentException("expected a rate above 0 at some time");
    }
    if (schedule.getPeakRate() > MAX_RATE) {
      throw new IllegalArgumentException("expected at most " + MAX_RATE + " after rate.scale");
    }
    return schedule;
  }

  public boolean isUnlimited() {
    return points.isEmpty();
  }

  public double getPeakRate() {
    return points.stream().mapToDouble(Point::rate).max().orElse(Double.POSITIVE_INFINITY);
  }

  public double getRate(long timeNanos) {
    Point previous = points.get(0);
    for (Point next : points) {
      if (next.timeNanos() > timeNanos && timeNanos >= previous.timeNanos()) {
        double fraction =
            (double) (timeNanos - previous.timeNanos()) / (next.timeNanos() - previous.timeNanos());
        return previous.rate() + fraction * (next.rate() - previous.rate());
      }
      previous = next.timeNanos() <= timeNanos ? next : previous;
    }
    return previous.rate();
  }
}
