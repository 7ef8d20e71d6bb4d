package io.verdict.simulation;

import static java.util.Objects.requireNonNull;

import io.verdict.server.kafka.connection.KafkaConnection;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import org.apache.kafka.common.protocol.ApiKeys;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Sends requests whose keys collide in Kafka's hash tables. Each case takes many minutes if a table
 * grows, so the timeout only ends a test that would not finish.
 */
@Timeout(value = 90, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class CollidingKeysTest {
  private static final int PARTITION_COUNT = 40_000;

  private final Scenario scenario = Scenario.startCluster(1, 3, 1);
  private int responseCount;

  @Test
  void answersProduce() {
    ByteBuffer frame =
        createFrame(ApiKeys.PRODUCE, 8)
            .putShort((short) -1)
            .putShort((short) 1)
            .putInt(30_000)
            .putInt(1_000);
    for (int index = 0; index < 1_000; index++) {
      putCollidingName(frame, index).putInt(0);
    }
    sendRequests(frame.flip(), 500);
  }

  @Test
  void answersMetadata() {
    ByteBuffer frame = createFrame(ApiKeys.METADATA, 1).putInt(10_000);
    for (int index = 0; index < 10_000; index++) {
      putCollidingName(frame, index);
    }
    sendRequests(frame.flip(), 1);
  }

  /**
   * A client retries these requests unchanged, so they must admit every topic of a cluster. The
   * repetitions take minutes if each takes quadratic time.
   */
  @ParameterizedTest
  @CsvSource({
    "PRODUCE, false",
    "PRODUCE, true",
    "ADD_PARTITIONS_TO_TXN, false",
    "OFFSET_FOR_LEADER_EPOCH, false",
    "DELETE_RECORDS, false"
  })
  void answersARequestForTheLargestNumberOfTopics(ApiKeys api, boolean areNamesEqual) {
    ByteBuffer frame =
        switch (api) {
          case PRODUCE -> createFrame(api, 8).putShort((short) -1).putShort((short) 1).putInt(1);
          case ADD_PARTITIONS_TO_TXN ->
              putCollidingName(createFrame(api, 0), 0).putLong(1).putShort((short) 0);
          default -> createFrame(api, api.oldestVersion());
        };
    frame.putInt(10_000);
    for (int index = 0; index < 10_000; index++) {
      putCollidingName(frame, areNamesEqual ? 0 : index).putInt(0);
    }
    if (api == ApiKeys.DELETE_RECORDS) {
      frame.putInt(30_000);
    }
    frame.flip();
    for (int count = 0; count < 500; count++) {
      sendRequests(frame, 1);
    }
  }

  @Test
  void answersCreateTopics() {
    ByteBuffer frame =
        putCollidingName(createFrame(ApiKeys.CREATE_TOPICS, 2).putInt(1), 0)
            .putInt(1)
            .putShort((short) 1)
            .putInt(0)
            .putInt(999);
    for (int index = 0; index < 999; index++) {
      putCollidingName(frame, index).putShort((short) 0);
    }
    sendRequests(frame.putInt(30_000).put((byte) 1).flip(), 500);
  }

  @Test
  void answersDeleteRecords() {
    ByteBuffer frame =
        putCollidingName(createFrame(ApiKeys.DELETE_RECORDS, 0).putInt(1), 0)
            .putInt(PARTITION_COUNT);
    for (int count = 0; count < PARTITION_COUNT; count++) {
      frame.putInt(0).putLong(0);
    }
    sendRequests(frame.putInt(30_000).flip(), 1);
  }

  @Test
  void answersOffsetDelete() {
    ByteBuffer frame = putCollidingName(createFrame(ApiKeys.OFFSET_DELETE, 0), 0).putInt(1);
    putCollidingName(frame, 0).putInt(PARTITION_COUNT);
    for (int index = 0; index < PARTITION_COUNT; index++) {
      frame.putInt(index * 49_151); // One capacity of a growing table.
    }
    sendRequests(frame.flip(), 1);
  }

  private static ByteBuffer createFrame(ApiKeys api, int version) {
    return ByteBuffer.allocate(1 << 20)
        .putShort(api.id)
        .putShort((short) version)
        .putInt(1)
        .putShort((short) -1);
  }

  /** "Aa" and "BB" have the same hash code. */
  private static ByteBuffer putCollidingName(ByteBuffer frame, int index) {
    frame.putShort((short) 28);
    for (int bit = 0; bit < 14; bit++) {
      frame.put(((index >> bit) % 2 == 0 ? "Aa" : "BB").getBytes(StandardCharsets.US_ASCII));
    }
    return frame;
  }

  private void sendRequests(ByteBuffer frame, int count) {
    responseCount = 0;
    SimulatedNode broker = scenario.cluster.brokers.get(0);
    broker
        .getLoops()
        .get(0)
        .context()
        .loop()
        .execute(
            () -> {
              KafkaConnection connection =
                  requireNonNull(broker.getKafkaNode().openConnection(0, new CountingTransport()));
              for (int index = 0; index < count; index++) {
                connection.receiveRequest(frame.duplicate());
              }
            });
    scenario.waitUntil(Duration.ofMinutes(1), () -> responseCount == count);
  }

  private final class CountingTransport extends UnboundedKafkaTransport {
    @Override
    public void sendResponse(ByteBuffer response) {
      responseCount++;
    }

    @Override
    public void close() {
      throw new AssertionError("The request was refused");
    }
  }
}
