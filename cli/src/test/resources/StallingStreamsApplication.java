import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.kafka.common.serialization.Serdes;
import org.apache.kafka.streams.KafkaStreams;
import org.apache.kafka.streams.StreamsBuilder;
import org.apache.kafka.streams.StreamsConfig;
import org.apache.kafka.streams.kstream.KStream;

/**
 * Copies the topic "input" to "output" through a repartition topic. It exceeds the transaction
 * timeout once after each value that starts with "stall". The argument is bootstrap.servers.
 */
public class StallingStreamsApplication {
  private static final int TRANSACTION_TIMEOUT_MILLIS = 2_000;
  private static final Set<String> STALLED_VALUES = ConcurrentHashMap.newKeySet();

  public static void main(String[] arguments) {
    StreamsBuilder builder = new StreamsBuilder();
    KStream<String, String> records = builder.<String, String>stream("input").repartition();
    records.to("output");
    records
        .peek((key, value) -> stallOnce(value))
        .filter((key, value) -> value.equals("stall-before-send"))
        .to("output");
    Map<String, Object> settings =
        Map.of(
            "application.id",
            "copier",
            "bootstrap.servers",
            arguments[0],
            "processing.guarantee",
            "exactly_once_v2",
            "transaction.timeout.ms",
            TRANSACTION_TIMEOUT_MILLIS,
            "default.key.serde",
            Serdes.StringSerde.class,
            "default.value.serde",
            Serdes.StringSerde.class);
    new KafkaStreams(builder.build(), new StreamsConfig(settings)).start();
  }

  private static void stallOnce(String value) {
    if (value.startsWith("stall") && STALLED_VALUES.add(value)) {
      try {
        Thread.sleep(2 * TRANSACTION_TIMEOUT_MILLIS);
      } catch (InterruptedException interruption) {
        throw new IllegalStateException(interruption);
      }
    }
  }
}
