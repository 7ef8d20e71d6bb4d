package com.example;

import io.micrometer.core.instrument.MeterRegistry;
import io.verdict.client.OutcomeProducer;
import io.verdict.client.OutcomeResolver;
import io.verdict.spring.TransactionInDoubtException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.kafka.clients.consumer.ConsumerGroupMetadata;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.errors.TransactionAbortableException;
import org.springframework.beans.BeansException;
import org.springframework.beans.factory.annotation.Autowired;
import org.springframework.beans.factory.annotation.Value;
import org.springframework.boot.SpringApplication;
import org.springframework.boot.autoconfigure.SpringBootApplication;
import org.springframework.context.ApplicationContext;
import org.springframework.kafka.annotation.KafkaListener;
import org.springframework.kafka.config.KafkaListenerEndpointRegistry;
import org.springframework.kafka.core.KafkaTemplate;
import org.springframework.kafka.core.ProducerFactory;
import org.springframework.kafka.transaction.KafkaTransactionManager;
import org.springframework.transaction.support.TransactionSynchronization;
import org.springframework.transaction.support.TransactionSynchronizationManager;
import org.springframework.transaction.support.TransactionTemplate;

/**
 * Checks Spring's transactions against one node, whose process id is the property {@code node.pid}.
 */
@SpringBootApplication
public class Application {
  private final BlockingQueue<String> auditValues = new LinkedBlockingQueue<>();

  @Autowired KafkaTemplate<String, String> template;
  @Autowired KafkaTransactionManager<String, String> transactionManager;
  @Autowired OutcomeProducer<String, String> producer;
  @Autowired OutcomeResolver resolver;
  @Autowired MeterRegistry registry;
  @Autowired KafkaListenerEndpointRegistry listeners;

  @Value("${node.pid}")
  String nodePid;

  public static void main(String[] arguments) throws Exception {
    try (var context = SpringApplication.run(Application.class, arguments)) {
      Application application = context.getBean(Application.class);
      application.checkDelivery();
      application.checkMissingTopic();
      checkRefusal(context);
      application.checkCommitInDoubt();
    }
  }

  @KafkaListener(id = "copy", topics = "orders")
  void copyOrder(String value) {
    template.send("audit", "key", value);
  }

  @KafkaListener(id = "audit", topics = "audit")
  void receiveAuditValue(String value) {
    auditValues.add(value);
  }

  @KafkaListener(id = "misconfigured", topics = "orders")
  void copyToMissingTopic(String value) {
    template.send("absent", "key", value);
  }

  static class FutureListener {
    @KafkaListener(id = "future", topics = "orders")
    CompletionStage<Void> copyOrder(String value) {
      return CompletableFuture.completedFuture(null);
    }
  }

  static void checkRefusal(ApplicationContext context) {
    try {
      context.getAutowireCapableBeanFactory().createBean(FutureListener.class);
      throw new AssertionError("A listener that returns a future was accepted");
    } catch (BeansException refusal) {
      String message = refusal.getMostSpecificCause().getMessage();
      checkEqual("The start of: " + message, true, message.startsWith("Listener 'future'"));
    }
  }

  void checkMissingTopic() throws InterruptedException {
    var container = listeners.getListenerContainer("misconfigured");
    for (int count = 0; count < 1_200 && container.isRunning(); count++) {
      Thread.sleep(100);
    }
    checkEqual("Whether the container of a missing topic runs", false, container.isRunning());
  }

  void checkDelivery() throws InterruptedException {
    TransactionTemplate transactions = new TransactionTemplate(transactionManager);
    template.executeInTransaction(operations -> operations.send("orders", "key", "local"));
    transactions.executeWithoutResult(
        status -> {
          template.send("orders", "key", "rolled back").join();
          status.setRollbackOnly();
        });
    transactions.executeWithoutResult(status -> template.send("orders", "key", "managed").join());
    producer.commitRecords("order-1", List.of(new ProducerRecord<>("orders", "key", "native")));

    for (String expected : List.of("local", "managed", "native")) {
      checkEqual("The next audit value", expected, auditValues.poll(2, TimeUnit.MINUTES));
    }
    checkEqual(
        "The native commit count",
        1L,
        registry.get("verdict.producer.commits").tag("outcome", "committed").timer().count());
    checkEqual(
        "Whether the template's commits are counted",
        true,
        registry
                .get("kafka.producer.commit.total")
                .tag("outcome", "committed")
                .functionCounters()
                .stream()
                .mapToDouble(counter -> counter.count())
                .sum()
            >= 2);
  }

  void checkCommitInDoubt() {
    ProducerFactory<String, String> factory =
        template
            .getProducerFactory()
            .copyWithConfigurationOverride(
                Map.of("max.block.ms", 4_000, "transactional.id", "in-doubt-"));
    KafkaTemplate<String, String> copy = new KafkaTemplate<>(factory);
    var manager = new KafkaTransactionManager<>(factory);
    manager.setTransactionSynchronization(KafkaTransactionManager.SYNCHRONIZATION_ALWAYS);
    TransactionTemplate transactions = new TransactionTemplate(manager);

    // A listener's transaction outlasts max.block.ms, and ends with an outcome.
    try {
      transactions.executeWithoutResult(
          status -> {
            copy.sendOffsetsToTransaction(Map.of(), new ConsumerGroupMetadata("in-doubt"));
            signalNode("STOP");
            CompletableFuture.delayedExecutor(5, TimeUnit.SECONDS)
                .execute(() -> signalNode("CONT"));
          });
    } catch (TransactionAbortableException aborted) {
      System.out.println(aborted.getMessage());
    }
    // A new producer has evidence of the quorum.
    factory.reset();

    AtomicInteger completionStatus = new AtomicInteger(-1);
    try {
      transactions.executeWithoutResult(
          status -> {
            TransactionSynchronizationManager.registerSynchronization(
                new TransactionSynchronization() {
                  @Override
                  public void afterCompletion(int status) {
                    completionStatus.set(status);
                  }
                });
            copy.send("stock", "in doubt").join();
            signalNode("STOP");
          });
      throw new AssertionError("A commit succeeded while the node was paused");
    } catch (TransactionInDoubtException inDoubt) {
      signalNode("CONT");
      checkEqual(
          "The resolved handle",
          inDoubt.getHandle(),
          resolver.resolveOutcome(inDoubt.getHandle()).handle());
    }
    checkEqual(
        "The completion status", TransactionSynchronization.STATUS_UNKNOWN, completionStatus.get());
  }

  private void signalNode(String signal) {
    try {
      new ProcessBuilder("sh", "-c", "kill -s " + signal + " " + nodePid).start().onExit().join();
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  private static void checkEqual(String description, Object expected, Object actual) {
    if (!expected.equals(actual)) {
      throw new AssertionError(
          "%s: expected '%s', but was '%s'".formatted(description, expected, actual));
    }
  }
}
