import java.time.Duration;
import java.util.Properties;
import org.apache.kafka.common.serialization.Serdes;
import org.apache.kafka.streams.KafkaStreams;
import org.apache.kafka.streams.KeyValue;
import org.apache.kafka.streams.StreamsBuilder;
import org.apache.kafka.streams.kstream.Grouped;
import org.apache.kafka.streams.kstream.KGroupedStream;
import org.apache.kafka.streams.kstream.Materialized;
import org.apache.kafka.streams.kstream.TimeWindows;

/**
 * Counts the "purchases" of each customer, in total and per day, and joins each total with the
 * table "customers". The arguments are bootstrap.servers and state.dir.
 */
public class CountingStreamsApplication {
  public static void main(String[] arguments) {
    StreamsBuilder builder = new StreamsBuilder();
    KGroupedStream<String, String> purchases =
        builder.<String, String>stream("purchases")
            .groupBy((purchase, customer) -> customer, Grouped.as("customer"));
    purchases
        .count(Materialized.as("totals"))
        .toStream()
        .join(builder.<String, String>table("customers"), (count, name) -> name + ":" + count)
        .to("totals");
    purchases
        .windowedBy(TimeWindows.ofSizeWithNoGrace(Duration.ofDays(1)))
        .count(Materialized.as("daily"))
        .toStream()
        .map((window, count) -> KeyValue.pair(window.key(), window.key() + ":" + count))
        .to("daily");

    Properties settings = new Properties();
    settings.put("application.id", "counter");
    settings.put("bootstrap.servers", arguments[0]);
    settings.put("state.dir", arguments[1]);
    settings.put("processing.guarantee", "exactly_once_v2");
    settings.put("default.key.serde", Serdes.StringSerde.class);
    settings.put("default.value.serde", Serdes.StringSerde.class);
    // Every count is emitted, and restarts, purges and compaction take seconds.
    settings.put("statestore.cache.max.bytes", 0);
    settings.put("group.instance.id", "counter");
    settings.put("repartition.purge.interval.ms", 100);
    settings.put("topic.segment.bytes", 1_024);
    new KafkaStreams(builder.build(), settings).start();
  }
}
