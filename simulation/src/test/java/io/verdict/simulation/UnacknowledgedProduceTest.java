package io.verdict.simulation;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.verdict.protocol.metadata.QuotaEntity;
import io.verdict.server.runtime.MemoryBudget;
import io.verdict.testkit.simulator.SimulatedSocket;
import java.nio.ByteBuffer;
import java.util.List;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.AlterClientQuotasRequestData;
import org.apache.kafka.common.message.AlterClientQuotasRequestData.EntityData;
import org.apache.kafka.common.message.AlterClientQuotasRequestData.EntryData;
import org.apache.kafka.common.message.AlterClientQuotasRequestData.OpData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.requests.ProduceRequest;
import org.apache.kafka.common.requests.RequestHeader;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A producer closes its connection directly behind its requests. */
class UnacknowledgedProduceTest implements SimulatedSocket.Handler {
  private static final TopicPartition PARTITION = new TopicPartition("events", 0);
  private static final String CLIENT_ID = "export";
  private static final int REQUEST_COUNT = 200;
  private static final short PROXIED_VERSION = 7;
  private static final short DIRECT_VERSION = 12;

  private final Scenario scenario = Scenario.startCluster(3, 4, 1);
  private int groupId;
  private SimulatedNode leader;

  @BeforeEach
  void createTopic() {
    scenario.performOperation(Topics.createOperation(PARTITION.topic(), 1));
    scenario.runFor(ofSeconds(2));
    groupId = scenario.cluster.getMetadata().getTopic(PARTITION.topic()).groupIds()[0];
    leader = scenario.cluster.findLeader(groupId);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void storesEveryReceivedRecord(boolean hasQuota) {
    if (hasQuota) {
      setQuota();
    }

    sendAndClose(leader, DIRECT_VERSION, /* acks= */ 0, REQUEST_COUNT);

    assertThat(getRecordCount()).isEqualTo(REQUEST_COUNT);
    assertThat(getRequestBudget().getUsedBytes()).isZero();
  }

  @Test
  void proxyRetriesAfterTheClose() {
    MemoryBudget budget = getRequestBudget();
    long availableBytes = budget.getAvailableBytes();
    budget.reserveBytes(availableBytes);
    scenario.context.simulator.schedule(ofSeconds(1), () -> budget.releaseBytes(availableBytes));
    SimulatedNode proxy =
        scenario.cluster.brokers.stream().filter(node -> node != leader).findFirst().orElseThrow();

    sendAndClose(proxy, PROXIED_VERSION, /* acks= */ 0, 1);

    assertThat(getRecordCount()).isEqualTo(1);
  }

  /** Their client has seen them fail, and may have repeated them. */
  @Test
  void discardsWaitingRequestsThatExpectAResponse() {
    setQuota();

    sendAndClose(leader, DIRECT_VERSION, /* acks= */ -1, REQUEST_COUNT);

    assertThat(getRecordCount()).isLessThan(REQUEST_COUNT / 2);
    assertThat(getRequestBudget().getUsedBytes()).isZero();
  }

  @Test
  void discardsThrottledRequestsWhileMemoryIsLow() {
    setQuota();
    long reservedBytes = getRequestBudget().getAvailableBytes() * 3 / 4;
    getRequestBudget().reserveBytes(reservedBytes);

    sendAndClose(leader, DIRECT_VERSION, /* acks= */ 0, REQUEST_COUNT);

    assertThat(getRecordCount()).isLessThan(REQUEST_COUNT / 2);
    assertThat(getRequestBudget().getUsedBytes()).isEqualTo(reservedBytes);
  }

  private void sendAndClose(SimulatedNode node, short version, int acks, int requestCount) {
    SimulatedSocket socket =
        SimulatedSocket.openSocket(
            scenario.context.simulator,
            scenario.context.simulator.startProcess(CLIENT_ID, 1),
            node.config.listener(),
            this);
    MemoryRecords batch =
        MemoryRecords.withRecords(Compression.NONE, new SimpleRecord(1, new byte[100]));
    var data = KafkaRequests.createProduce(null, PARTITION, batch).setAcks((short) acks);
    for (int index = 0; index < requestCount; index++) {
      socket.sendFrame(
          new ProduceRequest(data, version)
              .serializeWithHeader(new RequestHeader(ApiKeys.PRODUCE, version, CLIENT_ID, index)));
    }
    socket.close();
    scenario.runFor(ofSeconds(10));
  }

  private void setQuota() {
    EntryData entry =
        new EntryData()
            .setEntity(
                List.of(new EntityData().setEntityType("client-id").setEntityName(CLIENT_ID)))
            .setOps(List.of(new OpData().setKey(QuotaEntity.PRODUCER_BYTE_RATE).setValue(10_000)));
    assertThat(
            new BlockingKafkaClient(scenario, /* isJava= */ true)
                .callNode(leader, new AlterClientQuotasRequestData().setEntries(List.of(entry))))
        .isEqualTo(Errors.NONE);
    scenario.runFor(ofSeconds(1));
  }

  private long getRecordCount() {
    return leader.findPartition(groupId).getLastStableOffset();
  }

  private MemoryBudget getRequestBudget() {
    return leader.getKafkaNode().getResources().requestBudget;
  }

  @Override
  public void onFrame(ByteBuffer frame) {}

  @Override
  public void onClose() {}
}
