package io.verdict.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.TextNode;
import io.verdict.cli.KafkaScenario.Request;
import java.io.IOException;
import java.net.SocketTimeoutException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Pattern;
import javax.net.SocketFactory;
import javax.security.auth.callback.Callback;
import javax.security.auth.callback.NameCallback;
import javax.security.auth.callback.PasswordCallback;
import javax.security.sasl.SaslClient;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.SaslAuthenticateRequestData;
import org.apache.kafka.common.message.SaslAuthenticateResponseData;
import org.apache.kafka.common.message.SaslHandshakeRequestData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.common.security.scram.internals.ScramSaslClient.ScramSaslClientFactory;

/** The connection to one server, and the variables, of one run of a {@link KafkaScenario}. */
final class ScenarioClient implements AutoCloseable {
  private static final Pattern VARIABLE = Pattern.compile("\\$([a-zA-Z]+)");
  private static final String MECHANISM = "SCRAM-SHA-512";

  /** Whether a server reports these depends on timing, and every client retries them. */
  private static final List<Errors> TRANSIENT_ERRORS =
      List.of(
          Errors.LEADER_NOT_AVAILABLE,
          Errors.NOT_LEADER_OR_FOLLOWER,
          Errors.OFFSET_NOT_AVAILABLE,
          Errors.NOT_CONTROLLER,
          Errors.NOT_COORDINATOR,
          Errors.COORDINATOR_NOT_AVAILABLE,
          Errors.COORDINATOR_LOAD_IN_PROGRESS,
          Errors.CONCURRENT_TRANSACTIONS);

  private final SocketFactory sockets;
  private final int port;
  private final String runId;
  private final Set<String> sentPaths;
  private final Map<String, String> variables = new HashMap<>();
  private final Map<String, String> topicNamesById = new HashMap<>();
  private String user = "admin";
  private RawKafkaClient connection;

  ScenarioClient(SocketFactory sockets, int port, String runId, Set<String> sentPaths) {
    this.sockets = sockets;
    this.port = port;
    this.runId = runId;
    this.sentPaths = sentPaths;
    variables.put("id", runId);
    variables.put("unknownTopicId", "AAAAAAAAAAcAAAAAAAAABw");
    variables.put("longText", "x".repeat(5_000));
  }

  void changeUser(String newUser) throws IOException {
    close();
    user = newUser;
  }

  /** Repeats {@code request} until its conditions hold and it gets no transient error. */
  ResponseFields runRequest(Request request, int version) throws IOException {
    String json =
        VARIABLE
            .matcher(request.json())
            .replaceAll(
                match -> Objects.requireNonNull(variables.get(match.group(1)), match.group()));
    ApiMessage message = KafkaJson.parseRequest(request.api(), version, json, sentPaths);
    ResponseFields response =
        await("%s in version %d on port %d".formatted(request.location(), version, port))
            .atMost(StockClients.TIMEOUT)
            .dontCatchUncaughtExceptions()
            .pollInSameThread()
            .pollDelay(Duration.ZERO)
            .pollInterval(Duration.ofMillis(20))
            .until(
                () -> new ResponseFields(exchangeRequest(message, version), runId, topicNamesById),
                fields -> isFinal(request, fields));
    request
        .variables()
        .forEach(
            (name, path) ->
                variables.put(
                    name,
                    response
                        .findValue(path)
                        .orElseThrow(
                            () ->
                                new AssertionError(
                                    "%s: no %s in %s"
                                        .formatted(request.location(), path, response)))));
    return response;
  }

  @Override
  public void close() throws IOException {
    if (connection != null) {
      connection.close();
      connection = null;
    }
  }

  private static boolean isFinal(Request request, ResponseFields response) {
    return TRANSIENT_ERRORS.stream()
            .noneMatch(error -> response.hasError(error) && !request.expectsError(error))
        && request.conditions().entrySet().stream()
            .allMatch(
                condition ->
                    response
                        .findValue(condition.getKey())
                        .orElse("absent")
                        .matches(condition.getValue()));
  }

  private JsonNode exchangeRequest(ApiMessage request, int version) throws IOException {
    if (connection == null) {
      connection = new RawKafkaClient(sockets.createSocket("127.0.0.1", port));
      if (!user.equals("anonymous")) {
        authenticateUser();
      }
    }
    try {
      if (request instanceof ProduceRequestData produce && produce.acks() == 0) {
        connection.sendBytes(
            RawKafkaClient.encodeFrame(
                new RequestHeader(ApiKeys.PRODUCE, (short) version, "test", -1), request));
        // The next response shows that the connection is open, and that Produce got none.
        connection.exchangeRequest(new ApiVersionsRequestData(), 0, ApiMessage.class);
        return new TextNode("no response");
      }
      return KafkaJson.convertResponse(
          connection.exchangeRequest(request, version, ApiMessage.class));
    } catch (SocketTimeoutException timeout) {
      throw new IOException("No response on port %d to %s".formatted(port, request), timeout);
    } catch (IOException disconnection) {
      close();
      return new TextNode("disconnection");
    }
  }

  private void authenticateUser() throws IOException {
    connection.exchangeRequest(
        new SaslHandshakeRequestData().setMechanism(MECHANISM), 1, ApiMessage.class);
    SaslClient client =
        new ScramSaslClientFactory()
            .createSaslClient(
                new String[] {MECHANISM}, null, "kafka", "", Map.of(), this::provideCredentials);
    byte[] token = client.evaluateChallenge(new byte[0]);
    while (!client.isComplete()) {
      SaslAuthenticateResponseData response =
          connection.exchangeRequest(
              new SaslAuthenticateRequestData().setAuthBytes(token),
              2,
              SaslAuthenticateResponseData.class);
      assertThat(response.errorCode()).as(response.errorMessage()).isZero();
      token = client.evaluateChallenge(response.authBytes());
    }
  }

  private void provideCredentials(Callback[] callbacks) {
    for (Callback callback : callbacks) {
      if (callback instanceof NameCallback name) {
        name.setName(user);
      } else if (callback instanceof PasswordCallback password) {
        password.setPassword(SecureCluster.USER_PASSWORD.toCharArray());
      }
    }
  }
}
