package io.verdict.bench.report;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import io.verdict.protocol.message.TraceMessage.Stage;
import io.verdict.protocol.message.TraceMessage.TraceEvent;
import io.verdict.testkit.history.CheckoutSummary;
import java.time.Duration;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;

/** Joins the trace events of all processes with the checkouts of the history. Thread-safe. */
public final class TimelineStatistics implements Consumer<CheckoutSummary> {
  private final long warmupNanos;
  private final List<List<Integer>> groupIdsByTopic;
  private final Map<Long, List<TraceEvent>> eventsByCheckoutId = new HashMap<>();
  private final Histogram fsyncMicros = new Histogram(2);
  private final Queue<CriticalPath> paths = new ConcurrentLinkedQueue<>();

  /** Takes {@code events} in the history's time, and the group id of each topic's partitions. */
  public TimelineStatistics(
      Duration warmup, List<TraceEvent> events, List<List<Integer>> groupIdsByTopic) {
    this.groupIdsByTopic = groupIdsByTopic;
    warmupNanos = warmup.toNanos();
    ListMultimap<Long, TraceEvent> eventsByTransaction = ArrayListMultimap.create();
    events.forEach(event -> eventsByTransaction.put(event.transactionHash(), event));
    for (TraceEvent event : events) {
      if (event.stage() == Stage.FSYNC && event.timeNanos() >= warmupNanos) {
        fsyncMicros.recordValue(NANOSECONDS.toMicros(event.value()));
      } else if (event.stage() == Stage.ANSWERED) {
        eventsByCheckoutId.put(
            event.value(),
            eventsByTransaction.get(event.transactionHash()).stream()
                .sorted(Comparator.comparingLong(TraceEvent::timeNanos))
                .toList());
      }
    }
  }

  @Override
  public void accept(CheckoutSummary checkout) {
    long arrivalNanos = checkout.arrival().timeNanos();
    List<TraceEvent> events = eventsByCheckoutId.get(checkout.arrival().checkoutId());
    if (events == null
        || arrivalNanos < warmupNanos
        || checkout.completionNanos() == CheckoutSummary.NEVER) {
      return;
    }
    long callNanos =
        checkout.answers().stream()
            .filter(answer -> answer.result().isCheckoutCommitted())
            .findFirst()
            .orElseThrow()
            .callStartNanos();
    int deliveryGroupId =
        checkout.deliveries().stream()
            .filter(delivery -> delivery.timeNanos() == checkout.completionNanos())
            .map(delivery -> groupIdsByTopic.get(delivery.topic()).get(delivery.partition()))
            .findFirst()
            .orElse(TraceEvent.NO_GROUP);
    paths.add(
        new CriticalPath(
            events, arrivalNanos, callNanos, checkout.completionNanos(), deliveryGroupId));
  }

  /** Returns null if no checkout was sampled. */
  public @Nullable Timeline getTimeline(List<FaultImpact> impacts) {
    if (paths.isEmpty()) {
      return null;
    }
    List<CriticalPath> sorted =
        paths.stream().sorted(Comparator.comparingLong(path -> path.latencyNanos)).toList();
    return new Timeline(
        sorted.size(),
        Arrays.stream(CriticalPath.Segment.values())
            .map(segment -> createRow(segment.getName(), sorted, path -> path.getNanos(segment)))
            .toList(),
        createRow("total", sorted, path -> path.latencyNanos),
        createRow("pacing_at_most", sorted, CriticalPath::getPacingNanos),
        LatencyStatistics.summarizeLatency(fsyncMicros),
        impacts.stream().map(impact -> createOnset(impact, sorted)).toList());
  }

  private static Timeline.Onset createOnset(FaultImpact fault, List<CriticalPath> sorted) {
    List<CriticalPath> affected =
        sorted.stream()
            .filter(path -> Math.abs(path.arrivalNanos / 1e9 - fault.startSeconds()) < 1)
            .toList();
    Map<String, Double> millisByStage = new LinkedHashMap<>();
    if (!affected.isEmpty()) {
      for (CriticalPath.Segment segment : CriticalPath.Segment.values()) {
        millisByStage.put(
            segment.getName(), getMeanMillis(affected, 0.9, 1, path -> path.getNanos(segment)));
      }
    }
    return new Timeline.Onset(fault.name(), fault.startSeconds(), affected.size(), millisByStage);
  }

  private static Timeline.Row createRow(
      String name, List<CriticalPath> sorted, ToLongFunction<CriticalPath> getNanos) {
    return new Timeline.Row(
        name,
        getMeanMillis(sorted, 0.45, 0.55, getNanos),
        getMeanMillis(sorted, 0.99, 1, getNanos));
  }

  private static double getMeanMillis(
      List<CriticalPath> sorted,
      double startQuantile,
      double endQuantile,
      ToLongFunction<CriticalPath> getNanos) {
    List<CriticalPath> range =
        sorted.subList(
            (int) (startQuantile * sorted.size()), (int) Math.ceil(endQuantile * sorted.size()));
    return range.stream().mapToLong(getNanos).average().orElseThrow() / 1e6;
  }
}
