package io.verdict.protocol.codec;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.verdict.protocol.InvariantViolation;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@SuppressWarnings("UnusedNestedClass") // The codec finds permitted records by reflection.
class CodecTest {
  private static final Codec<Node> CODEC = Codec.of(Node.class);

  private enum Color {
    RED,
    GREEN
  }

  private sealed interface Node {}

  private sealed interface Leaf extends Node {}

  @Tag(0)
  private record Empty() implements Leaf {}

  @Tag(1)
  private record Scalars(
      boolean flag,
      byte tiny,
      short small,
      int medium,
      long large,
      double real,
      String text,
      UUID id)
      implements Leaf {}

  @Tag(2)
  private record Positive(int value) implements Leaf {
    Positive {
      InvariantViolation.check(value > 0, "value=%d is not positive", value);
    }
  }

  @Tag(3)
  private record Link(@Nullable Node next) implements Node {}

  @Tag(4)
  private record Label(String text, Color color) implements Leaf {}

  @Tag(5)
  private record Counts(Map<Integer, Long> counts) implements Leaf {}

  @Tag(200)
  private record Containers(
      byte @Nullable [] bytes,
      int[] ints,
      long[] longs,
      List<List<Node>> children,
      Map<String, @Nullable Color> colors,
      @Nullable Long count,
      @Nullable List<byte[]> chunks)
      implements Node {}

  @Property
  void preservesScalars(
      @ForAll boolean flag,
      @ForAll byte tiny,
      @ForAll short small,
      @ForAll int medium,
      @ForAll long large,
      @ForAll double real,
      @ForAll String text) {
    Scalars expected =
        new Scalars(flag, tiny, small, medium, large, real, text, new UUID(large, medium));
    assertThat(CODEC.decode(CODEC.encode(expected))).isEqualTo(expected);
  }

  @Test
  void codesVarintsOfEveryLength() {
    for (int bitCount = 0; bitCount < Long.SIZE; bitCount++) {
      long bit = 1L << bitCount;
      for (long value :
          new long[] {bit, bit - 1, -bit, -bit - 1, 0x5A3C96E1D2B4780FL >> bitCount}) {
        ByteBuffer expected = ByteBuffer.allocate(20);
        long zigzag = value << 1 ^ value >> 63;
        for (; zigzag >>> 7 != 0; zigzag >>>= 7) {
          expected.put((byte) (zigzag | 0x80));
        }
        expected.put((byte) zigzag);
        int byteCount = expected.position();
        ByteWriter writer = new ByteWriter();
        writer.writeLong(value);
        assertThat(writer.copyBytes()).isEqualTo(Arrays.copyOf(expected.array(), byteCount));

        Arrays.fill(expected.array(), byteCount, expected.capacity(), (byte) 0xFF);
        for (int length = byteCount; length <= expected.capacity(); length++) {
          ByteReader reader = new ByteReader(expected.array(), 0, length);
          assertThat(reader.readLong()).isEqualTo(value);
          assertThat(reader.getRemainingBytes()).isEqualTo(length - byteCount);
        }
        ByteReader truncated = new ByteReader(expected.array(), 0, byteCount - 1);
        assertThatThrownBy(truncated::readLong).isInstanceOf(MalformedDataException.class);
      }
    }
  }

  @Test
  void preservesContainersAndMapOrder() {
    Containers expected = createContainers();
    Containers actual = (Containers) CODEC.decode(CODEC.encode(expected));
    assertThat(actual).usingRecursiveComparison().isEqualTo(expected);
    assertThat(actual.colors().keySet()).containsExactly("z", "a");
  }

  @Test
  void preservesNullComponents() {
    Containers expected =
        new Containers(null, new int[0], new long[0], List.of(), Map.of(), null, null);
    assertThat(CODEC.decode(CODEC.encode(expected))).usingRecursiveComparison().isEqualTo(expected);
  }

  @Test
  void encodesToStableBytes() {
    assertThat(HexFormat.of().formatHex(CODEC.encode(new Link(new Label("ab", Color.GREEN)))))
        .isEqualTo("03010402616201");
    assertThat(HexFormat.of().formatHex(CODEC.encode(new Positive(300)))).isEqualTo("02d804");
  }

  @Test
  void decodesFromByteBuf() {
    ByteBuf buffer = Unpooled.wrappedBuffer(CODEC.encode(new Positive(7)));
    assertThat(CODEC.decode(buffer)).isEqualTo(new Positive(7));
    assertThat(buffer.isReadable()).isFalse();
  }

  @ParameterizedTest
  @CsvSource({
    "06, has no tag 6",
    "000000, unexpected bytes",
    "0200, value=0 is not positive",
    "028080808010, outside the range",
    "02ffffffffffffffffff7f, outside the range",
    "0302, outside the range",
    "04ffffffff07, outside the range",
    "0401ff00, not valid UTF-8",
    "040002, outside the range",
    "050202020204, repeats a key"
  })
  void rejectsMalformedInput(String hex, String expectedMessage) {
    assertThatThrownBy(() -> CODEC.decode(HexFormat.of().parseHex(hex)))
        .isInstanceOf(MalformedDataException.class)
        .hasMessageContaining(expectedMessage);
  }

  @Test
  void rejectsEveryTruncation() {
    byte[] encoded = CODEC.encode(createContainers());
    for (int length = 0; length < encoded.length; length++) {
      byte[] prefix = Arrays.copyOf(encoded, length);
      assertThatThrownBy(() -> CODEC.decode(prefix)).isInstanceOf(MalformedDataException.class);
    }
  }

  @Test
  void rejectsUnboundedNesting() {
    byte[] encoded = HexFormat.of().parseHex("0301".repeat(100_000));
    assertThatThrownBy(() -> CODEC.decode(encoded))
        .isInstanceOf(MalformedDataException.class)
        .hasMessageContaining("nested deeper");
  }

  @Property
  void throwsOnlyMalformedDataForCorruptInput(@ForAll int position, @ForAll byte replacement) {
    byte[] encoded = CODEC.encode(createContainers());
    encoded[Math.floorMod(position, encoded.length)] = replacement;
    Throwable failure = catchThrowable(() -> CODEC.decode(encoded));
    if (failure != null) {
      assertThat(failure).isInstanceOf(MalformedDataException.class);
    }
  }

  @Test
  void recoversFromFailedEncoding() {
    assertThatThrownBy(() -> CODEC.encode(new Label("text", null)))
        .isInstanceOf(InvariantViolation.class);
    assertThat(CODEC.decode(CODEC.encode(new Empty()))).isEqualTo(new Empty());
  }

  private sealed interface Ambiguous {
    @Tag(1)
    record First() implements Ambiguous {}

    @Tag(1)
    record Second() implements Ambiguous {}
  }

  @Test
  void rejectsUnsupportedDeclarations() {
    record Unordered(Set<String> names) {}
    assertThatThrownBy(() -> Codec.of(Unordered.class)).hasMessageContaining("Unordered.names");
    assertThatThrownBy(() -> Codec.of(Ambiguous.class)).hasMessageContaining("unique");
  }

  @Test
  void describesSchema() {
    assertThat(CODEC.describeSchema().lines())
        .contains(
            "CodecTest.Color = enum(RED, GREEN)",
            "CodecTest.Link = record(CodecTest.Node? next)",
            "CodecTest.Counts = record(Map<int, long> counts)");
  }

  private static Containers createContainers() {
    Map<String, @Nullable Color> colors = new LinkedHashMap<>();
    colors.put("z", Color.GREEN);
    colors.put("a", null);
    return new Containers(
        new byte[] {1, -1},
        new int[] {Integer.MIN_VALUE, 0},
        new long[] {Long.MIN_VALUE, Long.MAX_VALUE},
        List.of(List.of(new Empty(), new Link(new Positive(1))), List.of()),
        colors,
        5L,
        List.of(new byte[3]));
  }
}
