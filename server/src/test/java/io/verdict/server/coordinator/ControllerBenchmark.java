package io.verdict.server.coordinator;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.collect.Lists;
import com.google.common.collect.Multiset;
import com.google.common.collect.TreeMultiset;
import io.verdict.protocol.ErrorCode;
import io.verdict.protocol.cluster.ClusterClient;
import io.verdict.protocol.message.CoordinatorMessage.OpenProducerResponse;
import io.verdict.protocol.metadata.ClusterDescription;
import io.verdict.protocol.net.Address;
import io.verdict.protocol.net.EventLoop;
import io.verdict.protocol.netty.NettyNetwork;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.HdrHistogram.Histogram;

/**
 * Loads running controllers with the votes of keyed checkouts from synthetic brokers, and checks
 * that each commits. scripts/measure-controllers runs it.
 */
public final class ControllerBenchmark {
  private static final int SHARD_COUNT = Integer.getInteger("shard.count", 5);
  private static final int PRODUCERS_PER_BROKER = 30;
  private static final int MIN_PRODUCER_COUNT = 600;

  private ControllerBenchmark() {}

  /** The arguments are PORT BROKER_COUNT RATE WARMUP_SECONDS SECONDS CONTROLLER_PID... */
  public static void main(String[] arguments) throws Exception {
    int port = Integer.parseInt(arguments[0]);
    int brokerCount = Integer.parseInt(arguments[1]);
    int rate = Integer.parseInt(arguments[2]);
    long warmupNanos = SECONDS.toNanos(Integer.parseInt(arguments[3]));
    int measuredSeconds = Integer.parseInt(arguments[4]);
    List<ProcessHandle> controllers =
        Arrays.stream(arguments, 5, arguments.length)
            .map(pid -> ProcessHandle.of(Long.parseLong(pid)).orElseThrow())
            .toList();

    EventLoop loop = new NettyNetwork("client", 1, SyntheticBroker::haltProcess).getLoops().get(0);
    List<Address> addresses = List.of(new Address("127.0.0.1", port));
    CoordinatorClient client =
        CompletableFuture.supplyAsync(
                () ->
                    new CoordinatorClient(loop, addresses, SHARD_COUNT, ClusterClient.Role.CLIENT),
                loop)
            .join();
    List<OpenProducerResponse> producers =
        openProducers(client, Math.max(MIN_PRODUCER_COUNT, PRODUCERS_PER_BROKER * brokerCount));
    ClusterDescription description =
        CompletableFuture.supplyAsync(() -> client.getCluster().getDescription(), loop).join();
    List<SyntheticBroker> brokers = new ArrayList<>();
    for (int index = 0; index < brokerCount; index++) {
      brokers.add(new SyntheticBroker(description, index, port + controllers.size() + index));
    }
    int[] groupIds = SyntheticBroker.createPartitions(brokers);

    long startNanos = System.nanoTime();
    var schedule =
        new CheckoutSchedule(
            producers,
            groupIds,
            SHARD_COUNT,
            rate,
            startNanos,
            warmupNanos,
            SECONDS.toNanos(measuredSeconds));
    brokers.forEach(broker -> broker.startLoad(schedule));
    NANOSECONDS.sleep(startNanos + warmupNanos - System.nanoTime());
    long[] startCpuNanos = measureCpuNanos(controllers);
    SECONDS.sleep(measuredSeconds);
    long[] cpuNanos = measureCpuNanos(controllers);
    Arrays.setAll(cpuNanos, index -> cpuNanos[index] - startCpuNanos[index]);

    long expectedCount = schedule.countCheckouts(Long.MAX_VALUE);
    Supplier<Long> countAnswers =
        () -> brokers.stream().mapToLong(SyntheticBroker::getCommitCount).sum();
    for (int second = 0; second < 10 && countAnswers.get() < expectedCount; second++) {
      SECONDS.sleep(1);
    }
    Histogram latencies = new Histogram(2);
    brokers.forEach(broker -> latencies.add(broker.getLatencyMicros()));
    Multiset<String> events = TreeMultiset.create();
    brokers.forEach(broker -> events.addAll(broker.getEvents()));
    System.out.printf(
        "%d of %d committed, %d pushes; p50 %.1f ms, p99 %.1f ms; busiest controller %.2f cores; %.2f us each; %s%n",
        countAnswers.get(),
        expectedCount,
        brokers.stream().mapToLong(SyntheticBroker::getPushCount).sum(),
        latencies.getValueAtPercentile(50) / 1e3,
        latencies.getValueAtPercentile(99) / 1e3,
        Arrays.stream(cpuNanos).max().orElseThrow() / 1e9 / measuredSeconds,
        Arrays.stream(cpuNanos).sum() / 1e3 / measuredSeconds / rate,
        events);
    System.exit(countAnswers.get() == expectedCount ? 0 : 1);
  }

  private static List<OpenProducerResponse> openProducers(CoordinatorClient client, int count) {
    List<OpenProducerResponse> producers = new ArrayList<>();
    for (List<Integer> numbers : Lists.partition(IntStream.range(0, count).boxed().toList(), 500)) {
      List<CompletableFuture<OpenProducerResponse>> responses =
          CompletableFuture.supplyAsync(
                  () ->
                      numbers.stream()
                          .map(number -> client.openProducer("checkout-" + number))
                          .toList(),
                  client.getLoop())
              .join();
      responses.forEach(response -> producers.add(response.join()));
    }
    if (producers.stream().anyMatch(producer -> producer.error() != ErrorCode.NONE)) {
      throw new IllegalStateException("The controllers refuse " + count + " producers");
    }
    return producers;
  }

  private static long[] measureCpuNanos(List<ProcessHandle> processes) {
    return processes.stream()
        .mapToLong(process -> process.info().totalCpuDuration().orElseThrow().toNanos())
        .toArray();
  }
}
