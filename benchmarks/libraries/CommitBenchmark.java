package benchmarks.libraries;

import io.verdict.client.kafka.VerdictKafkaProducer;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.HdrHistogram.Histogram;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringSerializer;

/** Times serial three-topic transactions through Kafka's interface, with default properties. */
public final class CommitBenchmark {
  /**
   * Arguments: bootstrap servers, "stock", "stock-backoff-10" or "native", the seconds of warm-up
   * and of measurement.
   */
  public static void main(String[] arguments) {
    Map<String, Object> properties =
        Map.of(
            "bootstrap.servers",
            arguments[0],
            "retry.backoff.ms",
            arguments[1].equals("stock-backoff-10") ? 10 : 100,
            "transactional.id",
            "benchmark",
            "key.serializer",
            StringSerializer.class,
            "value.serializer",
            StringSerializer.class);
    Histogram latencies = new Histogram(3);
    try (Producer<String, String> producer =
        arguments[1].equals("native")
            ? new VerdictKafkaProducer<>(properties)
            : new KafkaProducer<>(properties)) {
      producer.initTransactions();
      for (int phase = 0; phase < 2; phase++) {
        latencies.reset();
        long endNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(Long.parseLong(arguments[2]));
        for (long startNanos = System.nanoTime();
            startNanos < endNanos;
            startNanos = System.nanoTime()) {
          producer.beginTransaction();
          for (String topic : List.of("orders", "stock", "audit")) {
            producer.send(new ProducerRecord<>(topic, "order-" + startNanos, "x".repeat(256)));
          }
          producer.commitTransaction();
          latencies.recordValue(System.nanoTime() - startNanos);
        }
      }
    }
    System.out.printf(
        "%d transactions, p50 %.1f ms, p99 %.1f ms%n",
        latencies.getTotalCount(),
        latencies.getValueAtPercentile(50) / 1e6,
        latencies.getValueAtPercentile(99) / 1e6);
  }
}
