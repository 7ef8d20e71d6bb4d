package io.verdict.client;

import io.verdict.protocol.net.Address;
import io.verdict.protocol.net.EventLoop;
import io.verdict.testkit.simulator.Simulator;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringSerializer;

/** Clients of a {@link ScriptedCluster} in simulated time. */
public abstract class SimulatedClientFixture {
  /** The promised bound on a commit call, which every wait of these tests enforces. */
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(10);

  public final Simulator simulator = new Simulator(1);
  public final ScriptedCluster cluster =
      new ScriptedCluster(simulator.startProcess("server", 1), new Address("server", 9092));
  final EventLoop loop = simulator.startProcess("client", 1).getLoops().get(0);

  public VerdictProducer<String, String> openProducer(Map<String, ?> overrides) {
    return awaitResult(openProducerAsync(overrides));
  }

  public CompletableFuture<VerdictProducer<String, String>> openProducerAsync(
      Map<String, ?> overrides) {
    Map<String, Object> properties = new HashMap<>(Map.of("bootstrap.servers", "server:9092"));
    properties.putAll(overrides);
    return VerdictProducer.openAsync(
        properties, new StringSerializer(), new StringSerializer(), loop);
  }

  public VerdictAdmin openAdmin() {
    return VerdictAdmin.open(
        Map.of("bootstrap.servers", "server:9092", "default.api.timeout.ms", 5_000), loop);
  }

  public <T> T awaitResult(CompletableFuture<T> future) {
    waitUntil(future::isDone);
    return future.join();
  }

  public void waitUntil(BooleanSupplier condition) {
    simulator.runUntil(condition, CALL_TIMEOUT);
  }

  public void runForMillis(long millis) {
    simulator.runFor(Duration.ofMillis(millis));
  }

  /** Begins a transaction with one record in partition 0. */
  public static Transaction beginWithValue(VerdictProducer<String, String> producer, String value) {
    Transaction transaction = producer.beginTransaction();
    producer.sendRecord(transaction, createRecord(0, value));
    return transaction;
  }

  public static List<ProducerRecord<String, String>> createRecords(String value) {
    return List.of(createRecord(0, value));
  }

  public static ProducerRecord<String, String> createRecord(int partition, String value) {
    return new ProducerRecord<>("orders", partition, null, value);
  }
}
