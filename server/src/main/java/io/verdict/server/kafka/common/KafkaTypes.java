package io.verdict.server.kafka.common;

import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import org.apache.kafka.common.Uuid;

/** Conversions between Kafka's types and ours. */
public final class KafkaTypes {
  private KafkaTypes() {}

  public static UUID toJavaUuid(Uuid id) {
    return new UUID(id.getMostSignificantBits(), id.getLeastSignificantBits());
  }

  public static Uuid toKafkaUuid(UUID id) {
    return new Uuid(id.getMostSignificantBits(), id.getLeastSignificantBits());
  }

  public static List<Integer> toList(int[] values) {
    return Arrays.stream(values).boxed().toList();
  }
}
