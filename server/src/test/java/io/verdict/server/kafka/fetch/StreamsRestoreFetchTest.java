package io.verdict.server.kafka.fetch;

import static org.assertj.core.api.Assertions.assertThat;

import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Kafka Streams must rebuild a store whose changelog checkpoint follows lost records. */
class StreamsRestoreFetchTest {
  private static final long LOST_END_OFFSET = 3;

  private final FetchFixture fixture = new FetchFixture();

  @BeforeEach
  void recreatePartition() {
    fixture.commitRecords(0, (int) LOST_END_OFFSET, 10);
    fixture.recreateFirstPartition();
    fixture.commitRecords(0, 2, 10);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"app-StreamThread-1-restore-consumer", "app-StateUpdater-12-restore-consumer"})
  void rejectsACheckpointInsideTheGap(String clientId) {
    SimulatedConsumer consumer = createConsumer(clientId, LOST_END_OFFSET);
    consumer.expectedError = Errors.OFFSET_OUT_OF_RANGE;

    consumer.fetchRecords();

    assertThat(consumer.positions).containsEntry(0, LOST_END_OFFSET);
  }

  @ParameterizedTest
  @CsvSource({
    "app-StateUpdater-1-restore-consumer, 0",
    "app-StreamThread-1-consumer, 3",
    "backup-restore-consumer, 3"
  })
  void crossesTheGapInARebuildOrForAnotherConsumer(String clientId, long startOffset) {
    SimulatedConsumer consumer = createConsumer(clientId, startOffset);
    consumer.maxBytes = 1;

    consumer.fetchRecords();
    long gapEndOffset = consumer.positions.get(0);
    SimulatedConsumer reconnected = createConsumer(clientId, gapEndOffset);
    reconnected.fetchRecords();

    assertThat(gapEndOffset).isGreaterThan(LOST_END_OFFSET);
    assertThat(reconnected.positions).containsEntry(0, gapEndOffset + 2);
  }

  private SimulatedConsumer createConsumer(String clientId, long startOffset) {
    SimulatedConsumer consumer = new SimulatedConsumer(fixture, 0);
    consumer.clientId = clientId;
    consumer.allowsGaps = true;
    consumer.positions.put(0, startOffset);
    return consumer;
  }
}
