package io.verdict.protocol.transaction;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Base64;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.zip.CRC32C;

/**
 * The text form of handles: {@code txn} or {@code key}, the format version, a hyphen, and the
 * base64url encoding of the cluster id, the fields and a CRC-32C that also covers the prefix.
 *
 * <p>Applications store handles indefinitely, so this format is independent of the wire format.
 */
final class HandleFormat {
  private static final String VERSION = "1";
  private static final String TRANSACTION_PREFIX = "txn" + VERSION + "-";
  private static final String KEY_PREFIX = "key" + VERSION + "-";
  private static final Pattern PREFIX = Pattern.compile("(txn|key)([0-9]{1,4})-");
  private static final int MAX_BYTES = 64 + Limits.MAX_KEY_BYTES;
  private static final int MAX_LENGTH = 2 * MAX_BYTES;
  private static final long MAX_PADDED_VARINT = (1L << 56) - 1;
  private static final Base64.Encoder ENCODER = Base64.getUrlEncoder().withoutPadding();

  private HandleFormat() {}

  static String formatHandle(TransactionHandle handle) {
    ByteBuffer body = createBody(handle.clusterId());
    TransactionId id = handle.transactionId();
    writeVarint(body, id.producerId());
    writeVarint(body, id.epoch());
    writeVarint(body, id.shard());
    writeVarint(body, id.sequence());
    return formatBody(TRANSACTION_PREFIX, body);
  }

  static String formatHandle(KeyHandle handle) {
    ByteBuffer body = createBody(handle.clusterId());
    writeVarint(body, handle.logTimeMillis());
    if (handle.hasCreationTime() && handle.logTimeMillis() <= MAX_PADDED_VARINT) {
      // Older releases read a varint with a redundant zero byte as the same number.
      int lastIndex = body.position() - 1;
      body.put(lastIndex, (byte) (body.get(lastIndex) | 0x80)).put((byte) 0);
    }
    return formatBody(KEY_PREFIX, body.put(handle.key().getBytes(UTF_8)));
  }

  static Handle parseHandle(String input) {
    String text = input.strip();
    if (text.length() > MAX_LENGTH) {
      throw createError("its length " + text.length() + " exceeds " + MAX_LENGTH);
    }
    Matcher prefix = PREFIX.matcher(text);
    if (!prefix.lookingAt()) {
      throw createError(
          "it starts with neither '%s' nor '%s'".formatted(TRANSACTION_PREFIX, KEY_PREFIX));
    }
    if (!prefix.group(2).equals(VERSION)) {
      throw createError(
          "its format version is %s, and this client supports %s"
              .formatted(prefix.group(2), VERSION));
    }
    ByteBuffer body = decodeBody(prefix.group(), text.substring(prefix.end()));
    try {
      UUID clusterId = new UUID(body.getLong(), body.getLong());
      return prefix.group().equals(KEY_PREFIX)
          ? readKeyHandle(clusterId, body)
          : readTransactionHandle(clusterId, body);
    } catch (BufferUnderflowException | ArithmeticException e) {
      throw createError("a field is missing or out of range");
    }
  }

  private static Handle readKeyHandle(UUID clusterId, ByteBuffer body) {
    int firstIndex = body.position();
    long logTimeMillis = readVarint(body);
    int lastIndex = body.position() - 1;
    boolean hasCreationTime = lastIndex > firstIndex && body.get(lastIndex) == 0;
    String key = UTF_8.decode(body).toString();
    if (!Limits.isValidKey(key)) {
      throw createError("its key is empty or longer than " + Limits.MAX_KEY_BYTES + " bytes");
    }
    return new KeyHandle(clusterId, key, logTimeMillis, hasCreationTime);
  }

  private static Handle readTransactionHandle(UUID clusterId, ByteBuffer body) {
    TransactionId id =
        new TransactionId(
            readVarint(body),
            Math.toIntExact(readVarint(body)),
            Math.toIntExact(readVarint(body)),
            readVarint(body));
    if (body.hasRemaining()) {
      throw createError(body.remaining() + " bytes follow its last field");
    }
    return new TransactionHandle(clusterId, id);
  }

  private static ByteBuffer createBody(UUID clusterId) {
    return ByteBuffer.allocate(MAX_BYTES)
        .putLong(clusterId.getMostSignificantBits())
        .putLong(clusterId.getLeastSignificantBits());
  }

  @SuppressWarnings("ByteBufferBackingArray") // The buffer comes from ByteBuffer.allocate.
  private static String formatBody(String prefix, ByteBuffer body) {
    body.putInt(computeChecksum(prefix, body.array(), body.position()));
    return prefix + ENCODER.encodeToString(Arrays.copyOf(body.array(), body.position()));
  }

  private static ByteBuffer decodeBody(String prefix, String encoded) {
    byte[] bytes;
    try {
      bytes = Base64.getUrlDecoder().decode(encoded);
    } catch (IllegalArgumentException e) {
      throw createError("it is truncated, or has a character other than A-Z, a-z, 0-9, - and _");
    }
    int length = bytes.length - Integer.BYTES;
    // The decoder ignores the unused bits of the last character, so the checksum cannot cover them.
    if (length < 0
        || ByteBuffer.wrap(bytes).getInt(length) != computeChecksum(prefix, bytes, length)
        || !ENCODER.encodeToString(bytes).equals(encoded)) {
      throw createError("its checksum does not match; it is mistyped, truncated or case-folded");
    }
    return ByteBuffer.wrap(bytes, 0, length);
  }

  private static int computeChecksum(String prefix, byte[] body, int length) {
    CRC32C checksum = new CRC32C();
    checksum.update(prefix.getBytes(US_ASCII));
    checksum.update(body, 0, length);
    return (int) checksum.getValue();
  }

  private static void writeVarint(ByteBuffer target, long value) {
    long remaining = value;
    while ((remaining & ~0x7FL) != 0) {
      target.put((byte) (remaining | 0x80));
      remaining >>>= 7;
    }
    target.put((byte) remaining);
  }

  /** Reads a value of at most 63 bits. */
  private static long readVarint(ByteBuffer source) {
    long value = 0;
    for (int shift = 0; shift < Long.SIZE - 1; shift += 7) {
      byte next = source.get();
      value |= (next & 0x7FL) << shift;
      if (next >= 0) {
        return value;
      }
    }
    throw createError("a field is negative or too large");
  }

  private static IllegalArgumentException createError(String cause) {
    return new IllegalArgumentException("Invalid handle: " + cause);
  }
}
