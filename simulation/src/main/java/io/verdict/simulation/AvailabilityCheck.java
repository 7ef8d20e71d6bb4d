package io.verdict.simulation;

import io.verdict.testkit.history.Event;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.BooleanSupplier;

/** Checks that every kind of operation succeeds within its time limit during a partial failure. */
final class AvailabilityCheck {
  /** The limit of promises 1 and 2, which opens and deliveries must meet too. */
  private static final Duration TIME_LIMIT = Duration.ofSeconds(10);

  /** For an open and a commit together. */
  private static final Duration KAFKA_TIME_LIMIT = TIME_LIMIT.multipliedBy(2);

  private static final int ROUND_COUNT = 5;
  private static final Duration ROUND_INTERVAL = Duration.ofSeconds(3);
  private static final int TRANSACTION_TIMEOUT_MILLIS = 10_000;

  /** Above the numbers of the pool's producers. */
  private static final int FIRST_PRODUCER_NUMBER = 50_000;

  private final ClusterSimulation simulation;
  private final RunContext context;
  private final SimulatedCluster cluster;
  private final Resolver resolver;
  private final SimulatedProducer runningProducer;
  private final KafkaReader runningReader;
  private final PartialFailure failure;
  private int nextProducerNumber = FIRST_PRODUCER_NUMBER;

  private AvailabilityCheck(ClusterSimulation simulation) {
    this.simulation = simulation;
    context = simulation.context;
    cluster = simulation.cluster;
    resolver = new Resolver(context, cluster, "probe");
    runningProducer = createProducer(-1);
    runningReader = simulation.kafka.startReader();
    context.waitUntil(
        "the probes are ready",
        TIME_LIMIT,
        () -> runningProducer.isOpen() && runningReader.hasReachedEnd(cluster));
    failure = new PartialFailure(context, cluster);
    failure.addClient(resolver.process);
    failure.addClient(runningProducer.process);
  }

  /** Injects one partial failure into a cluster that has recovered, and ends it afterwards. */
  static void checkAvailability(ClusterSimulation simulation) {
    AvailabilityCheck check = new AvailabilityCheck(simulation);
    for (int round = 0; round < ROUND_COUNT; round++) {
      check.runRound();
      check.context.simulator.runFor(ROUND_INTERVAL);
    }
    check.checkNewReader();
    check.failure.endFault();
  }

  /** The first operation meets the fault before it is detected, so the order varies. */
  private void runRound() {
    List<Runnable> probes =
        new ArrayList<>(
            List.of(
                () -> checkDelivery(commitCheckout(runningProducer)),
                this::checkNewProducer,
                this::checkKafkaProducer,
                this::checkResolution));
    Collections.rotate(probes, context.random.nextInt(probes.size()));
    probes.forEach(Runnable::run);
  }

  private void checkNewProducer() {
    SimulatedProducer producer = createProducer(FIRST_PRODUCER_NUMBER + context.random.nextInt(3));
    failure.addClient(producer.process);
    waitUntil(producer + " opens", producer::isOpen);
    checkDelivery(commitCheckout(producer));
    producer.killProcess();
  }

  private void checkKafkaProducer() {
    KafkaWorkload kafka = simulation.kafka;
    TransactionalKafkaProducer producer =
        new TransactionalKafkaProducer(context, kafka, kafka.allocateNumber(), 0);
    runUntilCommitted(producer);
    context.waitUntil(
        "a new Kafka producer commits during " + failure, KAFKA_TIME_LIMIT, producer::hasCommitted);
  }

  private static void runUntilCommitted(TransactionalKafkaProducer producer) {
    if (!producer.hasCommitted()) {
      producer.runStep(() -> runUntilCommitted(producer));
    }
  }

  /** Resolves an abandoned transaction, which the next delivery must then pass, and its key. */
  private void checkResolution() {
    CheckoutAttempt attempt =
        startAttempt(runningProducer, Event.Api.KEYED_TRANSACTION, Event.Intent.ABANDON);
    context.simulator.runFor(context.drawDuration(1, 500));
    CheckoutWorkload.resolveAttempt(resolver, attempt);
    resolver.resolveBareKey(attempt);
    waitUntil("checkout " + attempt.checkout.id + " is resolved", resolver::isIdle);
  }

  private Checkout commitCheckout(SimulatedProducer producer) {
    CheckoutAttempt attempt = startAttempt(producer, Event.Api.COMMIT_RECORDS, Event.Intent.COMMIT);
    waitUntil(producer + " commits checkout " + attempt.checkout.id, attempt.checkout::isCommitted);
    return attempt.checkout;
  }

  /** A slow node delays each fetch of a backlog, so the limit then applies to each advance. */
  private void checkNewReader() {
    KafkaReader reader = simulation.kafka.startReader();
    if (!failure.isSlowNode()) {
      waitUntil("a new Kafka consumer reaches the end", () -> reader.hasReachedEnd(cluster));
    }
    while (!reader.hasReachedEnd(cluster)) {
      var positions = reader.getLaggingPositions(cluster).entrySet();
      waitUntil(
          "a new Kafka consumer advances in every partition",
          () -> Collections.disjoint(positions, reader.getLaggingPositions(cluster).entrySet()));
    }
  }

  private void checkDelivery(Checkout checkout) {
    int recordCount = simulation.workload.listPermanentPartitions().size();
    waitUntil(
        "a Kafka consumer receives checkout " + checkout.id,
        () -> runningReader.countRecords(checkout.id) == recordCount);
  }

  private CheckoutAttempt startAttempt(
      SimulatedProducer producer, Event.Api api, Event.Intent intent) {
    List<CheckoutAttempt.Target> targets = simulation.workload.listPermanentPartitions();
    CheckoutAttempt attempt =
        new CheckoutAttempt(
            context,
            simulation.workload.createCheckout(/* isKeyed= */ true),
            producer,
            new CheckoutAttempt.Script(api, intent, targets, targets.size(), Duration.ZERO),
            ended -> {});
    producer.getLoop().execute(attempt::startAttempt);
    return attempt;
  }

  private SimulatedProducer createProducer(int transactionalId) {
    return new SimulatedProducer(
        context,
        cluster.createClientConfig(),
        nextProducerNumber++,
        transactionalId,
        TRANSACTION_TIMEOUT_MILLIS);
  }

  private void waitUntil(String description, BooleanSupplier condition) {
    context.waitUntil(description + " during " + failure, TIME_LIMIT, condition);
  }
}
