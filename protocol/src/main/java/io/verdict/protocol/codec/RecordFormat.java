package io.verdict.protocol.codec;

import io.verdict.protocol.InvariantViolation;
import java.lang.reflect.RecordComponent;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import org.jspecify.annotations.Nullable;

/** A record's untagged components in declaration order, or one zero byte if it has none. */
final class RecordFormat implements Format {
  private final String name;
  final Class<?> type;
  final List<Component> components = new ArrayList<>();

  private int untaggedCount;
  private int lastTag = -1;

  /** Generated on first use. It is immutable, so threads may race to set it. */
  private @Nullable RecordCoder coder;

  record Component(RecordComponent declaration, Format format) {}

  RecordFormat(String name, Class<?> type) {
    this.name = name;
    this.type = type;
  }

  /** Components are added after construction because a record may contain its own type. */
  void addComponent(RecordComponent declaration, Format format) {
    if (format instanceof TaggedFieldFormat field && field.tag() > lastTag) {
      lastTag = field.tag();
    } else if (lastTag < 0) {
      untaggedCount++;
    } else {
      throw new IllegalArgumentException(
          "Only a @TaggedField above " + lastTag + " may follow that tag");
    }
    components.add(new Component(declaration, format));
  }

  /** Returns whether the record has no untagged component. */
  boolean isEmpty() {
    return untaggedCount == 0;
  }

  @Override
  public void write(ByteWriter writer, Object value) {
    if (untaggedCount == 0) {
      writer.writeUnsigned(0);
    }
    try {
      getCoder().writeComponents(writer, value);
      writer.exitRecord();
    } catch (RuntimeException cause) {
      throw new InvariantViolation("Cannot encode " + name + ": " + cause.getMessage(), cause);
    }
  }

  @Override
  public Object read(ByteReader reader) {
    if (untaggedCount == 0) {
      reader.readIndex(1);
    }
    try {
      reader.enterRecord();
      Object value = getCoder().readComponents(reader);
      reader.exitRecord();
      return value;
    } catch (RuntimeException cause) {
      throw new MalformedDataException("Invalid " + name + ": " + cause.getMessage(), cause);
    }
  }

  @Override
  public boolean startsWithVarint() {
    return untaggedCount == 0 || components.get(0).format.startsWithVarint();
  }

  @Override
  public String describeType(Map<String, String> definitions) {
    if (definitions.putIfAbsent(name, "") == null) {
      StringJoiner definition = new StringJoiner(", ", "record(", ")");
      for (Component component : components) {
        definition.add(
            component.format.describeType(definitions) + " " + component.declaration.getName());
      }
      definitions.put(name, definition.toString());
    }
    return name;
  }

  private RecordCoder getCoder() {
    RecordCoder current = coder;
    if (current == null) {
      current = RecordCoderGenerator.generateCoder(this);
      coder = current;
    }
    return current;
  }
}
