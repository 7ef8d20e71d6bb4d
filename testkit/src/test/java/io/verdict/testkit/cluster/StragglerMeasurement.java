package io.verdict.testkit.cluster;

import java.util.ArrayList;
import io.verdict.protocol.metadata.ClusterMetadata;
import java.util.Collections;
import io.verdict.client.Committed;
import java.util.concurrent.CompletableFuture;
import io.verdict.server.node.ComponentConfigs;
import org.junit.jupiter.params.provider.CsvSource;
import io.verdict.protocol.log.GroupIds;
import java.util.stream.IntStream;
import java.util.List;
import io.verdict.protocol.message.ControllerMessage.OrderedAdminRequest;
import io.verdict.client.Outcome;
import org.junit.jupiter.params.ParameterizedTest;
import io.verdict.protocol.metadata.PartitionMetadata;
import org.apache.kafka.clients.producer.ProducerRecord;
import java.util.Random;
import io.verdict.client.RecordPosition;
import io.verdict.protocol.transaction.Shards;
import io.verdict.testkit.simulator.SimulatedNetwork;
import java.util.stream.Stream;
import static java.time.Duration.ofSeconds;
import static java.time.Duration.ofMillis;
/** Prints the checkout latencies of the 2 s after a fault's onset, in simulated time. */
class StragglerMeasurement {
  private static final int PARTITION_COUNT = 60;

  private record PendingCheckout(long startNanos, boolean isBystander, CompletableFuture<Outcome> outcome) {}

  private final List<PendingCheckout> pending = new ArrayList<>();
  private final List<Long> allMillis = new ArrayList<>();
  private final List<Long> bystanderMillis = new ArrayList<>();
  private final Random random = new Random(7);
  private Scenario scenario;
  private int retryCount;

  @ParameterizedTest
  @CsvSource({"slow-broker,-1", "slow-broker,100", "paused-broker,-1", "paused-broker,100", "slow-controller,-1", "slow-controller,100", "jitter,-1", "jitter,100"})
  void measureFault(String fault, int deferralPercent) {
    ComponentConfigs defaults = ClusterPlan.createDefault(5, 15, PARTITION_COUNT).components();
    scenario = new Scenario(new ClusterPlan(5, 15, 0, 5, PARTITION_COUNT,
        new ComponentConfigs(defaults.storage(), defaults.raft(), defaults.controller(), defaults.coordinator(), defaults.broker().withDeferralDelayPercent(deferralPercent))));
    scenario.simulation.setInterceptor((source, target, message) -> message instanceof OrderedAdminRequest ? SimulatedNetwork.Interceptor.DROP : 0);
    scenario.waitUntil(ofSeconds(20), () -> scenario.cluster.getMetadata().getBrokers().size() == 15);
    scenario.simulation.setInterceptor((source, target, message) -> 0);
    scenario.waitUntilReplicated();
    scenario.network.setDelay(ofMillis(1), ofMillis(fault.equals("jitter") ? 50 : 2));
    List<SimulatedProducer> producers = Stream.generate(scenario::openProducer).limit(30).toList();
    SimulatedNode target = fault.equals("slow-controller") ? scenario.cluster.findLeader(1) : scenario.cluster.brokers.get(0);
    for (int millis = 0; millis < 7_000 || !pending.isEmpty(); millis++) {
      if (millis == 5_000) {
        pending.clear();
        allMillis.clear();
        bystanderMillis.clear();
        retryCount = 0;
        if (fault.startsWith("slow")) {
          scenario.network.setSendDelay(target.getHost(), ofMillis(200));
        } else if (fault.startsWith("paused")) {
          target.getProcess().pauseFor(ofSeconds(20));
        }
      }
      for (int count = 0; count < 2 && millis < 7_000; count++) {
        startCheckout(producers.get(random.nextInt(producers.size())), target);
      }
      scenario.runFor(ofMillis(1));
      pending.removeIf(this::recordIfReadable);
    }
    System.out.printf("RESULT %s deferral=%d all=%s bystanders=%s retries=%d%n", fault, deferralPercent, formatPercentiles(allMillis), formatPercentiles(bystanderMillis), retryCount);
  }

  private void startCheckout(SimulatedProducer producer, SimulatedNode target) {
    String key = "order-" + random.nextLong();
    boolean isBystander = scenario.cluster.findLeader(GroupIds.getShardGroupId(Shards.getKeyShard(key, 5))) != target;
    List<ProducerRecord<byte[], byte[]>> records = new ArrayList<>();
    for (int index = 0; index < 3; index++) {
      String topic = Topics.PERMANENT.get(random.nextInt(2));
      int partition = random.nextInt(PARTITION_COUNT);
      isBystander &= getPartition(topic, partition).leaderId() != target.getNodeId();
      records.add(new ProducerRecord<>(topic, partition, null, Topics.createValue(0, 0, index)));
    }
    pending.add(new PendingCheckout(scenario.context.getNowNanos(), isBystander, producer.getClient().commitRecordsAsync(key, records)));
  }

  private PartitionMetadata getPartition(String topic, int index) {
    ClusterMetadata metadata = scenario.cluster.getMetadata();
    return metadata.getPartition(metadata.getTopic(topic).groupIds()[index]);
  }

  private boolean recordIfReadable(PendingCheckout checkout) {
    Committed committed = (Committed) checkout.outcome().getNow(null);
    if (committed == null) { return false; }
    for (RecordPosition position : committed.positions()) {
      PartitionMetadata partition = getPartition(position.topic(), position.partition());
      if (scenario.cluster.nodes.get(partition.leaderId()).findPartition(partition.groupId()).getLastStableOffset() <= position.offset()) { return false; }
    }
    long millis = (scenario.context.getNowNanos() - checkout.startNanos()) / 1_000_000;
    allMillis.add(millis);
    if (checkout.isBystander()) { bystanderMillis.add(millis); }
    retryCount += committed.attemptCount() - 1;
    return true;
  }

  private static String formatPercentiles(List<Long> millis) {
    Collections.sort(millis);
    return IntStream.of(50, 90, 99, 100).mapToObj(percent -> millis.get((millis.size() - 1) * percent / 100)).toList().toString();
  }
}
