package io.verdict.server.coordinator.store;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Streams;
import io.verdict.runtime.KeyValueStore.Entry;
import io.verdict.server.coordinator.format.StoreSchema;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class WriteBufferTest {
  private static final HexFormat HEX = HexFormat.of();

  @ParameterizedTest
  @ValueSource(ints = {10, 300, 20_000})
  void behavesAsASortedMap(int keyCount) {
    Random random = new Random(keyCount);
    WriteBuffer buffer = new WriteBuffer();
    NavigableMap<String, String> expected = new TreeMap<>();
    for (int step = 1; step <= 20_000; step++) {
      byte[] key = drawKey(random, keyCount);
      byte[] value = new byte[random.nextInt(140)];
      random.nextBytes(value);
      buffer.putEntry(new Entry(key, value));
      expected.put(HEX.formatHex(key), HEX.formatHex(value));

      byte[] probe = drawKey(random, keyCount);
      byte[] found = buffer.getValue(probe);
      assertThat(found == null ? null : HEX.formatHex(found))
          .isEqualTo(expected.get(HEX.formatHex(probe)));
      if (step < 100 || step % 500 == 0) {
        assertThat(
                Streams.stream(buffer.iterateEntries(probe))
                    .map(
                        entry ->
                            Map.entry(HEX.formatHex(entry.key()), HEX.formatHex(entry.value())))
                    .toList())
            .isEqualTo(expected.tailMap(HEX.formatHex(probe)).entrySet().stream().toList());
      }
    }
  }

  /** Draws digests, colliding digests, and keys of other lengths and types. */
  private static byte[] drawKey(Random random, int keyCount) {
    int number = random.nextInt(keyCount);
    byte[] key = StoreSchema.encodeKey("order-" + number);
    switch (number % 7) {
      case 0 -> Arrays.fill(key, 1, 2 + number % 5, (byte) 0xAB);
      case 1 -> key = Arrays.copyOf(key, number % 20);
      case 2 -> key[0] = (byte) (number % 3);
      default -> {}
    }
    return key;
  }
}
