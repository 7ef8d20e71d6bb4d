package io.verdict.protocol.codec;

import io.verdict.protocol.InvariantViolation;
import java.lang.reflect.RecordComponent;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import org.jspecify.annotations.Nullable;

/** A record's components in declaration order, or one zero byte if it has none. */
final class RecordFormat implements Format {
  private final String name;
  private final Class<?> type;
  private final List<Component> components = new ArrayList<>();

  /** Generated on first use. It is immutable, so threads may race to set it. */
  private @Nullable RecordCoder coder;

  private record Component(RecordComponent declaration, Format format) {}

  RecordFormat(String name, Class<?> type) {
    this.name = name;
    this.type = type;
  }

  /** Components are added after construction because a record may contain its own type. */
  void addComponent(RecordComponent declaration, Format format) {
    components.add(new Component(declaration, format));
  }

  @Override
  public void write(ByteWriter writer, Object value) {
    if (components.isEmpty()) {
      writer.writeUnsigned(0);
      return;
    }
    try {
      getCoder().writeComponents(writer, value);
    } catch (RuntimeException cause) {
      throw new InvariantViolation("Cannot encode " + name + ": " + cause.getMessage(), cause);
    }
  }

  @Override
  public Object read(ByteReader reader) {
    if (components.isEmpty()) {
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
      Format[] formats = components.stream().map(Component::format).toArray(Format[]::new);
      current = RecordCoderGenerator.generateCoder(type, formats);
      coder = current;
    }
    return current;
  }
}
