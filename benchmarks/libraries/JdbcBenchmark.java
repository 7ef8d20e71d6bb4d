package benchmarks.libraries;

import org.apache.kafka.common.TopicPartition;
import io.verdict.client.Committed;
import io.verdict.client.VerdictAdmin;
import io.verdict.client.VerdictProducer;
import io.verdict.jdbc.JdbcCommitter;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.HdrHistogram.ConcurrentHistogram;
import org.HdrHistogram.Histogram;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;
import org.postgresql.xa.PGXADataSource;

/**
 * Commits a PostgreSQL row and three records in a closed loop, with verdict-jdbc or with an outbox
 * table that a relay polls every millisecond. It needs a cluster with the topics orders, stock
 * and audit, and fails unless each row has one record in orders.
 */
public final class JdbcBenchmark {
  private static final String VALUE = "x".repeat(256);

  private final String url;
  private final Map<String, Object> properties;
  private final VerdictProducer<String, String> producer;
  private final long startNanos;
  private final long endNanos;
  private final Histogram commitLatencies = new ConcurrentHistogram(2);
  private final Histogram deliveryLatencies = new ConcurrentHistogram(2);
  private final AtomicLong deliveredCount = new AtomicLong();
  private final AtomicLong measuredDeliveryCount = new AtomicLong();

  private JdbcBenchmark(String servers, String url, int seconds) {
    this.url = url;
    properties = Map.of("bootstrap.servers", servers);
    producer = VerdictProducer.open(properties, new StringSerializer(), new StringSerializer());
    startNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(seconds); // After a warm-up.
    endNanos = startNanos + TimeUnit.SECONDS.toNanos(seconds);
  }

  /** Arguments: bootstrap servers, JDBC URL, "jdbc" or "outbox", measured seconds, threads. */
  public static void main(String[] arguments) throws Exception {
    int seconds = Integer.parseInt(arguments[3]);
    new JdbcBenchmark(arguments[0], arguments[1], seconds)
        .runBenchmark(arguments[2].equals("outbox"), seconds, Integer.parseInt(arguments[4]));
  }

  private void runBenchmark(boolean usesOutbox, int seconds, int threadCount) throws Exception {
    Connection connection = DriverManager.getConnection(url);
    connection
        .createStatement()
        .execute(
            "DROP TABLE IF EXISTS orders, outbox; CREATE TABLE orders (id text PRIMARY KEY);"
                + " CREATE TABLE outbox (sequence bigserial PRIMARY KEY, id text, value text)");
    PGXADataSource dataSource = new PGXADataSource();
    dataSource.setUrl(url);
    var committer =
        JdbcCommitter.open(
            producer, VerdictAdmin.open(properties), dataSource, threadCount, alert -> {});
    KafkaConsumer<String, String> consumer = openConsumer();
    startThread(() -> consumeOrders(consumer));
    if (usesOutbox) {
      startThread(this::relayOutbox);
    }
    List<Thread> threads = new ArrayList<>();
    for (int index = 0; index < threadCount; index++) {
      threads.add(startThread(() -> placeOrders(usesOutbox ? null : committer)));
    }
    for (Thread thread : threads) {
      thread.join();
    }
    ResultSet rows = connection.createStatement().executeQuery("SELECT count(*) FROM orders");
    rows.next();
    long deadlineNanos = System.nanoTime() + TimeUnit.MINUTES.toNanos(2);
    do {
      Thread.sleep(1_000);
    } while (deliveredCount.get() < rows.getLong(1) && System.nanoTime() < deadlineNanos);
    System.out.printf(
        "%d checkouts/s, %d deliveries/s; until commit %s; until delivery %s; %d rows, %d records%n",
        commitLatencies.getTotalCount() / seconds,
        measuredDeliveryCount.get() / seconds,
        formatLatencies(commitLatencies),
        formatLatencies(deliveryLatencies),
        rows.getLong(1),
        deliveredCount.get());
    System.exit(rows.getLong(1) == deliveredCount.get() ? 0 : 1);
  }

  /** An order's id begins with the time of its start. */
  private Void placeOrders(JdbcCommitter<String, String> committer) throws SQLException {
    Connection outbox = committer == null ? DriverManager.getConnection(url) : null;
    while (System.nanoTime() < endNanos) {
      String orderId = System.nanoTime() + " " + UUID.randomUUID();
      if (outbox != null) {
        outbox.setAutoCommit(false);
        runUpdate(outbox, "INSERT INTO orders VALUES (?)", orderId);
        runUpdate(outbox, "INSERT INTO outbox (id, value) VALUES (?, '" + VALUE + "')", orderId);
        outbox.commit();
      } else {
        while (!(committer.commitWork(
                orderId,
                connection -> {
                  runUpdate(connection, "INSERT INTO orders VALUES (?)", orderId);
                  return createRecords(orderId);
                })
            instanceof Committed)) {}
      }
      recordLatency(commitLatencies, orderId);
    }
    return null;
  }

  /** Each batch is one transaction. A crash of this relay would deliver its batch twice. */
  private Void relayOutbox() throws SQLException, InterruptedException {
    Connection connection = DriverManager.getConnection(url);
    connection.setAutoCommit(false);
    PreparedStatement take =
        connection.prepareStatement(
            "DELETE FROM outbox WHERE sequence = ANY (ARRAY"
                + " (SELECT sequence FROM outbox ORDER BY sequence LIMIT 500)) RETURNING id");
    while (true) {
      List<ProducerRecord<String, String>> records = new ArrayList<>();
      for (ResultSet rows = take.executeQuery(); rows.next(); ) {
        records.addAll(createRecords(rows.getString(1)));
      }
      String key = UUID.randomUUID().toString();
      while (!records.isEmpty() && !(producer.commitRecords(key, records) instanceof Committed)) {}
      connection.commit();
      Thread.sleep(1);
    }
  }

  /** Returns a consumer at the end of the topic orders. */
  private KafkaConsumer<String, String> openConsumer() {
    var consumer =
        new KafkaConsumer<>(properties, new StringDeserializer(), new StringDeserializer());
    consumer.assign(
        consumer.partitionsFor("orders").stream()
            .map(partition -> new TopicPartition("orders", partition.partition()))
            .toList());
    consumer.endOffsets(consumer.assignment()).forEach(consumer::seek);
    return consumer;
  }

  private Void consumeOrders(KafkaConsumer<String, String> consumer) {
    while (true) {
      for (var record : consumer.poll(Duration.ofSeconds(1))) {
        recordLatency(deliveryLatencies, record.key());
        deliveredCount.incrementAndGet();
        if (System.nanoTime() >= startNanos && System.nanoTime() < endNanos) {
          measuredDeliveryCount.incrementAndGet();
        }
      }
    }
  }

  private static List<ProducerRecord<String, String>> createRecords(String orderId) {
    return Stream.of("orders", "stock", "audit")
        .map(topic -> new ProducerRecord<>(topic, orderId, VALUE))
        .toList();
  }

  private static void runUpdate(Connection connection, String sql, String orderId)
      throws SQLException {
    try (PreparedStatement statement = connection.prepareStatement(sql)) {
      statement.setString(1, orderId);
      statement.executeUpdate();
    }
  }

  private void recordLatency(Histogram latencies, String orderId) {
    long orderNanos = Long.parseLong(orderId.substring(0, orderId.indexOf(' ')));
    if (orderNanos >= startNanos) {
      latencies.recordValue(System.nanoTime() - orderNanos);
    }
  }

  private static String formatLatencies(Histogram latencies) {
    return "p50 %.1f ms, p99 %.1f ms"
        .formatted(
            latencies.getValueAtPercentile(50) / 1e6, latencies.getValueAtPercentile(99) / 1e6);
  }

  private static Thread startThread(Callable<Void> task) {
    Thread thread =
        new Thread(
            () -> {
              try {
                task.call();
              } catch (Exception failure) {
                failure.printStackTrace();
                System.exit(1);
              }
            });
    thread.start();
    return thread;
  }
}
