package io.verdict.simulation;

import static io.verdict.simulation.BlockingKafkaClient.createFirstProduce;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.verdict.client.Committed;
import io.verdict.client.Transaction;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.InitProducerIdResponseData;
import org.apache.kafka.common.message.ListOffsetsRequestData;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsPartition;
import org.apache.kafka.common.message.OffsetForLeaderEpochRequestData;
import org.apache.kafka.common.message.OffsetForLeaderEpochRequestData.OffsetForLeaderPartition;
import org.apache.kafka.common.message.OffsetForLeaderEpochRequestData.OffsetForLeaderTopic;
import org.apache.kafka.common.message.OffsetForLeaderEpochResponseData.EpochEndOffset;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.ListOffsetsRequest;
import org.apache.kafka.common.requests.ListOffsetsResponse;
import org.apache.kafka.common.requests.OffsetsForLeaderEpochResponse;
import org.junit.jupiter.api.Test;

/** The answers that move a Kafka consumer's position. */
class OffsetQueryTest {
  private static final TopicPartition PARTITION = new TopicPartition(Topics.PERMANENT.get(0), 0);

  private final Scenario scenario = Scenario.startCluster(3, 3, 3);
  private final BlockingKafkaClient client = new BlockingKafkaClient(scenario, /* isJava= */ true);
  private final int groupId =
      scenario.cluster.getMetadata().getTopic(PARTITION.topic()).groupIds()[0];

  @Test
  void timestampSearchReachesTheLatestOffsetOfItsIsolationLevel() {
    beginTransaction("open", 10);
    client.endTransaction("aborted", beginTransaction("aborted", 20), /* isCommit= */ false);
    client.endTransaction("committed", beginTransaction("committed", 30), /* isCommit= */ true);
    scenario.runFor(ofSeconds(1));

    assertThat(findOffset(5, IsolationLevel.READ_UNCOMMITTED)).isEqualTo(0);
    assertThat(findOffset(15, IsolationLevel.READ_UNCOMMITTED)).isEqualTo(2);
    assertThat(findOffset(35, IsolationLevel.READ_UNCOMMITTED)).isEqualTo(-1);
    assertThat(findOffset(15, IsolationLevel.READ_COMMITTED)).isEqualTo(-1);
  }

  @Test
  void earliestOffsetIsReportedWhileDeferredCopiesWaitForSpace() {
    var record =
        new ProducerRecord<byte[], byte[]>(PARTITION.topic(), 0, null, Topics.createValue(0, 0, 0));
    var slowProducer = scenario.openProducer().getClient();
    var otherProducer = scenario.openProducer().getClient();
    Transaction deferred = slowProducer.beginTransaction();
    slowProducer.sendRecord(deferred, record);
    awaitResult(slowProducer.flushTransactionAsync(deferred));
    awaitResult(otherProducer.commitRecordsAsync("key", List.of(record)));
    scenario.runFor(ofSeconds(1));
    scenario.cluster.nodes.stream()
        .filter(node -> node.findPartition(groupId) != null)
        .forEach(node -> node.disk.limitUsableBytes(0));
    scenario.runFor(ofSeconds(1));
    assertThat(awaitResult(slowProducer.commitTransactionAsync(deferred)))
        .isInstanceOf(Committed.class);

    assertThat(findOffset(ListOffsetsRequest.EARLIEST_TIMESTAMP, IsolationLevel.READ_COMMITTED))
        .isZero();
  }

  @Test
  void unconfirmedLeaderReportsNoEndOfItsEpoch() {
    beginTransaction("open", 10);
    assertThat(findEpochEnd(getLeaderEpoch()).endOffset()).isEqualTo(1);
    SimulatedNode leader = scenario.cluster.findLeader(groupId);
    scenario.cluster.nodes.stream()
        .filter(node -> !node.equals(leader))
        .forEach(node -> scenario.network.blockLink(node.getHost(), leader.getHost()));

    assertThat(findEpochEnd(getLeaderEpoch()).errorCode())
        .isEqualTo(Errors.NOT_LEADER_OR_FOLLOWER.code());
  }

  @Test
  void confirmedLeaderReportsAHigherEpochAsUndefined() {
    assertThat(findEpochEnd(getLeaderEpoch() + 1))
        .isEqualTo(new EpochEndOffset().setLeaderEpoch(-1).setEndOffset(-1));
  }

  @Test
  void positionWithEpochZeroIsNotTruncated() {
    beginTransaction("open", 10);

    assertThat(findEpochEnd(0)).isEqualTo(new EpochEndOffset().setLeaderEpoch(0).setEndOffset(1));
  }

  private int getLeaderEpoch() {
    return scenario.cluster.getMetadata().getPartition(groupId).leaderEpoch();
  }

  private InitProducerIdResponseData beginTransaction(String transactionalId, long timestamp) {
    InitProducerIdResponseData producer = client.initializeProducer(transactionalId);
    assertThat(
            client.callLeader(
                PARTITION,
                createFirstProduce(
                    transactionalId,
                    producer,
                    PARTITION,
                    new SimpleRecord(timestamp, new byte[1]))))
        .isEqualTo(Errors.NONE);
    return producer;
  }

  private long findOffset(long timestamp, IsolationLevel isolationLevel) {
    var query = new ListOffsetsPartition().setTimestamp(timestamp);
    var request =
        new ListOffsetsRequestData()
            .setIsolationLevel(isolationLevel.id())
            .setTopics(ListOffsetsRequest.toListOffsetsTopics(Map.of(PARTITION, query)));
    var result = ((ListOffsetsResponse) callLeader(request)).topics().get(0).partitions().get(0);
    assertThat(result.errorCode()).isZero();
    return result.offset();
  }

  private EpochEndOffset findEpochEnd(int leaderEpoch) {
    var request = new OffsetForLeaderEpochRequestData();
    request
        .topics()
        .add(
            new OffsetForLeaderTopic()
                .setTopic(PARTITION.topic())
                .setPartitions(
                    List.of(new OffsetForLeaderPartition().setLeaderEpoch(leaderEpoch))));
    var response = (OffsetsForLeaderEpochResponse) callLeader(request);
    return response.data().topics().find(PARTITION.topic()).partitions().get(0);
  }

  private AbstractResponse callLeader(ApiMessage request) {
    CompletableFuture<AbstractResponse> result = new CompletableFuture<>();
    client.connections.sendToNode(
        scenario.cluster.findLeader(groupId).getNodeId(),
        request,
        (error, response) -> result.complete(response));
    return awaitResult(result);
  }

  private <T> T awaitResult(CompletableFuture<T> result) {
    scenario.waitUntil(ofSeconds(10), result::isDone);
    return result.join();
  }
}
