package io.verdict.server.http;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import com.fasterxml.jackson.databind.util.ByteBufferBackedInputStream;
import com.google.common.collect.Lists;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.regex.Pattern;
import javax.net.ssl.SSLSession;
import org.jspecify.annotations.Nullable;

/**
 * A complete request, copied out of the channel's buffers.
 *
 * @param tlsSession null without TLS
 * @param executor the thread of the connection
 */
record Request(
    String method,
    String uri,
    HttpHeaders headers,
    ByteBuffer body,
    BodyBudget.Reservation memory,
    @Nullable SSLSession tlsSession,
    Executor executor,
    CommitDeadline deadline) {
  private static final Pattern JSON_TYPE = Pattern.compile("(?i)application/json\\s*(;.*)?");
  private static final int MAX_PARAMETER_COUNT = 16;
  private static final String INVALID_ENCODING = "The query and the body must be UTF-8";

  @FunctionalInterface
  interface BodyParser<T> {
    T parseBody(JsonParser parser) throws IOException;
  }

  String getPath() {
    return RequestTargets.getPath(uri);
  }

  boolean isCommit() {
    return method.equals("POST") && getPath().equals(RequestTargets.COMMIT_PATH);
  }

  /** Returns whether the body has a content coding, or a transfer coding other than chunks. */
  boolean hasEncodedBody() {
    return !headers.getAll("Content-Encoding").stream().allMatch("identity"::equalsIgnoreCase)
        || !headers.getAll("Transfer-Encoding").stream().allMatch("chunked"::equalsIgnoreCase);
  }

  boolean hasParameter(String name) {
    return new QueryStringDecoder(uri, StandardCharsets.ISO_8859_1, true, MAX_PARAMETER_COUNT, true)
        .parameters()
        .containsKey(name);
  }

  /** Returns the only value of a required query parameter. */
  String getParameter(String name) {
    return Objects.requireNonNull(getParameters(name).get(name));
  }

  /** Returns the query's parameters. It must have {@code requiredName}, and no name twice. */
  Map<String, String> getParameters(String requiredName, String... optionalNames) {

    if (!StandardCharsets.US_ASCII.newEncoder().canEncode(uri)) {
      throw new IllegalArgumentException("The query must be percent-encoded UTF-8");
    }
    Map<String, List<String>> parameters =
        new QueryStringDecoder(uri, StandardCharsets.ISO_8859_1, true, MAX_PARAMETER_COUNT, true)
            .parameters();
    Map<String, String> valuesByName = new HashMap<>();
    for (String name : Lists.asList(requiredName, optionalNames)) {
      List<String> values = parameters.getOrDefault(name, List.of());
      if (values.size() == 1) {
        valuesByName.put(name, decodeText(StandardCharsets.ISO_8859_1.encode(values.get(0))));
      }
    }
    if (!valuesByName.containsKey(requiredName) || valuesByName.size() != parameters.size()) {
      throw new IllegalArgumentException(
          "The query must have exactly one parameter, '"
              + requiredName
              + "'"
              + (optionalNames.length == 0
                  ? ""
                  : ", apart from " + String.join(", ", optionalNames)));
    }
    return valuesByName;
  }

  /** A tree takes up to 50 times the body's size, so this is only for small bodies. */
  JsonNode parseJsonBody() {
    return parseJsonBody(
        parser ->
            Objects.requireNonNullElse(
                Response.JSON.<JsonNode>readTree(parser), MissingNode.getInstance()));
  }

  <T> T parseJsonBody(BodyParser<T> bodyParser) {
    // A browser sends this type to another site only after a preflight, which is never granted.
    if (!JSON_TYPE.matcher(headers.get("Content-Type", "")).matches()) {
      throw new HttpError(415, "UNSUPPORTED_MEDIA_TYPE", "Content-Type must be application/json")
          .markMalformed();
    }
    try (JsonParser parser =
        Response.JSON.createParser(
            new InputStreamReader(
                new ByteBufferBackedInputStream(body.duplicate()),
                StandardCharsets.UTF_8.newDecoder()))) {
      return bodyParser.parseBody(parser);
    } catch (JsonProcessingException exception) {
      throw new IllegalArgumentException(
          "The body is not valid JSON: " + exception.getOriginalMessage(), exception);
    } catch (IOException exception) {
      throw new IllegalArgumentException(INVALID_ENCODING, exception);
    }
  }

  /** Replacing invalid bytes would name another key, whose outcome may differ. */
  private static String decodeText(ByteBuffer bytes) {
    try {
      return StandardCharsets.UTF_8.newDecoder().decode(bytes).toString();
    } catch (CharacterCodingException exception) {
      throw new IllegalArgumentException(INVALID_ENCODING, exception);
    }
  }
}
