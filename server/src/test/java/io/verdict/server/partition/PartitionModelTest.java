package io.verdict.server.partition;

import static org.assertj.core.api.Assertions.assertThat;

import io.verdict.protocol.ErrorCode;
import io.verdict.protocol.message.BrokerMessage.Write;
import io.verdict.protocol.message.BrokerMessage.WriteResponse;
import io.verdict.protocol.message.Message;
import io.verdict.protocol.transaction.TransactionId;
import io.verdict.server.partition.read.ReadResult;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Producers retry, reorder and abandon writes while leaders change and nodes lose power. The
 * partition must then hold exactly the committed transactions, once each and in order.
 */
class PartitionModelTest {
  private static final int STEP_COUNT = 3_000;

  static LongStream listSeeds() {
    return LongStream.range(0, Long.getLong("partitionModel.seedCount", 12));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void holdsExactlyTheCommittedTransactions(long seed) {
    BrokerFixture fixture = new BrokerFixture(seed, "orders", Map.of());
    fixture.restartWithoutDeferrals();
    fixture.simulator.getNetwork().setDelay(Duration.ZERO, Duration.ofMillis(5));
    Random random = new Random(seed);
    List<ModelProducer> producers =
        IntStream.range(0, 3).mapToObj(id -> new ModelProducer(fixture, id, random)).toList();
    Map<Long, String> deliveredValues = new TreeMap<>();
    for (int step = 0; step < STEP_COUNT; step++) {
      producers.get(random.nextInt(producers.size())).runStep();
      fixture.runForMillis(random.nextInt(20));
      injectFault(fixture, random);
      readRandomRange(fixture, random, deliveredValues);
    }

    fixture.simulator.getNetwork().healLinks();
    fixture.shard.isReachable = true;
    fixture.changeLeader(random.nextInt(3));
    fixture.runForMillis(5_000);
    assertThat(fixture.getLeader().getLastStableOffset())
        .isEqualTo(fixture.getLeader().getLogEndOffset());
    NavigableMap<Long, String> values = fixture.readValues(0);
    assertThat(values).hasSizeGreaterThan(50).containsAllEntriesOf(deliveredValues);
    producers.forEach(producer -> producer.checkValues(values));
    for (int nodeId = 0; nodeId < 3; nodeId++) {
      fixture.changeLeader(nodeId);
      assertThat(fixture.getLeader().getState().getUnmarkedTransactionCount()).isZero();
      assertThat(fixture.readValues(0)).isEqualTo(values);
    }
  }

  private static void injectFault(BrokerFixture fixture, Random random) {
    int nodeId = random.nextInt(3);
    switch (random.nextInt(400)) {
      case 0, 1, 2 -> fixture.appointLeader(nodeId);
      case 3 -> {
        fixture.restartNode(nodeId);
        fixture.appointLeader(random.nextInt(3));
      }
      case 4 -> fixture.simulator.getNetwork().isolateHost("node" + nodeId);
      case 5, 6, 7, 8, 9, 10 -> fixture.simulator.getNetwork().healLinks();
      case 11 -> fixture.shard.isReachable = false;
      case 12, 13, 14, 15 -> fixture.shard.isReachable = true;
      default -> {}
    }
  }

  private static void readRandomRange(
      BrokerFixture fixture, Random random, Map<Long, String> deliveredValues) {
    Partition partition = fixture.getLeaderNode().findPartition();
    if (partition == null || !partition.isLeader()) {
      return;
    }
    long offset =
        Math.max(
            0, partition.getLastStableOffset() - random.nextInt(random.nextBoolean() ? 10 : 500));
    Consumer<ReadResult> onResult =
        result -> {
          assertThat(result.status()).isEqualTo(ReadResult.Status.OK);
          for (ByteBuffer batch : result.batches()) {
            for (var record : MemoryRecords.readableRecords(batch).records()) {
              String value = BrokerFixture.decodeText(record.value());
              assertThat(deliveredValues.put(record.offset(), value)).isIn(null, value);
            }
          }
        };
    fixture
        .getLeaderNode()
        .execute(() -> partition.getReader().readBatches(offset, 2_000, onResult));
  }

  /** Each transaction is two consecutive writes. */
  private static final class ModelProducer {
    private final BrokerFixture fixture;
    private final int producerId;
    private final Random random;
    private final ScriptedProducer sender;
    private final Set<RecordingConnection> connections = new LinkedHashSet<>();
    private final List<Write> sentWrites = new ArrayList<>();
    private final TreeSet<Long> pendingSequences = new TreeSet<>();
    private final Map<Long, Long> offsetsBySequence = new TreeMap<>();

    ModelProducer(BrokerFixture fixture, int producerId, Random random) {
      this.fixture = fixture;
      this.producerId = producerId;
      this.random = random;
      this.sender = new ScriptedProducer(fixture, producerId, 0);
    }

    void runStep() {
      receiveResponses();
      int choice = random.nextInt(20);
      if (choice < 10 && pendingSequences.size() < 8) {
        long sequence =
            sentWrites.isEmpty() ? 0 : sentWrites.get(sentWrites.size() - 1).writeSequence() + 1;
        pendingSequences.add(sequence);
        sentWrites.add(createWrite(sequence));
        if (choice > 0) {
          sendWrite(sentWrites.get((int) sequence));
        }
      } else if (choice < 16) {
        pendingSequences.forEach(sequence -> sendWrite(createWrite(sequence)));
      } else if (choice < 19 && !sentWrites.isEmpty()) {
        // A delayed copy, which may be acknowledged or abandoned by now.
        sendWrite(
            sentWrites.get(
                sentWrites.size() - 1 - random.nextInt(Math.min(20, sentWrites.size()))));
      } else if (!pendingSequences.isEmpty()) {
        long abandoned = List.copyOf(pendingSequences).get(random.nextInt(pendingSequences.size()));
        pendingSequences.remove(abandoned);
        decideTransaction(abandoned, false);
      }
    }

    private Write createWrite(long sequence) {
      byte[] batch = BrokerFixture.createBatch(getValue(sequence));
      return new Write(
          BrokerFixture.GROUP_ID,
          getTransactionId(sequence),
          sequence,
          pendingSequences.first(),
          60_000,
          batch);
    }

    private void sendWrite(Write write) {
      connections.add(sender.getConnection());
      sender.sendMessage(write);
    }

    private void receiveResponses() {
      List<Message> responses = new ArrayList<>();
      for (RecordingConnection connection : connections) {
        responses.addAll(connection.responses);
        connection.responses.clear();
      }
      for (Message message : responses) {
        WriteResponse response = (WriteResponse) message;
        long sequence = response.writeSequence();
        if (response.error() == ErrorCode.WRITE_REJECTED) {
          assertThat(pendingSequences).doesNotContain(sequence);
        } else if (response.error() == ErrorCode.NONE) {
          // Committing an abandoned write's transaction has no effect: it is already aborted.
          pendingSequences.remove(sequence);
          assertThat(offsetsBySequence.put(sequence, response.baseOffset()))
              .isIn(null, response.baseOffset());
          if (offsetsBySequence.containsKey(sequence ^ 1)) {
            decideTransaction(sequence, random.nextInt(10) > 0);
          }
        }
      }
    }

    private void decideTransaction(long sequence, boolean committed) {
      if (random.nextInt(5) == 0) {
        fixture.shard.decideOutcome(getTransactionId(sequence), committed);
      } else {
        fixture.shard.pushOutcome(getTransactionId(sequence), committed);
      }
    }

    void checkValues(NavigableMap<Long, String> values) {
      List<String> expected = new ArrayList<>();
      offsetsBySequence.forEach(
          (sequence, offset) -> {
            if (fixture.shard.outcomes.getOrDefault(getTransactionId(sequence), false)) {
              expected.add(getValue(sequence));
              assertThat(values).containsEntry(offset, getValue(sequence));
            }
          });
      assertThat(
              values.values().stream().filter(value -> value.startsWith(producerId + ":")).toList())
          .isEqualTo(expected);
    }

    private TransactionId getTransactionId(long sequence) {
      return new TransactionId(producerId, 0, 0, sequence / 2);
    }

    private String getValue(long sequence) {
      return producerId + ":" + sequence + "x".repeat(100);
    }
  }
}
