package io.verdict.bench.workload;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.verdict.testkit.history.Event.Delivery;
import java.util.Map;
import java.util.stream.LongStream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.junit.jupiter.api.Test;

class PayloadsTest {
  private final Workload workload =
      Workload.parse(
          Map.of(
              "topics", "orders, stock",
              "topic.stock.key.distribution", "zipf",
              "topic.stock.key.count", "4"));
  private final Payloads payloads = new Payloads(workload, 77);

  @Test
  void recognizesItsOwnRecordsAndEveryAlteration() {
    var sent = payloads.createRecords(5, 2, "order").get(1);
    var received = new ConsumerRecord<>("stock", 3, 40, sent.key(), sent.value());
    Delivery intact = new Delivery(9, 5, 2, 1, 6, 7, 1, 3, 40, true);

    assertThat(payloads.parseDelivery(received, 1, 6, 7, 9)).isEqualTo(intact);
    assertThat(new Payloads(workload, 78).parseDelivery(received, 1, 6, 7, 9)).isNull();
    assertThat(isIntact(received, 0)).isFalse();
    for (byte[] bytes : new byte[][] {sent.key(), sent.value()}) {
      for (int index = 0; index < bytes.length; index++) {
        bytes[index] ^= 1;
        assertThat(isIntact(received, 1)).isFalse();
        bytes[index] ^= 1;
      }
    }
  }

  @Test
  void drawsZipfKeys() {
    long hottestKeyCount =
        LongStream.range(0, 25_000)
            .mapToObj(id -> new String(payloads.createRecords(id, 0, "o").get(1).key(), US_ASCII))
            .filter("product-0"::equals)
            .count();
    // The weights are 1, 1/2, 1/3 and 1/4, so the first key has 12/25 of the total.
    assertThat(hottestKeyCount).isCloseTo(12_000, withinPercentage(3));
  }

  @Test
  void givesTheHotKeyItsShare() {
    Payloads skewed =
        new Payloads(
            Workload.parse(Map.of("topics", "stock", "topic.stock.key.hot.percent", "12")), 1);

    long hotKeyCount =
        LongStream.range(0, 50_000)
            .mapToObj(id -> new String(skewed.createRecords(id, 0, "o").get(0).key(), US_ASCII))
            .filter("product-hot"::equals)
            .count();
    assertThat(hotKeyCount).isCloseTo(6_000, withinPercentage(5));
  }

  private boolean isIntact(ConsumerRecord<byte[], byte[]> record, int topicIndex) {
    Delivery delivery = payloads.parseDelivery(record, topicIndex, 0, 0, 0);
    return delivery != null && delivery.intact();
  }
}
