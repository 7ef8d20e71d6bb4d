package io.verdict.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.verdict.client.consumer.AsyncRecordHandler;
import io.verdict.client.consumer.AtMostOnceConsumer;
import io.verdict.client.consumer.CallNotSentException;
import io.verdict.client.consumer.ReconciliationCause;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.serialization.StringDeserializer;

/**
 * A consumer process whose payment gateway is a directory. Each call appends its order to a file,
 * and takes 200 ms, or 3 s for one order in 1,000.
 */
record ChargeProcess(Path directory, String name) implements AsyncRecordHandler<String, String> {
  static final String TOPIC = "payments";
  static final int MAX_IN_FLIGHT_COUNT = 200;

  /** While this file exists, the gateway refuses every call. */
  static final String OUTAGE_FILE = "outage";

  /** Arguments: bootstrap servers, the directory, a name. It closes when NAME.stop exists. */
  public static void main(String[] arguments) {
    ChargeProcess handler = new ChargeProcess(Path.of(arguments[1]), arguments[2]);
    Map<String, Object> properties =
        Map.ofEntries(
            Map.entry("bootstrap.servers", arguments[0]),
            Map.entry("group.id", TOPIC),
            Map.entry("key.deserializer", StringDeserializer.class),
            Map.entry("value.deserializer", StringDeserializer.class));
    try (var consumer =
        AtMostOnceConsumer.open(properties, List.of(TOPIC), handler, MAX_IN_FLIGHT_COUNT)) {
      while (!Files.exists(handler.directory.resolve(handler.name + ".stop"))) {
        consumer.processRecords(Duration.ofMillis(100));
      }
    }
  }

  @Override
  public String getIdempotencyKey(ConsumerRecord<String, String> order) {
    return "payment:" + order.value();
  }

  @Override
  public CompletionStage<?> processRecord(ConsumerRecord<String, String> order) throws IOException {
    if (Files.exists(directory.resolve(OUTAGE_FILE))) {
      appendOrder("refused-" + name, order);
      return CompletableFuture.failedFuture(new CallNotSentException("Refused", null));
    }
    appendOrder("charged", order);
    appendOrder("charged-" + name, order);
    long latencyMillis = order.value().endsWith("500") ? 3_000 : 200;
    return new CompletableFuture<Boolean>().completeOnTimeout(true, latencyMillis, MILLISECONDS);
  }

  @Override
  public CompletionStage<?> reconcileRecord(
      ConsumerRecord<String, String> order, ReconciliationCause cause) throws IOException {
    appendOrder("reconciled", order);
    return CompletableFuture.completedFuture(null);
  }

  private void appendOrder(String fileName, ConsumerRecord<String, String> order)
      throws IOException {
    Files.write(
        directory.resolve(fileName),
        (order.value() + "\n").getBytes(UTF_8),
        StandardOpenOption.CREATE,
        StandardOpenOption.APPEND);
  }
}
