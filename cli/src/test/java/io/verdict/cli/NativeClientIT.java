package io.verdict.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.util.concurrent.Uninterruptibles;
import io.verdict.client.Aborted;
import io.verdict.client.Committed;
import io.verdict.client.Outcome;
import io.verdict.client.Transaction;
import io.verdict.client.Unknown;
import io.verdict.client.VerdictAdmin;
import io.verdict.client.VerdictProducer;
import io.verdict.protocol.net.EventLoop;
import io.verdict.protocol.netty.NettyNetwork;
import io.verdict.protocol.transaction.AbortReason;
import io.verdict.server.node.NodeConfig.Role;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class NativeClientIT {
  private static final Duration RECOVERY_TIMEOUT = Duration.ofSeconds(60);
  private static final ProducerRecord<String, String> RECORD =
      new ProducerRecord<>("orders", 0, null, "value");

  private TestCluster cluster;
  private VerdictAdmin admin;

  @BeforeEach
  void startCluster() throws IOException {
    cluster = TestCluster.startCluster(3, 3);
    admin = cluster.openAdmin();
    admin.createTopic("orders", 1, Map.of());
  }

  @AfterEach
  void stopCluster() throws IOException {
    admin.close();
    cluster.close();
  }

  @Test
  void commitsEachKeyOnceFromTwoInstancesWhileLeadersAreKilled() {
    try (VerdictProducer<String, String> first = openProducer("first");
        VerdictProducer<String, String> second = openProducer("second")) {
      List<CompletableFuture<Outcome>> firstCalls = new ArrayList<>();
      List<CompletableFuture<Outcome>> secondCalls = new ArrayList<>();
      int brokerId = admin.describeTopic("orders").partitions().get(0).leaderId();
      int controllerId = admin.describeCluster().shardLeaders().get(0).nodeId();
      for (int index = 0; index < 600; index++) {
        firstCalls.add(first.commitRecordsAsync("order-" + index, List.of(RECORD)));
        secondCalls.add(second.commitRecordsAsync("order-" + index, List.of(RECORD)));
        if (index == 200 || index == 400) {
          firstCalls.get(index - 100).join();
          cluster.processes().getNode(index == 200 ? brokerId : controllerId).killProcess();
        }
      }

      for (int index = 0; index < firstCalls.size(); index++) {
        Committed firstOutcome = awaitCommit(first, "order-" + index, firstCalls.get(index));
        Committed secondOutcome = awaitCommit(second, "order-" + index, secondCalls.get(index));
        assertThat(firstOutcome.handle()).isEqualTo(secondOutcome.handle());
        assertThat(firstOutcome.duplicate() || secondOutcome.duplicate()).isTrue();
      }
    }
  }

  @Test
  void fencesAndThenResolvesWithEveryBrokerDown() {
    try (VerdictProducer<String, String> replaced = openProducer("checkout")) {
      Transaction committed = beginFlushed(replaced);
      assertThat(replaced.commitTransaction(committed)).isInstanceOf(Committed.class);
      Transaction fenced = beginFlushed(replaced);

      try (VerdictProducer<String, String> replacement = openProducer("checkout")) {
        assertThat(((Aborted) replaced.commitTransaction(fenced)).reason())
            .isEqualTo(AbortReason.FENCED);
        assertThat(((Unknown) replaced.commitRecords("key", List.of(RECORD))).reason())
            .isEqualTo(Unknown.Reason.FENCED);
        Transaction open = beginFlushed(replacement);
        cluster.processes().getNodes(Role.BROKER).forEach(LocalNode::killProcess);

        try (VerdictAdmin newAdmin = cluster.openAdmin()) {
          assertThat(newAdmin.resolveOutcome(committed.getHandle())).isInstanceOf(Committed.class);
          assertThat(newAdmin.resolveOutcome(fenced.getHandle())).isInstanceOf(Aborted.class);
          assertThat(newAdmin.resolveOutcome(open.getHandle())).isInstanceOf(Aborted.class);
        }
        assertThat(replacement.commitTransaction(open)).isInstanceOf(Aborted.class);
      }
    }
  }

  @Test
  void refusesWithoutAQuorumAndResolvesUnknownAfterwards() throws IOException {
    try (VerdictProducer<String, String> producer = openProducer("checkout")) {
      Transaction transaction = beginFlushed(producer);
      List<LocalNode> majority = cluster.processes().getNodes(Role.CONTROLLER).subList(0, 2);
      majority.forEach(LocalNode::killProcess);
      majority.forEach(LocalNode::waitForExit);

      Unknown unknown = (Unknown) producer.commitTransaction(transaction);
      Unknown refused = (Unknown) producer.commitRecords("key", List.of(RECORD));

      assertThat(refused.reason()).isEqualTo(Unknown.Reason.NO_QUORUM);
      assertThat(refused.attemptCount()).isZero();
      for (LocalNode node : majority) {
        node.startProcess();
      }
      assertThat(admin.resolveOutcome(unknown.handle()))
          .isEqualTo(admin.resolveOutcome(unknown.handle()));
      Committed committed =
          awaitCommit(producer, "key", CompletableFuture.completedFuture(refused));
      assertThat(admin.resolveOutcome(refused.handle()).handle()).isEqualTo(committed.handle());
    }
  }

  @Test
  void expiresCallOnASuppliedLoopDespiteABacklogOfTimers() {
    // Together they take 30 s, and all are due before the call's deadline.
    AtomicInteger remainingTimerCount = new AtomicInteger(3_000);
    try (NettyNetwork network = new NettyNetwork("application", 1, Throwable::printStackTrace)) {
      EventLoop loop = network.getLoops().get(0);
      try (VerdictProducer<String, String> producer =
          VerdictProducer.openAsync(
                  cluster.createClientProperties(),
                  new StringSerializer(),
                  new StringSerializer(),
                  loop)
              .join()) {
        Transaction transaction = beginFlushed(producer);
        List<LocalNode> majority = cluster.processes().getNodes(Role.CONTROLLER).subList(0, 2);
        majority.forEach(LocalNode::killProcess);
        majority.forEach(LocalNode::waitForExit);
        Runnable slowTimer =
            () -> {
              Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(10));
              remainingTimerCount.decrementAndGet();
            };
        loop.execute(
            () -> {
              for (int count = remainingTimerCount.get(); count > 0; count--) {
                loop.schedule(0, slowTimer);
              }
            });

        assertThat(producer.commitTransactionAsync(transaction).join()).isInstanceOf(Unknown.class);
        assertThat(remainingTimerCount).hasPositiveValue();
      }
    }
  }

  /** Calls again after an unknown outcome, as an application would. */
  private static Committed awaitCommit(
      VerdictProducer<String, String> producer, String key, CompletableFuture<Outcome> call) {
    return (Committed)
        (call.join() instanceof Unknown
            ? await()
                .atMost(RECOVERY_TIMEOUT)
                .pollDelay(Duration.ZERO)
                .until(
                    () -> producer.commitRecords(key, List.of(RECORD)),
                    outcome -> !(outcome instanceof Unknown))
            : call.join());
  }

  private VerdictProducer<String, String> openProducer(String transactionalId) {
    Map<String, Object> properties = cluster.createClientProperties();
    properties.put("transactional.id", transactionalId);
    return VerdictProducer.open(properties, new StringSerializer(), new StringSerializer());
  }

  private static Transaction beginFlushed(VerdictProducer<String, String> producer) {
    Transaction transaction = producer.beginTransaction();
    producer.sendRecord(transaction, RECORD);
    producer.flushTransaction(transaction);
    return transaction;
  }
}
