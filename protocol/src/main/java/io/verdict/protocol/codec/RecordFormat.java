package io.verdict.protocol.codec;

import static java.lang.invoke.MethodType.methodType;

import io.verdict.protocol.InvariantViolation;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.reflect.Constructor;
import java.lang.reflect.Method;
import java.lang.reflect.RecordComponent;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import org.jspecify.annotations.Nullable;

/**
 * A record's components in declaration order, or one zero byte if it has none.
 *
 * <p>Each direction is one composed method handle, which the JIT compiles like a hand-written
 * method. Composition takes milliseconds, so it happens on first use. Method handles are immutable,
 * so threads may race to compose them.
 */
final class RecordFormat implements Format {
  private static final MethodHandles.Lookup LOOKUP = MethodHandles.lookup();

  private final String name;
  private final Class<?> type;
  private final List<Component> components = new ArrayList<>();
  private @Nullable MethodHandle writeHandle;
  private @Nullable MethodHandle readHandle;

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
      MethodHandle handle = writeHandle;
      if (handle == null) {
        handle = composeWriteHandle();
        writeHandle = handle;
      }
      handle.invokeExact(writer, value);
    } catch (Error error) {
      throw error;
    } catch (Throwable cause) {
      throw new InvariantViolation("Cannot encode " + name + ": " + cause.getMessage(), cause);
    }
  }

  @Override
  public Object read(ByteReader reader) {
    if (components.isEmpty()) {
      reader.readIndex(1);
    }
    try {
      MethodHandle handle = readHandle;
      if (handle == null) {
        handle = composeReadHandle();
        readHandle = handle;
      }
      reader.enterRecord();
      Object value = (Object) handle.invokeExact(reader);
      reader.exitRecord();
      return value;
    } catch (Error error) {
      throw error;
    } catch (Throwable cause) {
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

  /** Returns a handle of type {@code (ByteWriter, Object)void}. */
  private MethodHandle composeWriteHandle() throws ReflectiveOperationException {
    MethodHandle handle =
        MethodHandles.empty(methodType(void.class, ByteWriter.class, Object.class));
    for (int index = components.size() - 1; index >= 0; index--) {
      Component component = components.get(index);
      Method accessor = component.declaration.getAccessor();
      accessor.setAccessible(true);
      MethodHandle writeValue = findWriter(component.format);
      MethodHandle getValue =
          LOOKUP
              .unreflect(accessor)
              .asType(methodType(writeValue.type().parameterType(1), Object.class));
      handle =
          MethodHandles.foldArguments(
              handle, MethodHandles.filterArguments(writeValue, 1, getValue));
    }
    return handle;
  }

  /** Returns a handle of type {@code (ByteReader)Object}. */
  private MethodHandle composeReadHandle() throws ReflectiveOperationException {
    Class<?>[] componentTypes = new Class<?>[components.size()];
    MethodHandle[] readers = new MethodHandle[components.size()];
    for (int index = 0; index < readers.length; index++) {
      Component component = components.get(index);
      componentTypes[index] = component.declaration.getType();
      readers[index] =
          findReader(component.format).asType(methodType(componentTypes[index], ByteReader.class));
    }
    Constructor<?> constructor = type.getDeclaredConstructor(componentTypes);
    constructor.setAccessible(true);
    // filterArguments is specified to call its filters from left to right.
    MethodHandle handle =
        MethodHandles.filterArguments(LOOKUP.unreflectConstructor(constructor), 0, readers);
    return MethodHandles.permuteArguments(
            handle, methodType(type, ByteReader.class), new int[readers.length])
        .asType(methodType(Object.class, ByteReader.class));
  }

  private static MethodHandle findWriter(Format format) throws ReflectiveOperationException {
    if (format instanceof ScalarFormat scalar) {
      return LOOKUP.findVirtual(
          ByteWriter.class, "write" + scalar.methodSuffix, methodType(void.class, scalar.type));
    }
    return LOOKUP.bind(format, "write", methodType(void.class, ByteWriter.class, Object.class));
  }

  private static MethodHandle findReader(Format format) throws ReflectiveOperationException {
    if (format instanceof ScalarFormat scalar) {
      return LOOKUP.findVirtual(
          ByteReader.class, "read" + scalar.methodSuffix, methodType(scalar.type));
    }
    return LOOKUP.bind(format, "read", methodType(Object.class, ByteReader.class));
  }
}
