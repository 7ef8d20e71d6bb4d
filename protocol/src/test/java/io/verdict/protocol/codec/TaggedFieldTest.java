package io.verdict.protocol.codec;

import static io.verdict.protocol.net.Versions.V3;
import static io.verdict.protocol.net.Versions.V4;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.verdict.protocol.InvariantViolation;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TaggedFieldTest {
  private static final Codec<OldOrder> OLD_CODEC = Codec.of(OldOrder.class);
  private static final Codec<Order> CODEC = Codec.of(Order.class);

  private static final OldOrder OLD_ORDER =
      new OldOrder(7, List.of(new OldItem("a"), new OldItem("b"), new OldItem("c")));
  private static final Order ORDER =
      new Order(
          7,
          List.of(
              new Item("a", 0, null),
              new Item("b", 300, new Item("gift", 1, null)),
              new Item("c", 2, null)),
          true,
          new UUID(1, 2));

  private record OldItem(String name) {}

  private record OldOrder(int id, List<OldItem> items) {}

  private record Item(
      String name, @TaggedField(0) long count, @TaggedField(5) @Nullable Item gift) {}

  private record Order(
      int id,
      List<Item> items,
      @TaggedField(1) boolean isUrgent,
      @TaggedField(2) @Nullable UUID customerId) {}

  private enum Color {
    RED,
    GREEN
  }

  private record Options(
      @TaggedField(0) short small,
      @TaggedField(1) int medium,
      @TaggedField(2) String text,
      @TaggedField(3) byte[] bytes,
      @TaggedField(4) List<String> names,
      @TaggedField(5) Map<String, Long> counts,
      @TaggedField(6) Color color,
      @TaggedField(7) @Nullable Long limit) {}

  @Test
  void preservesTheFieldsOfNestedRecords() {
    assertThat(CODEC.decode(CODEC.encode(ORDER, V4))).isEqualTo(ORDER);
    assertThat(CODEC.encodeLargeValue(ORDER, V4)).isEqualTo(CODEC.encode(ORDER, V4));
  }

  @Test
  void appendsAfterEarlierValues() {
    ByteWriter writer = new ByteWriter();
    CODEC.encode(ORDER, V4, writer);
    int firstSize = writer.getSize();
    CODEC.encode(ORDER, V4, writer);

    assertThat(CODEC.decode(writer.getArray(), 0, firstSize)).isEqualTo(ORDER);
    assertThat(CODEC.decode(writer.getArray(), firstSize, firstSize)).isEqualTo(ORDER);
  }

  @Test
  void encodesToStableBytes() {
    Order order = new Order(7, List.of(new Item("a", 300, null)), true, null);
    assertThat(HexFormat.of().formatHex(CODEC.encode(order, V4)))
        .isEqualTo("ff0009" + "000002d804" + "01010101" + "0e010161");
  }

  @Test
  void absentFieldsTakeNoBytes() {
    byte[] released = OLD_CODEC.encode(OLD_ORDER);
    Order order = CODEC.decode(released);

    assertThat(order)
        .isEqualTo(
            new Order(
                7,
                List.of(new Item("a", 0, null), new Item("b", 0, null), new Item("c", 0, null)),
                false,
                null));
    assertThat(CODEC.encode(order, V4)).isEqualTo(released);
    assertThat(CODEC.encode(order)).isEqualTo(released);
  }

  @Test
  void fieldsOfEachTypeHaveAnAbsentValue() {
    Codec<Options> codec = Codec.of(Options.class);
    Options absent =
        new Options((short) 0, 0, "", new byte[0], List.of(), Map.of(), Color.RED, null);
    Options present =
        new Options((short) 1, -1, "a", new byte[1], List.of(""), Map.of("", 0L), Color.GREEN, 0L);

    assertThat(codec.encode(absent, V4)).containsExactly(0);
    for (Options options : List.of(absent, present)) {
      assertThat(codec.decode(codec.encode(options, V4)))
          .usingRecursiveComparison()
          .isEqualTo(options);
    }
  }

  @Test
  void skipsUnknownTags() {
    record PartialOrder(int id, List<OldItem> items, @TaggedField(2) @Nullable UUID customerId) {}
    byte[] encoded = CODEC.encode(ORDER, V4);

    assertThat(OLD_CODEC.decode(encoded)).isEqualTo(OLD_ORDER);
    assertThat(Codec.of(PartialOrder.class).decode(encoded))
        .isEqualTo(new PartialOrder(7, OLD_ORDER.items(), ORDER.customerId()));
  }

  @Test
  void omitsFieldsForVersion3() {
    assertThat(CODEC.encode(ORDER, V3)).isEqualTo(OLD_CODEC.encode(OLD_ORDER));
    assertThat(CODEC.encodeLargeValue(ORDER, V3)).isEqualTo(OLD_CODEC.encode(OLD_ORDER));
  }

  @Test
  void refusesFieldsForAnUnknownVersion() {
    assertThatThrownBy(() -> CODEC.encode(ORDER))
        .isInstanceOf(InvariantViolation.class)
        .hasMessageContaining("needs the reader's version");
    assertThatThrownBy(() -> CODEC.encodeLargeValue(ORDER)).isInstanceOf(InvariantViolation.class);
  }

  @Test
  void valueThatCanStartWithTheMarkerHasNoFields() {
    record Identity(UUID id, @TaggedField(0) int generation) {}
    Codec<Identity> codec = Codec.of(Identity.class);
    Identity identity = new Identity(new UUID(0xFF00L << 48, 0), 0);

    assertThat(codec.decode(codec.encode(identity, V4))).isEqualTo(identity);
    assertThatThrownBy(() -> codec.encode(new Identity(identity.id(), 1), V4))
        .hasMessageContaining("cannot have tagged fields");
  }

  @Test
  void rejectsUnsupportedDeclarations() {
    record Untagged(@TaggedField(0) int first, int second) {}
    record Repeated(@TaggedField(1) int first, @TaggedField(1) int second) {}
    record Required(@TaggedField(0) OldItem item) {}
    assertThatThrownBy(() -> Codec.of(Untagged.class)).hasMessageContaining("Untagged.second");
    assertThatThrownBy(() -> Codec.of(Repeated.class)).hasMessageContaining("Repeated.second");
    assertThatThrownBy(() -> Codec.of(Required.class)).hasMessageContaining("must be @Nullable");
  }

  @ParameterizedTest
  @CsvSource({
    "ff007f0e00, outside the range",
    "ff0003000901 0e00, outside the range",
    "ff00080009010100090101 0e00, not in ascending order",
    "ff00050001020100 0e00, unexpected bytes follow tagged field",
    "ff000400010102 0e00, outside the range"
  })
  void rejectsMalformedSections(String hex, String expectedMessage) {
    assertThatThrownBy(() -> CODEC.decode(HexFormat.of().parseHex(hex.replace(" ", ""))))
        .isInstanceOf(MalformedDataException.class)
        .hasMessageContaining(expectedMessage);
  }

  @Test
  void rejectsEveryTruncation() {
    byte[] encoded = CODEC.encode(ORDER, V4);
    for (int length = 0; length < encoded.length; length++) {
      byte[] prefix = Arrays.copyOf(encoded, length);
      assertThatThrownBy(() -> CODEC.decode(prefix)).isInstanceOf(MalformedDataException.class);
    }
  }

  @Test
  void boundsNestingThroughFields() {
    Item item = null;
    for (int depth = 0; depth < 40; depth++) {
      item = new Item("", 0, item);
    }
    byte[] encoded = CODEC.encode(new Order(7, List.of(item), false, null), V4);
    assertThatThrownBy(() -> CODEC.decode(encoded)).hasMessageContaining("nested deeper");
  }

  @Property
  void throwsOnlyMalformedDataForCorruptInput(@ForAll int position, @ForAll byte replacement) {
    byte[] encoded = CODEC.encode(ORDER, V4);
    encoded[Math.floorMod(position, encoded.length)] = replacement;
    Throwable failure = catchThrowable(() -> CODEC.decode(encoded));
    if (failure != null) {
      assertThat(failure).isInstanceOf(MalformedDataException.class);
    }
  }
}
