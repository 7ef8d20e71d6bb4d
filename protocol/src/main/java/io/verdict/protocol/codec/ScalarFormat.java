package io.verdict.protocol.codec;

import java.util.Map;
import java.util.UUID;

/** The types that {@link ByteWriter} and {@link ByteReader} encode directly. */
enum ScalarFormat implements Format {
  BOOLEAN(boolean.class, "Boolean"),
  BYTE(byte.class, "Byte"),
  SHORT(short.class, "Short"),
  INT(int.class, "Int"),
  LONG(long.class, "Long"),
  DOUBLE(double.class, "Double"),
  STRING(String.class, "String"),
  UNIQUE_ID(UUID.class, "Uuid"),
  BYTES(byte[].class, "Bytes"),
  INTS(int[].class, "Ints"),
  LONGS(long[].class, "Longs");

  final Class<?> type;

  /** What follows "read" or "write" in the names of this type's methods. */
  final String methodSuffix;

  ScalarFormat(Class<?> type, String methodSuffix) {
    this.type = type;
    this.methodSuffix = methodSuffix;
  }

  @Override
  public void write(ByteWriter writer, Object value) {
    switch (this) {
      case BOOLEAN -> writer.writeBoolean((Boolean) value);
      case BYTE -> writer.writeByte((Byte) value);
      case SHORT -> writer.writeShort((Short) value);
      case INT -> writer.writeInt((Integer) value);
      case LONG -> writer.writeLong((Long) value);
      case DOUBLE -> writer.writeDouble((Double) value);
      case STRING -> writer.writeString((String) value);
      case UNIQUE_ID -> writer.writeUuid((UUID) value);
      case BYTES -> writer.writeBytes((byte[]) value);
      case INTS -> writer.writeInts((int[]) value);
      case LONGS -> writer.writeLongs((long[]) value);
    }
  }

  @Override
  public Object read(ByteReader reader) {
    return switch (this) {
      case BOOLEAN -> reader.readBoolean();
      case BYTE -> reader.readByte();
      case SHORT -> reader.readShort();
      case INT -> reader.readInt();
      case LONG -> reader.readLong();
      case DOUBLE -> reader.readDouble();
      case STRING -> reader.readString();
      case UNIQUE_ID -> reader.readUuid();
      case BYTES -> reader.readBytes();
      case INTS -> reader.readInts();
      case LONGS -> reader.readLongs();
    };
  }

  @Override
  public boolean startsWithVarint() {
    return this != BYTE && this != DOUBLE && this != UNIQUE_ID;
  }

  @Override
  public String describeType(Map<String, String> definitions) {
    return type.getSimpleName();
  }
}
