package io.verdict.client.kafka;

import java.util.Collections;
import java.util.Locale;
import java.util.Map;
import org.apache.kafka.common.Metric;
import org.apache.kafka.common.MetricName;
import org.apache.kafka.common.metrics.Metrics;
import org.apache.kafka.common.metrics.Sensor;
import org.apache.kafka.common.metrics.stats.CumulativeCount;
import org.apache.kafka.common.metrics.stats.CumulativeSum;
import org.apache.kafka.common.metrics.stats.Max;

/** Commit calls by outcome, as Kafka metrics, which Micrometer's Kafka binder exports. */
final class CommitMetrics implements AutoCloseable {
  private static final String GROUP = "producer-metrics";

  enum Result {
    COMMITTED,
    ABORTED,
    UNKNOWN
  }

  private final Metrics metrics = new Metrics();

  CommitMetrics(String clientId) {
    metrics.removeMetric(metrics.metricName("count", "kafka-metrics-count"));
    for (Result result : Result.values()) {
      Map<String, String> tags =
          Map.of("client-id", clientId, "outcome", result.name().toLowerCase(Locale.ROOT));
      Sensor sensor = metrics.sensor(result.name());
      sensor.add(
          new MetricName("commit-total", GROUP, "The number of commit calls", tags),
          new CumulativeCount());
      sensor.add(
          new MetricName("commit-time-ns-total", GROUP, "The time in commit calls", tags),
          new CumulativeSum());
      sensor.add(
          new MetricName("commit-time-ns-max", GROUP, "The longest recent commit call", tags),
          new Max());
    }
  }

  void recordCommit(Result result, long startNanos) {
    metrics.sensor(result.name()).record((double) (System.nanoTime() - startNanos));
  }

  Map<MetricName, ? extends Metric> getMetrics() {
    return Collections.unmodifiableMap(metrics.metrics());
  }

  @Override
  public void close() {
    metrics.close();
  }
}
