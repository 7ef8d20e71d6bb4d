package io.verdict.server.kafka.fetch;

import static org.assertj.core.api.Assertions.assertThat;

import io.verdict.server.kafka.common.KafkaTables;
import io.verdict.server.runtime.MemoryBudget;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceRequestData.PartitionProduceData;
import org.apache.kafka.common.message.ProduceRequestData.TopicProduceData;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.requests.ProduceRequest;
import org.junit.jupiter.api.Test;

/** A waiting request whose elements take many times the heap of its frame. */
class DecodedRequestTest {
  private final FetchFixture fixture = new FetchFixture();

  @Test
  void refusesRequestsWhoseElementsExceedTheBudget() {
    MemoryBudget budget = fixture.kafkaNode.getResources().requestBudget;
    budget.setLimitBytes(1 << 20);
    List<SimulatedConsumer> clients =
        Stream.generate(() -> new SimulatedConsumer(fixture)).limit(20).toList();
    fixture.disk.stallFor(Duration.ofSeconds(1));

    clients.forEach(client -> client.sendRequest(createProduce()));
    fixture.simulator.runFor(Duration.ofMillis(100));

    assertThat(clients).anyMatch(client -> client.isClosed).anyMatch(client -> !client.isClosed);
    assertThat(budget.getUsedBytes()).isBetween(1L << 20, 2L << 20);
    fixture.simulator.runFor(Duration.ofSeconds(30));
    assertThat(budget.getUsedBytes()).isZero();
  }

  /** Returns a request of 15 kB with one batch and 5,000 empty topics. */
  private static ProduceRequest createProduce() {
    var partition =
        new PartitionProduceData()
            .setRecords(MemoryRecords.withRecords(Compression.NONE, new SimpleRecord(new byte[1])));
    ProduceRequestData data = new ProduceRequestData().setAcks((short) -1).setTimeoutMs(10_000);
    KafkaTables.reserveCapacity(data.topicData(), 5_001);
    data.topicData()
        .add(
            new TopicProduceData()
                .setName(FetchFixture.TOPIC)
                .setPartitionData(List.of(partition)));
    for (int count = 0; count < 5_000; count++) {
      data.topicData().add(new TopicProduceData());
    }
    return new ProduceRequest(data, (short) 12);
  }
}
