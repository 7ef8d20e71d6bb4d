package io.verdict.server.coordinator.format;

import io.verdict.protocol.codec.Codec;
import io.verdict.protocol.codec.MalformedDataException;

/** Encodes a stored value after a byte that holds its format version. */
public final class VersionedCodec<T> {
  private final Class<T> type;
  private final Codec<T> codec;
  private final byte version;

  public VersionedCodec(Class<T> type, int version) {
    this.type = type;
    this.codec = Codec.of(type);
    this.version = (byte) version;
  }

  public byte[] encode(T value) {
    byte[] body = codec.encode(value);
    byte[] bytes = new byte[body.length + 1];
    bytes[0] = version;
    System.arraycopy(body, 0, bytes, 1, body.length);
    return bytes;
  }

  public boolean canDecode(byte[] bytes) {
    return bytes[0] == version;
  }

  public T decode(byte[] bytes) {
    if (!canDecode(bytes)) {
      throw new MalformedDataException(
          "%s has format version %d, but this release supports version %d"
              .formatted(type.getSimpleName(), bytes[0], version));
    }
    return codec.decode(bytes, 1, bytes.length - 1);
  }
}
