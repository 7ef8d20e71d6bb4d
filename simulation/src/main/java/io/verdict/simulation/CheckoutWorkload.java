package io.verdict.simulation;

import static java.util.Objects.requireNonNull;

import io.verdict.protocol.transaction.Handle;
import io.verdict.protocol.transaction.TransactionHandle;
import io.verdict.testkit.history.Event;
import io.verdict.testkit.history.Event.Api;
import io.verdict.testkit.history.Event.Result;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/**
 * Generates checkouts. Unlike a considerate application, it resolves handles and keys while their
 * commits are in flight, and submits one key on several producers at once.
 */
final class CheckoutWorkload {
  /** Later attempts could outlast the shortest key retention of a {@link ClusterPlan}. */
  private static final Duration RETRY_WINDOW = Duration.ofSeconds(8);

  private static final int MAX_ATTEMPT_COUNT = 5;

  final ProducerPool producers;
  final List<Resolver> resolvers;

  private final RunContext context;
  private final SimulatedCluster cluster;
  private final List<Checkout> checkouts = new ArrayList<>();
  private final double meanIntervalNanos;
  private final double interferenceProbability;
  private final double abandonProbability;
  private boolean isRunning;

  /**
   * Has an element for each attempt that waits for the loop of its producer, which may be paused.
   */
  private final List<SimulatedProducer> startingProducers = new ArrayList<>();

  CheckoutWorkload(RunContext context, SimulatedCluster cluster) {
    this.context = context;
    this.cluster = cluster;
    producers = new ProducerPool(context, cluster, context.random.nextInt(1, 6));
    resolvers =
        List.of(new Resolver(context, cluster, "admin0"), new Resolver(context, cluster, "admin1"));
    meanIntervalNanos = (double) context.drawDuration(30, 300).toNanos();
    interferenceProbability = context.drawElement(List.of(0.02, 0.1, 0.4));
    abandonProbability = context.drawElement(List.of(0.0, 0.005, 0.03));
  }

  List<Checkout> getCheckouts() {
    return checkouts;
  }

  long countCommittedCheckouts() {
    return checkouts.stream().filter(Checkout::isCommitted).count();
  }

  void startArrivals() {
    isRunning = true;
    generateArrivals();
  }

  void stopArrivals() {
    isRunning = false;
  }

  /** Returns whether every call has returned. */
  boolean isIdle() {
    return resolvers.stream().allMatch(Resolver::isIdle)
        && startingProducers.stream().noneMatch(producer -> producer.process.isAlive())
        && checkouts.stream()
            .flatMap(checkout -> checkout.attempts.stream())
            .noneMatch(CheckoutAttempt::isPending);
  }

  Checkout createCheckout(boolean isKeyed) {
    Checkout checkout =
        new Checkout(context, cluster.plan.components().coordinator(), checkouts.size(), isKeyed);
    checkouts.add(checkout);
    return checkout;
  }

  /** Returns one target for each partition of the permanent topics. */
  List<CheckoutAttempt.Target> listPermanentPartitions() {
    List<CheckoutAttempt.Target> targets = new ArrayList<>();
    for (String topic : Topics.PERMANENT) {
      for (int partition = 0; partition < cluster.plan.partitionCount(); partition++) {
        targets.add(new CheckoutAttempt.Target(topic, partition));
      }
    }
    return targets;
  }

  private void generateArrivals() {
    if (!isRunning) {
      return;
    }
    for (int count = context.drawEvent(0.02) ? 25 : 1; count > 0; count--) {
      Checkout checkout = createCheckout(context.drawEvent(0.65));
      submitAttempt(checkout);
      if (checkout.isKeyed && context.drawEvent(2 * interferenceProbability)) {
        scheduleAction(context.drawDuration(0.01, 6_000), () -> submitAttempt(checkout));
      }
    }
    double intervalNanos = context.drawExponential(meanIntervalNanos);
    context.simulator.schedule((long) intervalNanos, this::generateArrivals);
  }

  private void submitAttempt(Checkout checkout) {
    SimulatedProducer producer = producers.drawOpenProducer();
    if (producer != null) {
      startingProducers.add(producer);
      producer
          .getLoop()
          .execute(
              () -> {
                startingProducers.remove(producer);
                startAttempt(checkout, producer);
              });
    }
  }

  private void startAttempt(Checkout checkout, SimulatedProducer producer) {
    if (checkout.getAge().compareTo(RETRY_WINDOW) > 0
        || checkout.attempts.size() >= MAX_ATTEMPT_COUNT) {
      return;
    }
    CheckoutAttempt attempt =
        new CheckoutAttempt(context, checkout, producer, drawScript(checkout), this::handleEnd);
    attempt.startAttempt();
    if (context.drawEvent(interferenceProbability)) {
      scheduleAction(context.drawDuration(0.5, 40_000), () -> queryAttempt(attempt));
    }
  }

  private CheckoutAttempt.Script drawScript(Checkout checkout) {
    List<CheckoutAttempt.Target> targets = new ArrayList<>();
    for (int count = context.random.nextInt(1, 5); count > 0; count--) {
      targets.add(drawTarget(context.drawElement(Topics.PERMANENT)));
    }
    if (context.drawEvent(0.3)) {
      targets.add(drawTarget(Topics.TEMPORARY));
    }
    if (checkout.isKeyed && context.drawEvent(0.6)) {
      return new CheckoutAttempt.Script(
          Api.COMMIT_RECORDS, Event.Intent.COMMIT, targets, 0, Duration.ZERO);
    }
    Event.Intent intent = context.drawEvent(0.1) ? Event.Intent.ABORT : Event.Intent.COMMIT;
    return new CheckoutAttempt.Script(
        checkout.isKeyed ? Api.KEYED_TRANSACTION : Api.TRANSACTION,
        context.drawEvent(abandonProbability) ? Event.Intent.ABANDON : intent,
        targets,
        context.drawEvent(0.5) ? 0 : context.random.nextInt(1, 5),
        context.drawEvent(0.9) ? Duration.ZERO : context.drawDuration(1, 4_000));
  }

  private CheckoutAttempt.Target drawTarget(String topic) {
    return new CheckoutAttempt.Target(topic, context.random.nextInt(cluster.plan.partitionCount()));
  }

  private void handleEnd(CheckoutAttempt attempt) {
    Result result = requireNonNull(attempt.getProducerResult());
    Checkout checkout = attempt.checkout;
    boolean mayRetry =
        result == Result.ABORTED
            || result == Result.REFUSED
            || (result == Result.UNKNOWN && checkout.isKeyed);
    if (mayRetry && context.drawEvent(0.6)) {
      scheduleAction(context.drawDuration(10, 3_000), () -> submitAttempt(checkout));
    }
    if (result == Result.UNKNOWN) {
      scheduleAction(
          context.drawDuration(1, 10_000),
          () -> resolveAttempt(context.drawElement(resolvers), attempt));
    }
  }

  /** Asks for the final outcome, by the attempt's handle or else by its key. */
  static void resolveAttempt(Resolver resolver, CheckoutAttempt attempt) {
    Handle handle = attempt.getHandle();
    if (handle != null) {
      resolver.resolveHandle(attempt, handle);
    } else if (attempt.checkout.isKeyed) {
      resolver.resolveBareKey(attempt);
    }
  }

  private void queryAttempt(CheckoutAttempt attempt) {
    Resolver resolver = context.drawElement(resolvers);
    if (context.drawEvent(0.5)) {
      resolveAttempt(resolver, attempt);
    } else if (attempt.getHandle() instanceof TransactionHandle handle && context.drawEvent(0.7)) {
      resolver.readStatus(attempt, handle);
    } else if (attempt.checkout.isKeyed) {
      resolver.lookupKey(attempt);
    }
  }

  /** Drops {@code action} if arrivals stop first; the final audit resolves what is left. */
  private void scheduleAction(Duration delay, Runnable action) {
    context.simulator.schedule(
        delay,
        () -> {
          if (isRunning) {
            action.run();
          }
        });
  }
}
