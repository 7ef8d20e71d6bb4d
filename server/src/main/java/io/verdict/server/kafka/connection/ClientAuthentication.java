package io.verdict.server.kafka.connection;

import io.verdict.protocol.ThrottledLog;
import io.verdict.protocol.net.EventLoop;
import io.verdict.protocol.security.Authenticator;
import io.verdict.protocol.security.ScramExchange;
import java.util.List;
import java.util.concurrent.TimeUnit;
import javax.security.sasl.SaslException;
import org.apache.kafka.common.message.SaslAuthenticateRequestData;
import org.apache.kafka.common.message.SaslAuthenticateResponseData;
import org.apache.kafka.common.message.SaslHandshakeRequestData;
import org.apache.kafka.common.message.SaslHandshakeResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.security.scram.internals.ScramMechanism;
import org.jspecify.annotations.Nullable;

/** One Kafka connection's authentication: by its certificate, unless it logs in by SCRAM. */
final class ClientAuthentication {
  /** Long, because a consumer advances its authentication only when the application polls. */
  private static final long LOGIN_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(60);

  /** Lets the response that explains a failure leave before the connection closes. */
  private static final long CLOSE_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private static final ThrottledLog FAILURES = new ThrottledLog(ClientAuthentication.class);

  private final KafkaLoop loop;
  private final KafkaConnection connection;
  private final Authenticator authenticator;

  /** Limits the time of the login, and afterwards watches for the deletion of its user. */
  private EventLoop.Timer timer;

  private @Nullable String principal;
  private @Nullable ScramExchange exchange;
  private boolean hasFailed;

  ClientAuthentication(
      KafkaLoop loop,
      KafkaConnection connection,
      Authenticator authenticator,
      @Nullable String certificatePrincipal) {
    this.loop = loop;
    this.connection = connection;
    this.authenticator = authenticator;
    this.principal = certificatePrincipal;
    this.timer = loop.getEventLoop().schedule(LOGIN_TIMEOUT_NANOS, this::closeIfAnonymous);
  }

  /** Version 0 of SaslHandshake is refused, but librdkafka requires that it is listed. */
  static void registerHandlers(KafkaLoop loop) {
    ApiHandler<SaslHandshakeRequestData> handshake =
        (request, data) -> request.getConnection().getAuthentication().startLogin(request, data);
    ApiHandler<SaslAuthenticateRequestData> authenticate =
        (request, data) -> request.getConnection().getAuthentication().continueLogin(request, data);
    loop.registerHandler(ApiKeys.SASL_HANDSHAKE, 0, 1, handshake);
    loop.registerHandler(ApiKeys.SASL_AUTHENTICATE, 0, 2, authenticate);
  }

  /** Returns null while the client is not authenticated. */
  @Nullable String getPrincipal() {
    return principal;
  }

  boolean admitsRequest(ApiKeys apiKey) {
    return !hasFailed
        && (principal != null
            || apiKey == ApiKeys.API_VERSIONS
            || apiKey == ApiKeys.SASL_HANDSHAKE
            || apiKey == ApiKeys.SASL_AUTHENTICATE);
  }

  void cancelTimer() {
    timer.cancel();
  }

  private void startLogin(KafkaRequest request, SaslHandshakeRequestData data) {
    int loopIndex = loop.getContext().loopIndex();
    if (!authenticator.isReady(loopIndex)) {
      // A client retries after a disconnection, but not after an error.
      throw new IllegalStateException("The node has not received the SCRAM users yet");
    }
    SaslHandshakeResponseData response =
        new SaslHandshakeResponseData().setMechanisms(List.copyOf(ScramMechanism.mechanismNames()));
    if (exchange != null || request.getVersion() == 0) {
      response.setErrorCode(Errors.ILLEGAL_SASL_STATE.code());
      failLogin("SaslHandshake must be sent once, in version 1");
    } else {
      try {
        exchange = authenticator.startExchange(loopIndex, data.mechanism());
        principal = null;
      } catch (SaslException failure) {
        response.setErrorCode(Errors.UNSUPPORTED_SASL_MECHANISM.code());
        if (ScramMechanism.isScram(data.mechanism())) {
          response.setMechanisms(List.of());
        }
        failLogin(String.valueOf(failure.getMessage()));
      }
    }
    request.sendResponse(response);
  }

  private void continueLogin(KafkaRequest request, SaslAuthenticateRequestData data) {
    SaslAuthenticateResponseData response = new SaslAuthenticateResponseData();
    if (exchange == null || principal != null) {
      response.setErrorCode(Errors.ILLEGAL_SASL_STATE.code());
      failLogin("SaslAuthenticate is outside a SASL exchange");
    } else {
      try {
        response.setAuthBytes(exchange.evaluateToken(data.authBytes()));
        principal = exchange.getPrincipal();
        if (principal != null) {
          timer.cancel();
          timer = exchange.watchUser(loop.getEventLoop(), connection::close);
        }
      } catch (SaslException failure) {
        response
            .setErrorCode(Errors.SASL_AUTHENTICATION_FAILED.code())
            .setErrorMessage(failure.getMessage());
        failLogin(String.valueOf(failure.getMessage()));
      }
    }
    request.sendResponse(response);
  }

  private void failLogin(String reason) {
    hasFailed = true;
    FAILURES.logEvent(
        () -> "Rejected a Kafka connection from " + connection.getClientHost() + ": " + reason);
    loop.getEventLoop().schedule(CLOSE_DELAY_NANOS, connection::close);
  }

  private void closeIfAnonymous() {
    if (principal == null) {
      connection.close();
    }
  }
}
