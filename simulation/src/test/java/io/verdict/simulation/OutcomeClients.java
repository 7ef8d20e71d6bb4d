package io.verdict.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.verdict.client.ClusterLoss;
import io.verdict.client.Committed;
import io.verdict.client.FinalOutcome;
import io.verdict.client.Outcome;
import io.verdict.client.ToolRequests;
import io.verdict.client.Transaction;
import io.verdict.client.Unknown;
import io.verdict.client.VerdictAdmin;
import io.verdict.client.VerdictException;
import io.verdict.client.VerdictProducer;
import io.verdict.protocol.ErrorCode;
import io.verdict.protocol.log.GroupIds;
import io.verdict.protocol.message.AuditMessage;
import io.verdict.protocol.message.Message;
import io.verdict.protocol.net.EventLoop;
import io.verdict.protocol.transaction.Handle;
import io.verdict.protocol.transaction.TransactionHandle;
import io.verdict.protocol.transaction.TransactionId;
import io.verdict.server.node.NodeLoop;
import io.verdict.server.partition.Partition;
import io.verdict.server.partition.read.ReadResult;
import io.verdict.testkit.simulator.SimulatedProcess;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.serialization.StringSerializer;
import org.apache.kafka.common.utils.Utils;
import org.jspecify.annotations.Nullable;

/** Blocking calls of the public clients on a scenario's cluster, outside its history. */
final class OutcomeClients {
  private static final List<ProducerRecord<String, String>> RECORDS =
      List.of(new ProducerRecord<>("outcomes", "order"));

  final VerdictAdmin admin;
  private final Scenario scenario;
  private final SimulatedProcess process;
  final EventLoop loop;

  OutcomeClients(Scenario scenario) {
    this.scenario = scenario;
    process = scenario.context.simulator.startProcess("application", 1);
    loop = process.getLoops().get(0);
    admin = VerdictAdmin.open(scenario.cluster.createClientConfig(), loop);
  }

  void createTopic() {
    waitFor(admin.createTopicAsync("outcomes", 1, Map.of()));
    scenario.runFor(Duration.ofSeconds(1));
  }

  void stepWallClock(Duration step) {
    process.stepWallClock(step);
  }

  void pauseProcess(Duration duration) {
    process.pauseFor(duration);
  }

  void setMessageCost(Duration cost) {
    process.setMessageCost(cost);
  }

  Instant getNow() {
    return Instant.ofEpochMilli(loop.getWallClockMillis());
  }

  VerdictProducer<String, String> openProducer(@Nullable String transactionalId) {
    return openProducerWithSettings(
        transactionalId == null ? Map.of() : Map.of("transactional.id", transactionalId));
  }

  VerdictProducer<String, String> openProducerWithSettings(Map<String, Object> settings) {
    Map<String, Object> config = scenario.cluster.createClientConfig();
    config.putAll(settings);
    return waitFor(
        VerdictProducer.openAsync(config, new StringSerializer(), new StringSerializer(), loop));
  }

  Outcome commitKey(
      VerdictProducer<String, String> producer, String key, @Nullable Instant creationTime) {
    return waitFor(producer.commitRecordsAsync(key, creationTime, RECORDS));
  }

  TransactionHandle commitNewKey(VerdictProducer<String, String> producer, String key) {
    Outcome outcome = commitKey(producer, key, null);
    assertThat(outcome)
        .isInstanceOfSatisfying(
            Committed.class, committed -> assertThat(committed.duplicate()).isFalse());
    return ((Committed) outcome).handle();
  }

  Transaction flushTransaction(VerdictProducer<String, String> producer) {
    Transaction transaction = producer.beginTransaction();
    producer.sendRecord(transaction, RECORDS.get(0));
    waitFor(producer.flushTransactionAsync(transaction));
    return transaction;
  }

  /** Returns the key handle of a refused call. */
  Handle createKeyHandle(String key) {
    VerdictProducer<String, String> producer = openProducer(null);
    waitFor(producer.closeAsync());
    return ((Unknown) commitKey(producer, key, null)).handle();
  }

  FinalOutcome resolveHandle(Handle handle) {
    return waitFor(admin.resolveOutcomeAsync(handle));
  }

  /** Returns the decision that partitions get, also if clients get none. */
  AuditMessage.State getLoggedState(TransactionHandle handle) {
    TransactionId id = handle.transactionId();
    int groupId = GroupIds.getShardGroupId(id.shard());
    Message response =
        sendRequest(
            scenario.cluster.findLeader(groupId),
            groupId,
            new AuditMessage.ReadDecisions(0, id.shard(), List.of(id)));
    return ((AuditMessage.DecisionStates) response).states().get(0);
  }

  Message sendRequest(SimulatedNode node, int groupId, Message request) {
    CompletableFuture<Message> response = new CompletableFuture<>();
    loop.execute(
        () ->
            loop.connect(
                    node.config.listener(),
                    groupId,
                    (connection, message) -> {
                      response.complete(message);
                      connection.close();
                    })
                .send(request));
    return waitFor(response);
  }

  /** Returns how many records a consumer gets from a partition. */
  int countRecords(int groupId) {
    return readValues(groupId).size();
  }

  List<String> readValues(int groupId) {
    List<String> values = new ArrayList<>();
    long offset = scenario.cluster.findLeader(groupId).findPartition(groupId).getLogStartOffset();
    while (true) {
      ReadResult result = readBatches(groupId, offset);
      for (ByteBuffer batch : result.batches()) {
        MemoryRecords.readableRecords(batch)
            .records()
            .forEach(record -> values.add(record.hasValue() ? Utils.utf8(record.value()) : ""));
      }
      if (result.nextOffset() <= offset) {
        return values;
      }
      offset = result.nextOffset();
    }
  }

  ReadResult readBatches(int groupId, long offset) {
    Partition partition = scenario.cluster.findLeader(groupId).findPartition(groupId);
    CompletableFuture<ReadResult> result = new CompletableFuture<>();
    scenario.cluster.findLeader(groupId).getLoops().stream()
        .map(NodeLoop::context)
        .filter(context -> context.ownsGroup(groupId))
        .forEach(
            context ->
                context
                    .loop()
                    .execute(
                        () ->
                            partition.getReader().readBatches(offset, 1 << 20, result::complete)));
    return waitFor(result);
  }

  ClusterLoss getLoss() {
    return waitFor(new ToolRequests(admin).getLossAsync());
  }

  void acknowledgeLoss(ClusterLoss loss) {
    waitFor(new ToolRequests(admin).acknowledgeLossAsync(loss));
  }

  /** Ends the application, so that none of its clients is a witness of a rollback. */
  void killProcess() {
    process.kill();
  }

  void assertError(CompletableFuture<?> call, ErrorCode expected) {
    assertThatThrownBy(() -> waitFor(call))
        .cause()
        .isInstanceOfSatisfying(
            VerdictException.class,
            failure -> assertThat(failure.getErrorCode()).isEqualTo(expected));
  }

  /** Asserts that no call with {@code creationTime} answers for {@code key}. */
  void assertWithheld(
      VerdictProducer<String, String> producer,
      String key,
      Instant creationTime,
      ErrorCode expected) {
    Unknown unknown = (Unknown) commitKey(producer, key, creationTime);
    assertThat(unknown.reason()).hasToString(expected.name());
    assertError(admin.resolveOutcomeAsync(unknown.handle()), expected);
    assertError(admin.lookupKeyAsync(key, creationTime), expected);
    assertError(admin.resolveKeyAsync(key, creationTime), expected);
    Outcome claim =
        waitFor(producer.commitTransactionAsync(producer.beginTransaction(key, creationTime)));
    assertThat(((Unknown) claim).reason()).isEqualTo(unknown.reason());
  }

  <T> T waitFor(CompletableFuture<T> future) {
    scenario.waitUntil(Duration.ofSeconds(30), future::isDone);
    return future.join();
  }
}
