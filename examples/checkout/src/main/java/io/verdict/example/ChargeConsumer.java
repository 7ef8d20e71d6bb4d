package io.verdict.example;

import io.verdict.client.Aborted;
import io.verdict.client.Committed;
import io.verdict.client.Outcome;
import io.verdict.client.RefusedException;
import io.verdict.client.Transaction;
import io.verdict.client.Unknown;
import io.verdict.client.VerdictAdmin;
import io.verdict.client.VerdictProducer;
import io.verdict.protocol.transaction.AbortReason;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.locks.LockSupport;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;

/**
 * Charges each order at most once. It commits a key for the order before the charge, so a
 * redelivered order finds the key taken and goes to reconciliation. Any failure ends the process;
 * its successor continues from the committed offsets.
 */
public final class ChargeConsumer {
  private static final int THREAD_COUNT = 100;
  private static final Duration RETRY_DELAY = Duration.ofMillis(50);

  private final VerdictProducer<String, String> producer;
  private final VerdictAdmin admin;
  private final int paymentPort;

  private ChargeConsumer(String bootstrapServers, int paymentPort) {
    Map<String, String> properties = Map.of("bootstrap.servers", bootstrapServers);
    producer = VerdictProducer.open(properties, new StringSerializer(), new StringSerializer());
    admin = VerdictAdmin.open(properties);
    this.paymentPort = paymentPort;
  }

  /** Arguments: bootstrap servers, the payment service's port, a name for this instance. */
  public static void main(String[] arguments) throws InterruptedException, ExecutionException {
    ChargeConsumer charger = new ChargeConsumer(arguments[0], Integer.parseInt(arguments[1]));
    Map<String, Object> properties =
        Map.of(
            "bootstrap.servers",
            arguments[0],
            "group.id",
            "charges",
            "group.instance.id",
            arguments[2],
            "auto.offset.reset",
            "earliest",
            "enable.auto.commit",
            false,
            "max.poll.records",
            THREAD_COUNT);
    ExecutorService threads = Executors.newFixedThreadPool(THREAD_COUNT);
    try (KafkaConsumer<String, String> consumer =
        new KafkaConsumer<>(properties, new StringDeserializer(), new StringDeserializer())) {
      consumer.subscribe(List.of("orders"));
      while (true) {
        List<Future<?>> tasks = new ArrayList<>();
        for (ConsumerRecord<String, String> order : consumer.poll(Duration.ofSeconds(1))) {
          tasks.add(threads.submit(() -> charger.processOrder(order.key())));
        }
        for (Future<?> task : tasks) {
          task.get();
        }
        consumer.commitSync();
      }
    } finally {
      threads.shutdown();
    }
  }

  private void processOrder(String orderId) {
    if (!claimCharge(orderId)) {
      requestReconciliation(orderId, "redelivered");
      return;
    }
    try {
      int status = Http.postOrder(paymentPort, orderId);
      if (status != Http.OK) {
        requestReconciliation(orderId, "payment status " + status);
      }
    } catch (IOException failure) {
      requestReconciliation(orderId, "payment call failed: " + failure);
    }
  }

  /**
   * Returns whether this call committed the order's charge key. It resolves each attempt before it
   * makes the next, so a duplicate key always belongs to another delivery of the order.
   */
  private boolean claimCharge(String orderId) {
    while (true) {
      try {
        Transaction transaction = producer.beginTransaction("charge:" + orderId);
        producer.sendRecord(transaction, new ProducerRecord<>("audit", orderId, "charging"));
        Outcome outcome = producer.commitTransaction(transaction);
        if (outcome instanceof Unknown) {
          outcome = admin.resolveOutcome(transaction.getHandle());
        }
        if (outcome instanceof Committed) {
          return true;
        }
        AbortReason reason = ((Aborted) outcome).reason();
        if (reason == AbortReason.DUPLICATE_KEY || reason == AbortReason.KEY_CLOSED) {
          return false;
        }
      } catch (RefusedException refusal) {
        if (!refusal.isRetriable()) {
          throw refusal;
        }
      }
      LockSupport.parkNanos(RETRY_DELAY.toNanos());
    }
  }

  private void requestReconciliation(String orderId, String reason) {
    List<ProducerRecord<String, String>> records =
        List.of(new ProducerRecord<>("reconciliation", orderId, reason));
    while (producer.commitRecords("reconcile:" + orderId, records) instanceof Unknown) {
      LockSupport.parkNanos(RETRY_DELAY.toNanos());
    }
  }
}
