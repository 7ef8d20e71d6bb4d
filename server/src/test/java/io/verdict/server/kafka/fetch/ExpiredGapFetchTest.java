package io.verdict.server.kafka.fetch;

import static org.assertj.core.api.Assertions.assertThat;

import io.verdict.protocol.metadata.AdminOperation.ConfigureTopic;
import io.verdict.server.kafka.connection.KafkaLoop;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Retention has moved the log start to the end of an offset gap. */
class ExpiredGapFetchTest {
  private final FetchFixture fixture = new FetchFixture();
  private KafkaLoop loop;
  private long gapEndOffset;

  @BeforeEach
  void expireGap() {
    fixture.recreateFirstPartition();
    loop = fixture.kafkaNode.getResources().getLoop(0);
    gapEndOffset = expireRecordsAbove(0);
    fixture.commitRecords(0, 2, 10);
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 3})
  void positionInTheGapGetsEveryLaterRecord(long startOffset) {
    SimulatedConsumer consumer = createConsumer(startOffset);

    consumer.fetchRecords();

    assertThat(consumer.positions).containsEntry(0, gapEndOffset + 2);
  }

  @Test
  void positionInTheGapExpiresWithTheNextRecord() {
    expireRecordsAbove(gapEndOffset);

    assertOutOfRange(createConsumer(3));
  }

  @Test
  void streamsCheckpointInsideTheGapStaysInvalid() {
    SimulatedConsumer consumer = createConsumer(3);
    consumer.clientId = "app-StreamThread-1-restore-consumer";

    assertOutOfRange(consumer);
  }

  private static void assertOutOfRange(SimulatedConsumer consumer) {
    long startOffset = consumer.positions.get(0);
    consumer.expectedError = Errors.OFFSET_OUT_OF_RANGE;
    consumer.fetchRecords();
    assertThat(consumer.positions).containsEntry(0, startOffset);
  }

  /** Returns the new log start offset. */
  private long expireRecordsAbove(long offset) {
    setRetention("1000");
    fixture.simulator.runUntil(() -> getLogStartOffset() > offset, Duration.ofMinutes(2));
    setRetention("-1");
    return getLogStartOffset();
  }

  private void setRetention(String millis) {
    fixture.performOperation(
        new ConfigureTopic(FetchFixture.TOPIC, Map.of("retention.ms", millis), List.of()));
  }

  private long getLogStartOffset() {
    return loop.getPartition(getGroupId()).getLogStartOffset();
  }

  private int getGroupId() {
    return loop.getMetadata().getTopic(FetchFixture.TOPIC).groupIds()[0];
  }

  private SimulatedConsumer createConsumer(long startOffset) {
    SimulatedConsumer consumer = new SimulatedConsumer(fixture, 0);
    consumer.allowsGaps = true;
    consumer.positions.put(0, startOffset);
    return consumer;
  }
}
