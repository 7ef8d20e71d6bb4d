package benchmarks.libraries;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntConsumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.Serdes;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;
import org.apache.kafka.connect.cli.ConnectDistributed;
import org.apache.kafka.connect.mirror.MirrorMaker;
import org.apache.kafka.connect.runtime.Herder;
import org.apache.kafka.streams.KafkaStreams;
import org.apache.kafka.streams.StreamsBuilder;
import org.apache.kafka.streams.StreamsConfig;

/**
 * Sends numbered records through one of Kafka's frameworks: bursts for the throughput, then a
 * steady rate for the latency. It fails unless each record arrives exactly once.
 */
public final class PipelineBenchmark {
  private static final int BURST_COUNT = 1_000_000;
  private static final int STEADY_COUNT = 5_000;
  private static final long STEADY_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(1);
  private static final int KEY_COUNT = 10_000;
  private static final String PADDING = " " + "x".repeat(90);

  private final Semaphore arrivals = new Semaphore(0);
  private final long[] arrivalNanos = new long[2 * BURST_COUNT + STEADY_COUNT];

  private record Pipeline(IntConsumer input, Runnable flush, String outputTopic) {}

  /**
   * Arguments: bootstrap servers, and "streams", "connect", "connect-backoff-10" or "mirror-maker".
   */
  public static void main(String[] arguments) throws Exception {
    Thread.setDefaultUncaughtExceptionHandler(
        (thread, failure) -> {
          failure.printStackTrace();
          Runtime.getRuntime().halt(1);
        });
    String servers = arguments[0];
    Pipeline pipeline =
        switch (arguments[1]) {
          case "streams" -> startStreams(servers);
          case "connect" -> startConnect(servers, 100);
          case "connect-backoff-10" -> startConnect(servers, 10);
          default -> startMirrorMaker(servers);
        };
    new PipelineBenchmark().runBenchmark(servers, pipeline);
    Runtime.getRuntime().halt(0);
  }

  private void runBenchmark(String servers, Pipeline pipeline) throws InterruptedException {
    new Thread(() -> consumeOutput(servers, pipeline.outputTopic())).start();
    sendBurst(pipeline, 0);
    long startNanos = System.nanoTime();
    sendBurst(pipeline, BURST_COUNT);
    double rate = BURST_COUNT * 1e9 / (System.nanoTime() - startNanos);

    long steadyStartNanos = System.nanoTime();
    for (int index = 0; index < STEADY_COUNT; index++) {
      LockSupport.parkNanos(steadyStartNanos + index * STEADY_INTERVAL_NANOS - System.nanoTime());
      pipeline.input().accept(2 * BURST_COUNT + index);
      pipeline.flush().run();
    }
    awaitArrivals(STEADY_COUNT);
    double[] latenciesMillis =
        IntStream.range(0, STEADY_COUNT)
            .mapToDouble(
                index ->
                    (arrivalNanos[2 * BURST_COUNT + index]
                            - steadyStartNanos
                            - index * STEADY_INTERVAL_NANOS)
                        / 1e6)
            .sorted()
            .toArray();
    System.out.printf(
        "%.0f records/s; at 1,000/s, p50 %.0f ms, p99 %.0f ms%n",
        rate, latenciesMillis[STEADY_COUNT / 2], latenciesMillis[STEADY_COUNT * 99 / 100]);
  }

  private void sendBurst(Pipeline pipeline, int firstNumber) throws InterruptedException {
    IntStream.range(firstNumber, firstNumber + BURST_COUNT).forEach(pipeline.input());
    pipeline.flush().run();
    awaitArrivals(BURST_COUNT);
  }

  private void awaitArrivals(int count) throws InterruptedException {
    if (!arrivals.tryAcquire(count, 5, TimeUnit.MINUTES)) {
      throw new IllegalStateException(
          arrivals.availablePermits() + " of " + count + " records arrived");
    }
  }

  private void consumeOutput(String servers, String topic) {
    Map<String, Object> properties =
        Map.of(
            "bootstrap.servers",
            servers,
            "isolation.level",
            "read_committed",
            "auto.offset.reset",
            "earliest");
    var consumer =
        new KafkaConsumer<>(properties, new StringDeserializer(), new StringDeserializer());
    consumer.assign(
        consumer.partitionsFor("orders").stream()
            .map(input -> new TopicPartition(topic, input.partition()))
            .toList());
    while (true) {
      for (ConsumerRecord<String, String> record : consumer.poll(Duration.ofSeconds(1))) {
        int number = Integer.parseInt(record.value(), 0, record.value().indexOf(' '), 10);
        if (arrivalNanos[number] != 0) {
          throw new IllegalStateException("Record " + number + " arrived twice");
        }
        arrivalNanos[number] = System.nanoTime();
        arrivals.release();
      }
    }
  }

  /** Keeps each key's latest value in a store with a changelog, and emits every update. */
  private static Pipeline startStreams(String servers) {
    StreamsBuilder builder = new StreamsBuilder();
    builder.stream("orders").groupByKey().reduce((previous, next) -> next).toStream().to("audit");
    Map<String, Object> properties =
        Map.of(
            "bootstrap.servers",
            servers,
            "application.id",
            "benchmark",
            "processing.guarantee",
            "exactly_once_v2",
            "state.dir",
            "streams-state",
            "statestore.cache.max.bytes",
            0,
            "replication.factor",
            3,
            "default.key.serde",
            Serdes.StringSerde.class,
            "default.value.serde",
            Serdes.StringSerde.class);
    new KafkaStreams(builder.build(), new StreamsConfig(properties)).start();
    return createTopicPipeline(servers, "audit");
  }

  /** An exactly-once file source in distributed mode. */
  private static Pipeline startConnect(String servers, int retryBackoffMillis) throws IOException {
    PrintWriter file = new PrintWriter("connect-input", StandardCharsets.UTF_8);
    Herder herder =
        new ConnectDistributed()
            .startConnect(
                parseProperties(
                    """
        bootstrap.servers=%s
        producer.retry.backoff.ms=%d
        group.id=connect
        listeners=http://127.0.0.1:0
        plugin.discovery=service_load
        exactly.once.source.support=enabled
        config.storage.topic=connect-configs
        offset.storage.topic=connect-offsets
        status.storage.topic=connect-status
        key.converter=org.apache.kafka.connect.storage.StringConverter
        value.converter=org.apache.kafka.connect.storage.StringConverter
        """
                        .formatted(servers, retryBackoffMillis)))
            .herder();
    herder.putConnectorConfig(
        "source",
        Map.of(
            "name",
            "source",
            "connector.class",
            "FileStreamSource",
            "file",
            "connect-input",
            "topic",
            "audit"),
        /* allowReplace= */ false,
        (failure, result) -> {
          if (failure != null) {
            failure.printStackTrace();
          }
        });
    return new Pipeline(number -> file.println(number + PADDING), file::flush, "audit");
  }

  /** The cluster is both the source and the target. */
  private static Pipeline startMirrorMaker(String servers) {
    new MirrorMaker(
            parseProperties(
                """
        clusters=source,target
        source.bootstrap.servers=%1$s
        target.bootstrap.servers=%1$s
        source->target.enabled=true
        source->target.topics=orders
        emit.heartbeats.enabled=false
        plugin.discovery=service_load
        """
                    .formatted(servers)))
        .start();
    return createTopicPipeline(servers, "source.orders");
  }

  private static Pipeline createTopicPipeline(String servers, String outputTopic) {
    var producer =
        new KafkaProducer<>(
            Map.of("bootstrap.servers", servers), new StringSerializer(), new StringSerializer());
    return new Pipeline(
        number ->
            producer.send(
                new ProducerRecord<>("orders", "key" + number % KEY_COUNT, number + PADDING)),
        () -> {},
        outputTopic);
  }

  private static Map<String, String> parseProperties(String text) {
    return text.lines()
        .map(line -> line.split("=", 2))
        .collect(Collectors.toMap(pair -> pair[0], pair -> pair[1]));
  }
}
