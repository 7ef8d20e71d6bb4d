package io.verdict.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.awaitility.Awaitility.await;

import io.verdict.cli.HttpProbe.Reply;
import java.net.http.HttpClient;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.time.format.DateTimeFormatter;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A key's age over HTTP, while wall clocks are slow. Node 1 is the controller. */
class HttpKeyAgeIT {
  private static final Duration RETENTION = Duration.ofDays(1);

  @Test
  void withholdsAnExpiredKeyAlthoughTheNodesClockIsSlow() throws Exception {
    try (FaultFixture fixture =
        FaultFixture.startCluster(
            1, Map.of("key.retention.ms", Long.toString(RETENTION.toMillis())))) {
      HttpProbe broker =
          new HttpProbe(HttpClient.newHttpClient(), fixture.getNode(2).readHttpUrl(), List.of());
      assertThat(
              fixture
                  .cluster()
                  .runClientCommand("topic", "create", "orders", "--partitions=1")
                  .exitCode())
          .isZero();
      await()
          .atMost(Duration.ofMinutes(1))
          .until(() -> commitKey(broker, "first", Instant.now()).statusCode() == 200);
      Instant expiredTime = Instant.now().minus(RETENTION.plusHours(1));

      // The controller's clock is the only one that shows the key's age.
      fixture.injectFault("clock-skew target=1 min=2h max=2h for=10m");
      Instant shiftedTime = expiredTime.plus(Duration.ofHours(2));
      await()
          .atMost(Duration.ofSeconds(20))
          .until(
              () ->
                  broker.getPath("/v1/lookup?key=old&key_created_at=" + shiftedTime).statusCode()
                      == 410);
      assertThat(commitKey(broker, "old", shiftedTime).getField("reason")).isEqualTo("EXPIRED");
      Instant controllerTime = Instant.now().plus(Duration.ofHours(2));
      assertThat(Instant.parse(broker.lookupKey("old").getField("horizon")))
          .isCloseTo(controllerTime.minus(RETENTION), within(10, ChronoUnit.MINUTES));
      assertThat(commitKey(broker, "new", controllerTime).statusCode()).isEqualTo(200);

      // Every node's clock is behind the requester's.
      ZonedDateTime requesterTime = ZonedDateTime.now(ZoneOffset.UTC).plusDays(2);
      HttpProbe dated =
          broker.withHeader("Date", DateTimeFormatter.RFC_1123_DATE_TIME.format(requesterTime));
      assertThat(commitKey(dated, "old", Instant.now()).getField("reason")).isEqualTo("EXPIRED");
      assertThat(commitKey(broker, "future", requesterTime.toInstant()).getField("reason"))
          .isEqualTo("EXPIRED");
      assertThat(commitKey(dated, "future", requesterTime.toInstant()).statusCode()).isEqualTo(200);
    }
  }

  private static Reply commitKey(HttpProbe node, String key, Instant creationTime)
      throws Exception {
    return node.postCommit(
        "{'key': '%s', 'key_created_at': '%s', 'records': [{'topic': 'orders', 'value': ''}]}"
            .formatted(key, creationTime)
            .replace('\'', '"'));
  }
}
