package io.verdict.server.http;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.hash.HashCode;
import com.google.common.hash.HashFunction;
import com.google.common.hash.Hashing;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.verdict.protocol.security.ScramUser;
import io.verdict.protocol.security.ScramVerifier;
import java.nio.charset.StandardCharsets;
import java.security.SecureRandom;
import java.util.List;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/**
 * Checks passwords against SCRAM verifiers. That takes milliseconds by design, and every request
 * carries its password, so a keyed digest of each verifier's right password is remembered.
 */
final class PasswordChecker {
  private static final int MAX_PENDING_PASSWORD_CHECKS = 64;

  /** Checked for an unknown user, so that the rejection takes about as long as for a known one. */
  private static final ScramVerifier ABSENT_VERIFIER =
      new ScramVerifier(
          new ScramUser("absent", "SCRAM-SHA-512"),
          new byte[1],
          ScramVerifier.MIN_ITERATION_COUNT,
          new byte[1],
          new byte[1]);

  private final Executor passwordExecutor =
      new ThreadPoolExecutor(
          1,
          1,
          0,
          TimeUnit.SECONDS,
          new ArrayBlockingQueue<>(MAX_PENDING_PASSWORD_CHECKS),
          new DefaultThreadFactory("http-password", true));
  private final HashFunction digestFunction =
      Hashing.hmacSha256(new SecureRandom().generateSeed(32));

  /** Keyed by identity, so an entry ends when the metadata replaces or removes its verifier. */
  private final Cache<ScramVerifier, HashCode> acceptedDigests =
      CacheBuilder.newBuilder().weakKeys().build();

  CompletableFuture<Boolean> checkPassword(List<ScramVerifier> verifiers, String password) {
    HashCode digest = digestFunction.hashString(password, StandardCharsets.UTF_8);
    if (verifiers.stream()
        .anyMatch(verifier -> digest.equals(acceptedDigests.getIfPresent(verifier)))) {
      return CompletableFuture.completedFuture(true);
    }
    return CompletableFuture.supplyAsync(
        () -> {
          for (ScramVerifier verifier :
              verifiers.isEmpty() ? List.of(ABSENT_VERIFIER) : verifiers) {
            if (verifier.matchesPassword(password)) {
              acceptedDigests.put(verifier, digest);
              return true;
            }
          }
          return false;
        },
        passwordExecutor);
  }
}
