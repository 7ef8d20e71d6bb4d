package io.verdict.protocol.security;

import io.verdict.protocol.net.EventLoop;
import java.security.NoSuchAlgorithmException;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import javax.security.auth.callback.Callback;
import javax.security.auth.callback.NameCallback;
import javax.security.auth.callback.UnsupportedCallbackException;
import javax.security.sasl.SaslException;
import org.apache.kafka.common.security.scram.ScramCredentialCallback;
import org.apache.kafka.common.security.scram.internals.ScramMechanism;
import org.apache.kafka.common.security.scram.internals.ScramSaslServer;
import org.jspecify.annotations.Nullable;

/** The server's side of one SCRAM authentication. */
public final class ScramExchange {
  /** Kafka's parser recurses once per character, so a longer token could overflow the stack. */
  private static final int MAX_TOKEN_BYTES = 512;

  private static final long USER_CHECK_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(2);

  private final ScramSaslServer server;
  private final String mechanism;
  private final Function<ScramUser, @Nullable Account> accounts;
  private String userName = "";
  private @Nullable Account account;

  /** A user, as one exchange found it. */
  public interface Account {
    ScramVerifier getVerifier();

    /** Returns whether the user has been deleted since, even if its name exists again. */
    boolean isRevoked();
  }

  public ScramExchange(String mechanism, Function<ScramUser, @Nullable Account> accounts)
      throws SaslException {
    if (!ScramMechanism.isScram(mechanism)) {
      throw new SaslException("sasl.mechanism must be SCRAM-SHA-256 or SCRAM-SHA-512");
    }
    this.mechanism = mechanism;
    this.accounts = accounts;
    try {
      server =
          new ScramSaslServer(
              ScramMechanism.forMechanismName(mechanism), Map.of(), this::answerCallbacks);
    } catch (NoSuchAlgorithmException exception) {
      throw new SaslException("This JVM lacks " + mechanism, exception);
    }
  }

  /** Returns the answer to a client's token. The failure's message may be sent and logged. */
  @SuppressWarnings("UnusedException") // The parser's messages quote the token, which is secret.
  public byte[] evaluateToken(byte[] token) throws SaslException {
    if (token.length > MAX_TOKEN_BYTES) {
      throw new SaslException(
          "The SCRAM token has %d bytes; the limit is %d".formatted(token.length, MAX_TOKEN_BYTES));
    }
    try {
      return server.evaluateResponse(token);
    } catch (SaslException | RuntimeException failure) {
      throw new SaslException(
          "Authentication failed: invalid %s credentials for user '%s'"
              .formatted(mechanism, userName));
    }
  }

  /** Returns null until the client has proved that it knows the password. */
  public @Nullable String getPrincipal() {
    return server.isComplete() ? Acl.PRINCIPAL_PREFIX + userName : null;
  }

  /**
   * Runs {@code onDeletion} repeatedly once the authenticated user is revoked, until the result is
   * cancelled. A change of password has no effect, so that it can be rolled out.
   *
   * @param loop the loop that started this exchange
   */
  public EventLoop.Timer watchUser(EventLoop loop, Runnable onDeletion) {
    Account authenticated = Objects.requireNonNull(account);
    return loop.scheduleRepeating(
        USER_CHECK_INTERVAL_NANOS,
        () -> {
          if (authenticated.isRevoked()) {
            onDeletion.run();
          }
        });
  }

  private void answerCallbacks(Callback[] callbacks) throws UnsupportedCallbackException {
    for (Callback callback : callbacks) {
      if (callback instanceof NameCallback name) {
        userName = name.getDefaultName();
      } else if (callback.getClass() == ScramCredentialCallback.class) {
        // The exact class, because its subclass asks for a delegation token.
        account = accounts.apply(new ScramUser(userName, mechanism));
        if (account != null) {
          ((ScramCredentialCallback) callback)
              .scramCredential(account.getVerifier().toCredential());
        }
      } else {
        throw new UnsupportedCallbackException(callback);
      }
    }
  }
}
