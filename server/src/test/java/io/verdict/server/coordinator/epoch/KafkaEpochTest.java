package io.verdict.server.coordinator.epoch;

import static org.assertj.core.api.Assertions.assertThat;

import io.verdict.protocol.ErrorCode;
import io.verdict.protocol.cluster.ClusterClient;
import io.verdict.protocol.message.CoordinatorMessage.CommitEvenIfEmpty;
import io.verdict.protocol.message.CoordinatorMessage.GetTransactionUsage;
import io.verdict.protocol.message.CoordinatorMessage.OpenProducer;
import io.verdict.protocol.message.CoordinatorMessage.OpenProducerResponse;
import io.verdict.protocol.message.CoordinatorMessage.RegisterTransaction;
import io.verdict.protocol.message.CoordinatorMessage.TransactionRegistration;
import io.verdict.protocol.message.CoordinatorMessage.TransactionUsage;
import io.verdict.protocol.message.Message;
import io.verdict.protocol.net.Peer;
import io.verdict.protocol.transaction.AbortReason;
import io.verdict.protocol.transaction.Decision;
import io.verdict.protocol.transaction.Shards;
import io.verdict.protocol.transaction.TransactionId;
import io.verdict.runtime.KeyValueStore;
import io.verdict.server.coordinator.CoordinatorFixture;
import io.verdict.server.coordinator.SimulatedControllers.ClientHost;
import io.verdict.server.coordinator.SimulatedControllers.ControllerHost;
import io.verdict.server.coordinator.format.StateRecord;
import io.verdict.server.coordinator.format.StoreSchema;
import io.verdict.server.coordinator.format.StoreSchema.EpochId;
import java.io.IOException;
import java.time.Duration;
import java.util.Iterator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The epochs that brokers open for Kafka producers. */
class KafkaEpochTest extends CoordinatorFixture {
  private static final int MAX_EPOCH = (1 << 21) - 1;
  private static final int SHARD = 0;

  private final Iterator<String> transactionalIds =
      IntStream.range(0, 1_000)
          .mapToObj(number -> "stock-" + number)
          .filter(id -> Shards.getHomeShard(id, SHARD_COUNT) == SHARD)
          .iterator();
  private final String transactionalId = transactionalIds.next();

  @Test
  void fencesAfterTheEpochHasWrapped() throws IOException {
    storeIssuedEpochs(new EpochId(SHARD, MAX_EPOCH - 2));
    assertThat(openKafkaProducer(transactionalId).epoch()).isEqualTo(MAX_EPOCH);
    OpenProducerResponse wrapped = openKafkaProducer(transactionalId);
    assertThat(wrapped.epoch()).isEqualTo(1);

    assertThat(openKafkaProducer(transactionalId).epoch()).isEqualTo(3);
    checkFenced(wrapped);
  }

  @Test
  void fencesEveryEpochThatAnEarlierReleaseIssuedAfterWrapping() throws IOException {
    OpenProducerResponse first = openKafkaProducer(transactionalIds.next());
    OpenProducerResponse second = openKafkaProducer(transactionalIds.next());
    awaitSnapshots();
    storeIssuedEpochs(
        new EpochId(SHARD, MAX_EPOCH),
        new EpochId(first.producerId(), first.epoch()),
        new EpochId(second.producerId(), second.epoch()));

    openKafkaProducer(transactionalId);

    checkFenced(first);
    checkFenced(second);
  }

  @Test
  void heldCommitOfAnUntrackedEpochStaysUndecided() {
    TransactionId id = createId(HOME_SHARD, 0);
    ClientHost broker = cluster.startClient(ClusterClient.Role.NODE);

    assertThat(cluster.runCall(broker, caller -> caller.commitTransaction(id, null)).decision())
        .isNull();
    assertThat(getStatus(id).decision()).isNull();
  }

  @Test
  void tracksAnEpochFromItsFirstRegistration() {
    TransactionId id = createId(HOME_SHARD, 0);
    ClientHost broker =
        sendFromBroker(
            new RegisterTransaction(
                1, new TransactionRegistration(id, /* hasWrites= */ false, new int[0], 1_000)));

    assertThat(isUnused(id)).isFalse();
    assertThat(cluster.runCall(broker, caller -> caller.commitTransaction(id, null)).decision())
        .as("a transaction that may have unregistered writes")
        .isInstanceOf(Decision.Commit.class);
    assertThat(isUnused(createId(HOME_SHARD, 1))).isTrue();
  }

  @Test
  void tracksAnEpochFromItsFirstCommitOfProtocolV1() {
    sendFromBroker(new CommitEvenIfEmpty(createId(HOME_SHARD, 0)));

    assertThat(getStatus(createId(HOME_SHARD, 0)).decision()).isInstanceOf(Decision.Commit.class);
    assertThat(isUnused(createId(HOME_SHARD, 1))).isTrue();
  }

  @Test
  void keepsAnIdleEpochOfAnEarlierRelease() throws IOException {
    OpenProducerResponse earlier = openKafkaProducer(transactionalIds.next());
    OpenProducerResponse current = openKafkaProducer(transactionalIds.next());
    awaitSnapshots();
    storeIssuedEpochs(new EpochId(earlier.producerId(), earlier.epoch()));

    simulator.runFor(IDLE_TIMEOUT.multipliedBy(2));

    checkFenced(current);
    assertThat(commitTransaction(createId(earlier, SHARD, 0), null).isCommitted()).isTrue();
  }

  private boolean isUnused(TransactionId id) {
    return sendFromBroker(new GetTransactionUsage(1, id))
        .getReceived(TransactionUsage.class)
        .get(0)
        .isUnused();
  }

  private ClientHost sendFromBroker(Message message) {
    ClientHost broker = cluster.startClient(ClusterClient.Role.NODE);
    cluster.sendMessages(broker, cluster.waitForLeader(HOME_SHARD), HOME_SHARD, message);
    simulator.runFor(Duration.ofSeconds(1));
    return broker;
  }

  private void checkFenced(OpenProducerResponse owner) {
    assertThat(commitTransaction(createId(owner, SHARD, 0), null).isAbortedFor(AbortReason.FENCED))
        .isTrue();
  }

  /** Runs until a restart no longer replays the entries that are logged so far. */
  private void awaitSnapshots() {
    simulator.runFor(IDLE_TIMEOUT.dividedBy(2));
  }

  private OpenProducerResponse openKafkaProducer(String id) {
    var request =
        new OpenProducer(simulator.getRandom().nextLong(), SHARD, id, -1, -1, Peer.ANONYMOUS);
    OpenProducerResponse response =
        cluster.runCall(
            cluster.startClient(ClusterClient.Role.NODE), caller -> caller.openProducer(request));
    assertThat(response.error()).isEqualTo(ErrorCode.NONE);
    return response;
  }

  /** Stores {@code epochs} for {@link #transactionalId} as cluster version 2 does. */
  private void storeIssuedEpochs(EpochId... epochs) throws IOException {
    for (ControllerHost host : cluster.hosts) {
      host.process.losePower();
      KeyValueStore store = host.stores.openStore(SHARD);
      StoreSchema schema = new StoreSchema(store, Long.MAX_VALUE);
      for (EpochId id : epochs) {
        schema.putIssuedEpoch(
            new StateRecord.OpenEpoch(
                id.producerId(), transactionalId, id.producerId(), id.epoch(), Peer.ANONYMOUS));
      }
      schema.completeWrites(0, 0);
      store.flushWrites();
    }
    cluster.hosts.forEach(ControllerHost::startNode);
    simulator.runFor(Duration.ofSeconds(5));
  }
}
