package io.verdict.server.coordinator.format;

import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;

/** Computes the digests under which keys and names are stored. Stored data depends on it. */
final class KeyDigest {
  /** With 128 bits of SHA-256, 10 billion keys collide with a probability below 2^-62. */
  static final int BYTES = 16;

  /** Creating an instance costs more than a short digest. */
  private static final ThreadLocal<MessageDigest> SHA_256 =
      ThreadLocal.withInitial(KeyDigest::createSha256);

  private KeyDigest() {}

  /** Returns {@code type}, the digest of a range of {@code text}, and {@code suffixBytes} zeros. */
  static byte[] createKey(byte type, byte[] text, int offset, int length, int suffixBytes) {
    MessageDigest sha256 = SHA_256.get();
    sha256.update(text, offset, length);
    byte[] key = new byte[1 + BYTES + suffixBytes];
    key[0] = type;
    System.arraycopy(sha256.digest(), 0, key, 1, BYTES);
    return key;
  }

  private static MessageDigest createSha256() {
    try {
      return MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException exception) {
      throw new IllegalStateException("This JVM has no SHA-256", exception);
    }
  }
}
