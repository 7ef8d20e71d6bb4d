package io.verdict.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.verdict.protocol.codec.Codec;
import io.verdict.protocol.codec.MalformedDataException;
import io.verdict.protocol.net.Versions;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Fuzzes every codec of the server and the protocol: messages, log entries and snapshots. */
class DecoderFuzzTest {
  private static final int INPUT_COUNT = 20_000;

  private final Random random = new Random(Long.getLong("fuzz.seed", 1));

  @Test
  void decodesOrThrowsMalformedData() throws IOException, IllegalAccessException {
    Map<String, Codec<?>> codecs = CodecFinder.findCodecs();
    assertThat(codecs)
        .containsKeys("Handshake.CODEC", "MessageCodec.INSTANCE", "MetadataRecord.CODEC");
    codecs.forEach(
        (name, codec) ->
            assertThat(fuzzCodec(codec)).as("Inputs that %s accepted", name).isPositive());
  }

  /** Mutates accepted inputs too, which reaches nested fields. Returns how many were accepted. */
  private <T> int fuzzCodec(Codec<T> codec) {
    List<byte[]> accepted = new ArrayList<>();
    for (int count = 0; count < INPUT_COUNT; count++) {
      byte[] parent =
          accepted.isEmpty() || random.nextInt(4) == 0
              ? new byte[0]
              : accepted.get(random.nextInt(accepted.size()));
      byte[] input =
          Arrays.copyOf(
              parent, Math.max(0, parent.length + random.nextInt(parent.length == 0 ? 64 : 8) - 2));
      for (int changeCount = random.nextInt(4);
          changeCount > 0 && input.length > 0;
          changeCount--) {
        int index =
            random.nextBoolean()
                ? random.nextInt(Math.min(2, input.length))
                : random.nextInt(input.length);
        input[index] = (byte) (random.nextBoolean() ? random.nextInt(4) : random.nextInt());
      }
      T value = decodeInput(codec, input);
      if (value != null) {
        byte[] encoded = codec.encode(value, Versions.LATEST);
        assertThat(codec.encode(codec.decode(encoded), Versions.LATEST)).isEqualTo(encoded);
        accepted.add(input);
      }
    }
    return accepted.size();
  }

  private static <T> @Nullable T decodeInput(Codec<T> codec, byte[] input) {
    try {
      return codec.decode(input);
    } catch (MalformedDataException expected) {
      return null;
    }
  }
}
