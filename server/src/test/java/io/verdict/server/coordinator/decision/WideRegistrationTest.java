package io.verdict.server.coordinator.decision;

import static org.assertj.core.api.Assertions.assertThat;

import io.verdict.protocol.ErrorCode;
import io.verdict.protocol.cluster.ClusterClient;
import io.verdict.protocol.log.GroupIds;
import io.verdict.protocol.message.CoordinatorMessage.RegisterTransaction;
import io.verdict.protocol.message.CoordinatorMessage.RegistrationResult;
import io.verdict.protocol.message.CoordinatorMessage.TransactionRegistration;
import io.verdict.protocol.message.Message;
import io.verdict.protocol.message.RaftMessage;
import io.verdict.server.coordinator.CoordinatorFixture;
import io.verdict.server.coordinator.SimulatedControllers.ClientHost;
import io.verdict.server.wal.StorageConfig;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Stock transactions on many partitions neither exceed a message nor deadlock a shard. */
class WideRegistrationTest extends CoordinatorFixture {
  private static final int PARTITION_COUNT = 100_000;

  private ClientHost broker;

  @BeforeEach
  void startBroker() {
    startCluster(StorageConfig.createForHeap(2L << 30), CONFIG);
    broker = cluster.startClient(ClusterClient.Role.NODE);
  }

  @Test
  void splitsTheRegistrationsOfOneRoundAmongEntries() {
    List<Integer> entrySizes = new ArrayList<>();
    simulator
        .getNetwork()
        .setInterceptor(
            (source, target, message) -> {
              if (message instanceof RaftMessage.Append append) {
                append.entries().forEach(entry -> entrySizes.add(entry.payload().length));
              }
              return 0;
            });

    sendRequests(
        IntStream.range(0, 20)
            .mapToObj(sequence -> createRequest(sequence, 0, PARTITION_COUNT))
            .toArray(Message[]::new));

    assertThat(Collections.max(entrySizes)).isBetween(PARTITION_COUNT, 1 << 20);
  }

  @Test
  void admitsNarrowTransactionsAndAbortsAWideOneThatCannotGrow() {
    int sequence = 0;
    ErrorCode error = ErrorCode.NONE;
    for (; error == ErrorCode.NONE; sequence++) {
      sendRequests(createRequest(sequence, 0, 100));
      error = sendRequests(createRequest(sequence, 100, PARTITION_COUNT));
    }
    int refusedSequence = sequence - 1;
    assertThat(error).isEqualTo(ErrorCode.OVERLOADED);
    assertThat(sendRequests(createRequest(sequence, 0, 3))).isEqualTo(ErrorCode.NONE);

    for (int second = 0; second < 17; second++) {
      error = sendRequests(createRequest(refusedSequence, 100, 101));
    }

    assertThat(error).isEqualTo(ErrorCode.WRITE_REJECTED);
    assertThat(getStatus(createId(HOME_SHARD, 0)).decision()).isNull();
  }

  private RegisterTransaction createRequest(int sequence, int firstIndex, int endIndex) {
    int[] groupIds =
        IntStream.range(firstIndex, endIndex).map(n -> GroupIds.FIRST_PARTITION + n).toArray();
    return new RegisterTransaction(
        sequence,
        new TransactionRegistration(createId(HOME_SHARD, sequence), true, groupIds, 900_000));
  }

  private ErrorCode sendRequests(Message... requests) {
    broker.received().clear();
    cluster.sendMessages(broker, cluster.waitForLeader(HOME_SHARD), HOME_SHARD, requests);
    simulator.runFor(Duration.ofSeconds(1));
    return broker.getReceived(RegistrationResult.class).get(0).error();
  }
}
