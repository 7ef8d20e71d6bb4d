package io.verdict.bench.report;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.verdict.protocol.message.TraceMessage.Stage;
import io.verdict.protocol.message.TraceMessage.TraceEvent;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

class CriticalPathTest {
  private static final int SLOW_WRITE = 7;
  private static final int SLOW_READ = 8;

  private final List<TraceEvent> events =
      new ArrayList<>(
          List.of(
              createEvent(Stage.WRITE_SENT, SLOW_WRITE, 3),
              createEvent(Stage.WRITE_SENT, SLOW_READ, 3),
              createEvent(Stage.WRITE_RECEIVED, SLOW_READ, 4),
              createEvent(Stage.WRITE_DURABLE, SLOW_READ, 5),
              createEvent(Stage.WRITE_SENT, SLOW_WRITE, 6),
              createEvent(Stage.WRITE_RECEIVED, SLOW_WRITE, 10),
              createEvent(Stage.WRITE_DURABLE, SLOW_WRITE, 15),
              createEvent(Stage.VOTE_SENT, 0, 21),
              createEvent(Stage.VOTE_RECEIVED, 0, 28),
              createEvent(Stage.KEY_CHECKED, TraceEvent.NO_GROUP, 36),
              createEvent(Stage.DECIDED, TraceEvent.NO_GROUP, 45),
              createEvent(Stage.PUSH_SENT, SLOW_READ, 55),
              createEvent(Stage.PUSH_RECEIVED, SLOW_READ, 66),
              createEvent(Stage.READABLE, SLOW_READ, 78),
              createEvent(Stage.FETCHED, SLOW_READ, 91)));

  @Test
  void followsTheSlowestWriteAndTheLastDelivery() {
    assertThat(describePath())
        .isEqualTo(
            "APPLICATION_QUEUE=1 CLIENT_QUEUE=2 WRITE_RESENDS=3 TO_PARTITION=4"
                + " PARTITION_REPLICATION=5 VOTE_PACING=6 TO_SHARD=7 KEY_LOOKUP=8"
                + " SHARD_REPLICATION=9 PUSH_PACING=10 PUSH=11 EARLIER_TRANSACTIONS=12"
                + " FETCH_WAIT=13 FETCH_RESPONSE=14");
  }

  @Test
  void leavesBothSidesOfAMissingProbeUnexplained() {
    events.removeIf(event -> event.stage() == Stage.KEY_CHECKED);

    assertThat(describePath()).contains("TO_SHARD=7 PUSH_PACING=10").endsWith("UNEXPLAINED=17");
  }

  private String describePath() {
    CriticalPath path =
        new CriticalPath(events, 0, SECONDS.toNanos(1), SECONDS.toNanos(105), SLOW_READ);
    return Arrays.stream(CriticalPath.Segment.values())
        .filter(segment -> path.getNanos(segment) != 0)
        .map(segment -> segment + "=" + NANOSECONDS.toSeconds(path.getNanos(segment)))
        .collect(Collectors.joining(" "));
  }

  private static TraceEvent createEvent(Stage stage, int groupId, long seconds) {
    return new TraceEvent(stage, 1, groupId, SECONDS.toNanos(seconds), 0, 0);
  }
}
