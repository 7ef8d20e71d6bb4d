package io.verdict.cli;

import io.verdict.protocol.log.GroupIds;
import io.verdict.protocol.message.Message;
import io.verdict.protocol.transaction.TransactionId;
import java.lang.reflect.Array;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.UUID;
import java.util.zip.CRC32C;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.CompressionType;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.utils.Utils;
import org.jspecify.annotations.Nullable;

/** Builds any message by reflection, from boundary values and from values that a node knows. */
record MessageGenerator(Random random, List<TransactionId> knownIds) {
  private static final long[] BOUNDARIES = {
    -2,
    -1,
    Integer.MIN_VALUE,
    Integer.MAX_VALUE,
    Integer.MAX_VALUE - 1,
    1L << 32,
    1L << 62,
    Long.MIN_VALUE,
    Long.MAX_VALUE,
    Long.MAX_VALUE - 1
  };
  private static final List<String> STRINGS =
      List.of(
          "",
          "fuzz",
          "other",
          "group",
          "User:a",
          "*",
          "SCRAM-SHA-256",
          "retention.ms",
          "retention.bytes",
          "segment.bytes",
          "segment.ms",
          "max.message.bytes",
          "-1",
          "0",
          "1",
          "1048576",
          "9223372036854775807",
          "a\nb\0",
          "%s{}",
          "x".repeat(256),
          "y".repeat(40_000));

  /** Returns null if a record's constructor rejects the values. */
  @Nullable Message generateMessage(Class<? extends Message> type) {
    try {
      return type.cast(generateValue(type, ""));
    } catch (InvocationTargetException rejected) {
      return null;
    } catch (ReflectiveOperationException exception) {
      throw new LinkageError("Cannot construct " + type, exception);
    }
  }

  private Object generateValue(Type genericType, String name) throws ReflectiveOperationException {
    if (genericType instanceof ParameterizedType collection) {
      Map<Object, Object> entries = new LinkedHashMap<>();
      Type[] arguments = collection.getActualTypeArguments();
      for (int count = random.nextInt(3); count > 0; count--) {
        entries.put(
            generateValue(arguments[0], name),
            generateValue(arguments[arguments.length - 1], name));
      }
      return collection.getRawType() == Map.class ? entries : List.copyOf(entries.keySet());
    }
    Class<?> type = (Class<?>) genericType;
    if (type == TransactionId.class && random.nextInt(5) > 0) {
      TransactionId known = selectElement(knownIds);
      return new TransactionId(
          known.producerId(),
          known.epoch(),
          random.nextInt(5),
          random.nextInt(4) == 0 ? generateNumber("") : random.nextInt(3_000));
    } else if (type.isRecord()) {
      return generateRecord(type);
    } else if (type.isSealed() && type.isInterface()) {
      return generateValue(selectElement(List.of(type.getPermittedSubclasses())), name);
    } else if (type.isEnum()) {
      return selectElement(List.of(type.getEnumConstants()));
    } else if (type == byte[].class) {
      return generateBatch();
    } else if (type.isArray()) {
      Object array = Array.newInstance(type.getComponentType(), random.nextInt(4));
      for (int index = 0; index < Array.getLength(array); index++) {
        Array.set(array, index, generateValue(type.getComponentType(), name));
      }
      return array;
    }
    return switch (type.getSimpleName()) {
      case "long", "Long" -> generateNumber(name);
      case "int", "Integer" -> (Object) (int) generateNumber(name);
      case "double" -> (Object) random.nextDouble();
      case "boolean" -> random.nextBoolean();
      case "String" -> random.nextInt(3) == 0 ? "fuzz" : selectElement(STRINGS);
      case "UUID" -> new UUID(random.nextLong(), random.nextLong());
      default -> throw new AssertionError("No generator for " + type);
    };
  }

  private Object generateRecord(Class<?> type) throws ReflectiveOperationException {
    RecordComponent[] components = type.getRecordComponents();
    Class<?>[] types = new Class<?>[components.length];
    Object[] values = new Object[components.length];
    for (int index = 0; index < components.length; index++) {
      RecordComponent component = components[index];
      types[index] = component.getType();
      if (!component.getAnnotatedType().isAnnotationPresent(Nullable.class)
          || random.nextBoolean()) {
        values[index] = generateValue(component.getGenericType(), component.getName());
      }
    }
    return type.getDeclaredConstructor(types).newInstance(values);
  }

  private long generateNumber(String name) {
    if (random.nextInt(6) == 0) {
      return BOUNDARIES[random.nextInt(BOUNDARIES.length)];
    }
    return switch (name) {
      case "groupId", "participantGroupIds" -> GroupIds.FIRST_PARTITION + random.nextInt(3);
      case "producerId", "previousProducerId" ->
          selectElement(knownIds).producerId() + random.nextInt(2);
      case "timeoutMillis" -> random.nextInt(2_000);
      case "requestId" -> random.nextInt(1_000);
      default -> random.nextInt(5);
    };
  }

  /** Returns a batch, often with one changed byte and a checksum that matches the change. */
  private byte[] generateBatch() {
    Compression compression =
        Compression.of(selectElement(List.of(CompressionType.values()))).build();
    SimpleRecord record =
        new SimpleRecord(
            Math.max(0, generateNumber("")), new byte[1], new byte[random.nextInt(40)]);
    byte[] batch = Utils.toArray(MemoryRecords.withRecords(compression, record).buffer());
    if (random.nextBoolean()) {
      batch[random.nextInt(batch.length)] = (byte) random.nextInt();
      int attributesOffset = DefaultRecordBatch.CRC_OFFSET + Integer.BYTES;
      CRC32C checksum = new CRC32C();
      checksum.update(batch, attributesOffset, batch.length - attributesOffset);
      ByteBuffer.wrap(batch).putInt(DefaultRecordBatch.CRC_OFFSET, (int) checksum.getValue());
    }
    return random.nextInt(10) == 0 ? Arrays.copyOf(batch, random.nextInt(batch.length)) : batch;
  }

  <T> T selectElement(List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }
}
