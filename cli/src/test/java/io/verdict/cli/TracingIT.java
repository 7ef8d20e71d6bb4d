package io.verdict.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.opentelemetry.api.common.AttributeKey;
import io.opentelemetry.api.trace.Span;
import io.opentelemetry.context.Scope;
import io.opentelemetry.sdk.testing.junit5.OpenTelemetryExtension;
import io.verdict.client.Committed;
import io.verdict.client.Outcome;
import io.verdict.client.VerdictProducer;
import io.verdict.client.kafka.VerdictKafkaProducer;
import java.io.IOException;
import java.net.http.HttpClient;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringSerializer;
import org.assertj.core.api.InstanceOfAssertFactories;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A trace must continue from the committing code into the records. */
class TracingIT {
  @RegisterExtension
  static final OpenTelemetryExtension TELEMETRY = OpenTelemetryExtension.create();

  private static final Duration TIMEOUT = Duration.ofMinutes(1);
  private static final String PARENT = "00-0af7651916cd43dd8448eb211c80319c-b7ad6b7169203331-01";

  private static TestCluster cluster;

  @BeforeAll
  static void startCluster() throws IOException {
    cluster = TestCluster.startCluster(1, 1);
    for (String topic : List.of("native", "http", "retried")) {
      cluster.runClientCommand(
          "topic", "create", topic, "--partitions=1", "--replication-factor=1");
    }
  }

  @AfterAll
  static void stopCluster() throws IOException {
    cluster.close();
  }

  @Test
  void bothProducersContinueTheCurrentTraceAndEmitTheOutcome() {
    ProducerRecord<String, String> record = new ProducerRecord<>("native", "paid");
    Map<String, Object> properties = cluster.createClientProperties();
    Span span = TELEMETRY.getOpenTelemetry().getTracer("test").spanBuilder("checkout").startSpan();
    try (var producer =
        VerdictProducer.open(properties, new StringSerializer(), new StringSerializer())) {
      properties.put("transactional.id", "traced");
      try (var kafka =
              new VerdictKafkaProducer<>(
                  properties, new StringSerializer(), new StringSerializer());
          Scope unused = span.makeCurrent()) {
        assertThat(producer.commitRecords("traced", List.of(record))).isInstanceOf(Committed.class);
        kafka.initTransactions();
        kafka.beginTransaction();
        var unusedSend = kafka.send(record);
        kafka.commitTransaction();
        kafka.beginTransaction();
        var traced = new ProducerRecord<String, String>("native", "paid");
        traced.headers().add("traceparent", PARENT.getBytes(UTF_8));
        unusedSend = kafka.send(traced);
        kafka.commitTransaction();
        producer.commitRecords(
            "invalid", List.of(new ProducerRecord<>("native", "x".repeat(2 << 20))));
      }
      assertThat(producer.commitRecords("untraced", List.of(record))).isInstanceOf(Committed.class);
    }

    String traceId = span.getSpanContext().getTraceId();
    String spanId = span.getSpanContext().getSpanId();
    String header =
        "traceparent=00-%s-%s-%s"
            .formatted(traceId, spanId, span.getSpanContext().getTraceFlags().asHex());
    assertThat(readHeaders("native", 4))
        .containsExactly(
            List.of(header), List.of(header), List.of("traceparent=" + PARENT), List.of());
    await().atMost(TIMEOUT).until(() -> TELEMETRY.getSpans().size() == 4);
    assertThat(TELEMETRY.getSpans())
        .allMatch(commit -> commit.getParentSpanId().equals(spanId))
        .map(commit -> commit.getAttributes().get(AttributeKey.stringKey("verdict.outcome")))
        .containsExactlyInAnyOrder("COMMITTED", "COMMITTED", "COMMITTED", "UNKNOWN");
  }

  @Test
  void emitsEachCallsOutcomeAndKeepsTheTraceThroughAKilledController() throws IOException {
    List<ProducerRecord<String, String>> records = List.of(new ProducerRecord<>("retried", "paid"));
    Map<String, Object> properties = cluster.createClientProperties();
    properties.put("commit.timeout.ms", 2_000);
    Span span = TELEMETRY.getOpenTelemetry().getTracer("test").spanBuilder("checkout").startSpan();
    List<String> outcomes = new ArrayList<>();
    try (var producer =
            VerdictProducer.open(properties, new StringSerializer(), new StringSerializer());
        Scope unused = span.makeCurrent()) {
      Callable<Boolean> commitOrder =
          () -> {
            Outcome outcome = producer.commitRecords("retried", records);
            outcomes.add(outcome.getClass().getSimpleName().toUpperCase(Locale.ROOT));
            return outcome instanceof Committed;
          };
      cluster.processes().getNode(1).killProcess();
      await().pollInSameThread().atMost(TIMEOUT).until(commitOrder, isCommitted -> !isCommitted);
      cluster.processes().startCluster();
      await().pollInSameThread().atMost(TIMEOUT).until(commitOrder);
    }

    assertThat(readHeaders("retried", 1))
        .singleElement(InstanceOfAssertFactories.LIST)
        .singleElement()
        .asString()
        .contains(span.getSpanContext().getTraceId() + "-" + span.getSpanContext().getSpanId());
    await().atMost(TIMEOUT).until(() -> TELEMETRY.getSpans().size() == outcomes.size());
    assertThat(TELEMETRY.getSpans())
        .map(commit -> commit.getAttributes().get(AttributeKey.stringKey("verdict.outcome")))
        .containsExactlyInAnyOrderElementsOf(outcomes)
        .contains("UNKNOWN", "COMMITTED");
  }

  @Test
  void httpCopiesOnlyAValidTraceContext() throws Exception {
    HttpProbe broker =
        new HttpProbe(
            HttpClient.newHttpClient(),
            Objects.requireNonNull(cluster.processes().getNode(2).readHttpUrl()),
            List.of());
    for (String parent : List.of(PARENT, "invalid")) {
      HttpProbe traced =
          broker.withHeader("traceparent", parent).withHeader("tracestate", "shop=7");
      String body =
          "{\"key\": \"%s\", \"records\": [{\"topic\": \"http\", \"value\": \"paid\"}]}"
              .formatted("http-" + parent);
      await().atMost(TIMEOUT).until(() -> traced.postCommit(body).statusCode() == 200);
    }

    assertThat(readHeaders("http", 2))
        .containsExactly(List.of("traceparent=" + PARENT, "tracestate=shop=7"), List.of());
  }

  private static List<List<String>> readHeaders(String topic, int recordCount) {
    List<List<String>> headers = new ArrayList<>();
    try (var consumer = new StockClients(cluster).openConsumer(Map.of())) {
      consumer.assign(List.of(new TopicPartition(topic, 0)));
      consumer.seekToBeginning(consumer.assignment());
      await()
          .pollInSameThread()
          .atMost(TIMEOUT)
          .until(
              () -> {
                for (var record : consumer.poll(Duration.ofMillis(100))) {
                  headers.add(
                      Arrays.stream(record.headers().toArray())
                          .map(header -> header.key() + "=" + new String(header.value(), UTF_8))
                          .toList());
                }
                return headers.size() >= recordCount;
              });
    }
    return headers;
  }
}
