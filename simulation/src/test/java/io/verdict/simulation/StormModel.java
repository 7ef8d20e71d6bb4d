package io.verdict.simulation;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;

import io.verdict.bench.workload.WeightedSampler;
import io.verdict.protocol.ErrorCode;
import io.verdict.server.node.ComponentConfigs;
import io.verdict.simulation.CheckoutAttempt.Script;
import io.verdict.simulation.CheckoutAttempt.Target;
import io.verdict.testkit.history.Event.Api;
import io.verdict.testkit.history.Event.Intent;
import io.verdict.testkit.history.Event.Result;
import io.verdict.testkit.simulator.SimulatedNetwork;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * The checkout of {@code workloads/storm}, scaled down, with Kafka's own consumers. Computation is
 * free, so its latencies consist of the injected delays and the protocol's waits.
 */
final class StormModel {
  static final int SHARD_COUNT = 5;

  private static final Duration MAX_DELAY = ofMillis(50);
  private static final Duration STALL_DURATION = ofMillis(300);
  private static final Duration MEAN_STALL_INTERVAL = ofSeconds(5);
  private static final List<String> TOPICS = List.of("orders", "stock", "audit");

  /**
   * A script flushes one record at a time, so three aborts of one record stand for one of three.
   */
  private static final double ABORT_PROBABILITY = 0.03;

  private static final WeightedSampler PRODUCTS =
      WeightedSampler.createZipf(IntStream.range(0, 1_000_000), 1);

  /**
   * The size of a model. The benchmark has 60 writes per second and partition, and 67 checkouts per
   * second and producer.
   *
   * @param partitionCount the number of partitions of each of the three topics
   */
  record Size(
      int brokerCount, int partitionCount, int producerCount, int consumerCount, int checkoutRate) {
    static final Size SMALL = new Size(6, 6, 6, 2, 360);
    static final Size MEDIUM = new Size(15, 30, 28, 4, 1_800);

    /** Also has the benchmark's 667 checkouts per second and broker, which fill its windows. */
    static final Size DENSE = new Size(6, 66, 60, 2, 4_000);

    static final Size LARGE = new Size(60, 100, 90, 8, 6_000);
  }

  /** One checkout, in the simulator's true time. An end time is 0 until it has happened. */
  static final class Sample {
    final long arrivalNanos;
    final List<Target> targets;
    final boolean aborts;
    long answerNanos;
    long deliveryNanos;
    @Nullable Result result;
    private int deliveredCount;

    Sample(long arrivalNanos, List<Target> targets, boolean aborts) {
      this.arrivalNanos = arrivalNanos;
      this.targets = targets;
      this.aborts = aborts;
    }

    boolean isComplete() {
      return result != null && (deliveryNanos != 0 || !result.isCheckoutCommitted());
    }
  }

  /** Latencies in ascending order. */
  record Latencies(long[] millis) {
    static Latencies sortLatencies(LongStream millis) {
      return new Latencies(millis.sorted().toArray());
    }

    long getPercentileMillis(double percentile) {
      return millis[(int) ((millis.length - 1) * percentile / 100)];
    }

    long getMaxMillis() {
      return getPercentileMillis(100);
    }

    @Override
    public String toString() {
      return "p50=%d p99=%d p99.9=%d max=%d"
          .formatted(
              getPercentileMillis(50),
              getPercentileMillis(99),
              getPercentileMillis(99.9),
              getMaxMillis());
    }
  }

  final RunContext context;
  final SimulatedCluster cluster;
  final SimulatedNetwork network;

  private final Size size;
  private final List<SimulatedProducer> producers = new ArrayList<>();

  /** By checkout id. */
  private final List<Sample> samples = new ArrayList<>();

  private boolean hasArrivals = true;

  /** Starts a cluster and its load, without any delay or stall. */
  StormModel(long seed, Size size) {
    this.size = size;
    context = new RunContext(seed, null);
    context.rackCount = 3;
    network = context.simulator.getNetwork();
    cluster =
        new SimulatedCluster(
            context,
            new ClusterPlan(
                5,
                size.brokerCount(),
                0,
                SHARD_COUNT,
                size.partitionCount(),
                ComponentConfigs.DEFAULT));
    cluster.nodes.forEach(node -> node.setLoopCount(node.isController() ? 2 : 1));
    cluster.startNodes();
    waitUntil(() -> cluster.getMetadata().getBrokers().size() == size.brokerCount());
    Resolver admin = new Resolver(context, cluster, "admin");
    for (String topic : TOPICS) {
      admin.performOperation(
          Topics.createOperation(topic, size.partitionCount()), ErrorCode.TOPIC_EXISTS);
    }
    waitUntil(() -> admin.isIdle() && cluster.isFullyReplicated());
    for (int index = 0; index < size.producerCount(); index++) {
      // A producer with an odd number has the default settings.
      producers.add(
          new SimulatedProducer(
              context,
              cluster.createClientConfig(),
              2 * index + 1,
              index,
              Scenario.TRANSACTION_TIMEOUT_MILLIS));
    }
    waitUntil(() -> producers.stream().allMatch(SimulatedProducer::isOpen));
    startConsumers();
    context.simulator.runFor(ofSeconds(1));
    scheduleArrival();
  }

  /** Starts the delays and the fsync stalls, and lets the measured round trips adapt to them. */
  StormModel startStorm() {
    cluster.nodes.forEach(this::scheduleStall);
    return startJitter();
  }

  /** Starts only the delays of the storm. */
  StormModel startJitter() {
    network.setDelay(Duration.ZERO, MAX_DELAY);
    context.simulator.runFor(ofSeconds(5));
    return this;
  }

  /** Kills {@code node}, and starts it again after {@code duration}. */
  void killNode(SimulatedNode node, Duration duration) {
    node.killProcess();
    context.simulator.schedule(duration, node::startProcess);
  }

  /** Runs for {@code duration}, and returns the checkouts that arrived meanwhile. */
  List<Sample> runFor(Duration duration) {
    int firstIndex = samples.size();
    context.simulator.runFor(duration);
    return List.copyOf(samples.subList(firstIndex, samples.size()));
  }

  /** Ends the arrivals, and waits until every checkout has its answer and its deliveries. */
  void completeCheckouts() {
    hasArrivals = false;
    waitUntil(() -> samples.stream().allMatch(Sample::isComplete));
  }

  /** Returns the times from the arrival to both the answer and the last delivery. */
  static Latencies measureCheckouts(List<Sample> samples) {
    return measureLatencies(samples, sample -> Math.max(sample.answerNanos, sample.deliveryNanos));
  }

  static Latencies measureCommits(List<Sample> samples) {
    return measureLatencies(samples, sample -> sample.answerNanos);
  }

  /** Returns how many checkouts were refused, aborted against their intent, or are unknown. */
  static long countFailures(List<Sample> samples) {
    return samples.stream()
        .filter(sample -> !sample.aborts && sample.result != Result.COMMITTED)
        .count();
  }

  private static Latencies measureLatencies(
      List<Sample> samples, ToLongFunction<Sample> getEndNanos) {
    return Latencies.sortLatencies(
        samples.stream()
            .filter(sample -> sample.result == Result.COMMITTED)
            .mapToLong(
                sample -> (getEndNanos.applyAsLong(sample) - sample.arrivalNanos) / 1_000_000));
  }

  private void waitUntil(BooleanSupplier condition) {
    context.waitUntil("the model's condition holds", ofSeconds(40), condition);
  }

  private void startConsumers() {
    List<TopicPartition> partitions = new ArrayList<>();
    for (int index = 0; index < size.partitionCount(); index++) {
      for (String topic : TOPICS) {
        partitions.add(new TopicPartition(topic, index));
      }
    }
    for (int index = 0; index < size.consumerCount(); index++) {
      int consumerIndex = index;
      new StockConsumer(
          context,
          cluster,
          "consumer" + index,
          partitions.stream()
              .filter(partition -> partition.partition() % size.consumerCount() == consumerIndex)
              .toList(),
          record -> recordDelivery(samples.get((int) ByteBuffer.wrap(record.value()).getLong())));
    }
  }

  private void recordDelivery(Sample sample) {
    if (++sample.deliveredCount == TOPICS.size()) {
      sample.deliveryNanos = context.getNowNanos();
    }
  }

  private void scheduleStall(SimulatedNode node) {
    long meanGapNanos = MEAN_STALL_INTERVAL.minus(STALL_DURATION).toNanos();
    context.simulator.schedule(
        STALL_DURATION.plusNanos((long) context.drawExponential((double) meanGapNanos)),
        () -> {
          node.getProcess().stallWorkers("wal-writer", STALL_DURATION);
          scheduleStall(node);
        });
  }

  private void scheduleArrival() {
    context.simulator.schedule(
        (long) context.drawExponential(1e9 / size.checkoutRate()),
        () -> {
          if (hasArrivals) {
            startCheckout();
            scheduleArrival();
          }
        });
  }

  private void startCheckout() {
    int partitionCount = size.partitionCount();
    List<Target> targets =
        List.of(
            new Target("orders", context.random.nextInt(partitionCount)),
            new Target("stock", PRODUCTS.drawIndex(context.random) % partitionCount),
            new Target("audit", context.random.nextInt(partitionCount)));
    boolean aborts = context.drawEvent(ABORT_PROBABILITY);
    Sample sample =
        new Sample(
            context.getNowNanos(),
            aborts ? List.of(context.drawElement(targets)) : targets,
            aborts);
    Checkout checkout =
        new Checkout(context, cluster.plan.components().coordinator(), samples.size(), true);
    samples.add(sample);
    SimulatedProducer producer = context.drawElement(producers);
    CheckoutAttempt attempt =
        new CheckoutAttempt(
            context,
            checkout,
            producer,
            sample.aborts
                ? new Script(Api.KEYED_TRANSACTION, Intent.ABORT, sample.targets, 1, Duration.ZERO)
                : new Script(Api.COMMIT_RECORDS, Intent.COMMIT, targets, 0, Duration.ZERO),
            ended -> {
              sample.result = ended.getProducerResult();
              sample.answerNanos = context.getNowNanos();
            });
    producer.getLoop().execute(attempt::startAttempt);
  }
}
