package io.verdict.bench.workload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.verdict.bench.workload.Workload.Topic;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WorkloadTest {
  private static final Path WORKLOAD_DIRECTORY = Path.of("..", "workloads");
  private static final Path CHECKOUT_FILE = WORKLOAD_DIRECTORY.resolve("checkout");

  @Test
  void scalesEveryRate() {
    Workload workload =
        Workload.parse(Map.of("topics", "orders", "rate", "0s:0.5, 10s:2", "rate.scale", "1000"));

    assertThat(workload.rate().points())
        .map(RateSchedule.Point::rate)
        .containsExactly(500.0, 2000.0);
  }

  @Test
  void parsesEveryShippedWorkload() throws IOException {
    try (var files = Files.walk(WORKLOAD_DIRECTORY)) {
      for (Path file : files.filter(Files::isRegularFile).toList()) {
        assertThat(Workload.readFile(file, Map.of()).topics()).as(file.toString()).isNotEmpty();
      }
    }
    Workload checkout = Workload.readFile(CHECKOUT_FILE, Map.of());
    assertThat(checkout.topics().stream().mapToInt(Topic::partitionCount).sum()).isEqualTo(2000);
    assertThat(checkout.rate().getRate(checkout.warmup().toNanos())).isEqualTo(40_000);
    assertThat(checkout.checkouts().abortFraction()).isEqualTo(0.01);
  }

  @Test
  void acceptsByteOrderMarkLineEndingsSpacesAndCase(@TempDir Path directory) throws IOException {
    Path file = directory.resolve("workload");
    Files.writeString(
        file,
        """
        \uFEFFTopics = Orders \r
          TOPIC.Orders.Partitions=7\t\r
        Duration = 1.5 M\r
        idempotency.keys = FALSE\r
        consumer.mode: Group\r
        """);

    Workload workload = Workload.readFile(file, Map.of(" Producers ", " 3"));

    assertThat(workload.topics().get(0).name()).isEqualTo("bench-Orders");
    assertThat(workload.topics().get(0).partitionCount()).isEqualTo(7);
    assertThat(workload.duration()).isEqualTo(Duration.ofSeconds(90));
    assertThat(workload.checkouts().isKeyed()).isFalse();
    assertThat(workload.consumers().mode()).isEqualTo(Workload.ConsumerMode.GROUP);
    assertThat(workload.producers().count()).isEqualTo(3);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "producer.count | 3 | Unknown workload keys: [producer.count]",
        "topic.order.partitions | 3 | Unknown workload keys: [topic.order.partitions]",
        "producers | 0 | 'producers': expected an integer from 1",
        "producers | 99999999999999999999 | expected an integer from 1",
        "rate | 40,000 | 'rate': expected 'unlimited', a number, or TIME:RATE points",
        "rate | NaN | expected a number",
        "rate | 0 | expected a rate above 0",
        "rate | 5s:1, 1s:2 | is earlier than the previous one",
        "duration | 30 | 'duration': expected a duration such as",
        "duration | 1500ms | duration must be whole seconds",
        "topics | a, A | expected distinct topic names",
        "topic.stock.value.bytes | 8 | expected an integer from 28",
        "topic.stock.records | 5-2 | expected an integer from 5",
        "abandon.percent | 99 | must be below 100",
        "idempotency.keys | yes | expected one of [true, false]",
        "consumers | 2001 | exceeds the number of partitions"
      })
  void namesTheCauseOfInvalidInput(String key, String value, String expectedMessage) {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> Workload.readFile(CHECKOUT_FILE, Map.of(key, value)))
        .withMessageContaining(expectedMessage);
  }

  @ParameterizedTest
  @CsvSource({"0, 100", "10, 100", "15, 200", "20, 900", "99, 900"})
  void interpolatesRateAndAllowsSteps(int second, double expectedRate) {
    RateSchedule schedule = RateSchedule.parse("10s:100, 20s:300, 20s:900", 1);
    assertThat(schedule.getRate(Duration.ofSeconds(second).toNanos())).isEqualTo(expectedRate);
  }
}
