package io.verdict.protocol.security;

import java.security.InvalidKeyException;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import org.apache.kafka.common.security.scram.ScramCredential;
import org.apache.kafka.common.security.scram.internals.ScramFormatter;
import org.apache.kafka.common.security.scram.internals.ScramMechanism;
import org.jspecify.annotations.Nullable;

/**
 * What nodes store instead of a password (RFC 5802). It permits offline guessing, so it is secret.
 */
public record ScramVerifier(
    ScramUser user, byte[] salt, int iterationCount, byte[] storedKey, byte[] serverKey) {
  // The range that Kafka's clients accept.
  public static final int MIN_ITERATION_COUNT = 4_096;
  public static final int MAX_ITERATION_COUNT = 16_384;

  private static final int MAX_FIELD_BYTES = 64;

  public ScramVerifier {
    checkIterationCount(iterationCount);
    for (byte[] field : new byte[][] {salt, storedKey, serverKey}) {
      if (field.length < 1 || field.length > MAX_FIELD_BYTES) {
        throw new IllegalArgumentException(
            "A SCRAM salt or key must have 1 to %d bytes, not %d"
                .formatted(MAX_FIELD_BYTES, field.length));
      }
    }
  }

  /** Derives a verifier with a random salt. */
  public static ScramVerifier fromPassword(ScramUser user, String password, int iterationCount) {
    checkIterationCount(iterationCount);
    if (password.isEmpty()) {
      throw new IllegalArgumentException("The password is empty");
    }
    return fromCredential(user, createFormatter(user).generateCredential(password, iterationCount));
  }

  public static ScramVerifier fromSaltedPassword(
      ScramUser user, byte[] salt, byte[] saltedPassword, int iterationCount) {
    return fromCredential(
        user, createFormatter(user).generateCredential(salt, saltedPassword, iterationCount));
  }

  /** Returns whether this verifier derives from {@code password}, which takes milliseconds. */
  public boolean matchesPassword(String password) {
    try {
      byte[] saltedPassword = createFormatter(user).saltedPassword(password, salt, iterationCount);
      return MessageDigest.isEqual(
          storedKey, fromSaltedPassword(user, salt, saltedPassword, iterationCount).storedKey);
    } catch (InvalidKeyException | IllegalArgumentException emptyPassword) {
      return false;
    }
  }

  /** Returns whether {@code other} derives from the same password and salt. */
  public boolean hasSameKey(@Nullable ScramVerifier other) {
    return other != null && MessageDigest.isEqual(storedKey, other.storedKey);
  }

  public ScramCredential toCredential() {
    return new ScramCredential(salt, storedKey, serverKey, iterationCount);
  }

  @Override
  public String toString() {
    return "ScramVerifier[" + user + "]";
  }

  private static ScramVerifier fromCredential(ScramUser user, ScramCredential credential) {
    return new ScramVerifier(
        user,
        credential.salt(),
        credential.iterations(),
        credential.storedKey(),
        credential.serverKey());
  }

  private static ScramFormatter createFormatter(ScramUser user) {
    try {
      return new ScramFormatter(ScramMechanism.forMechanismName(user.mechanism()));
    } catch (NoSuchAlgorithmException exception) {
      throw new IllegalStateException("This JVM lacks " + user.mechanism(), exception);
    }
  }

  private static void checkIterationCount(int iterationCount) {
    if (iterationCount < MIN_ITERATION_COUNT || iterationCount > MAX_ITERATION_COUNT) {
      throw new IllegalArgumentException(
          "The SCRAM iteration count must be from %d to %d, not %d"
              .formatted(MIN_ITERATION_COUNT, MAX_ITERATION_COUNT, iterationCount));
    }
  }
}
