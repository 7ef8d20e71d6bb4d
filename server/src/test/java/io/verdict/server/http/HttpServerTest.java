package io.verdict.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import com.sun.management.ThreadMXBean;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http.EmptyHttpHeaders;
import io.verdict.protocol.ErrorCode;
import io.verdict.protocol.netty.ClientLimits;
import io.verdict.server.runtime.MemoryBudget;
import io.verdict.server.runtime.MemoryConfig;
import io.verdict.server.runtime.MemoryUse;
import io.verdict.server.runtime.NodeMemory;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** One connection's pipeline, without sockets or a node. */
class HttpServerTest {
  private static final String HEAD =
      "POST /v1/commit HTTP/1.1\r\nContent-Type: application/json\r\n";

  private final List<Request> requests = new ArrayList<>();
  private final CompletableFuture<Response> response = new CompletableFuture<>();
  private final NodeMemory memory = new NodeMemory(MemoryConfig.DEFAULT);
  private final EmbeddedChannel channel =
      new EmbeddedChannel(
          new HttpServer(
              request -> {
                requests.add(request);
                return response;
              },
              null,
              memory));

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void answersUnknownIfTheNodesOwnClientFails(boolean isProducerLimit) {
    response.completeExceptionally(
        isProducerLimit
            ? HttpError.fromErrorCode(ErrorCode.LIMIT_EXCEEDED, "Too many producers")
            : new IllegalArgumentException("Invalid ssl.* properties"));
    sendBody("{}");

    assertThat(readOutput()).startsWith("HTTP/1.1 202").contains("UNKNOWN");
  }

  @ParameterizedTest
  @ValueSource(strings = {"Content-Length: 9000000", "Expect: 100-continue", "Expect: other"})
  void neverAnswersPipelinedHead(String field) {
    sendBody("{}");
    sendText(HEAD + field + "\r\n\r\n");

    assertThat(readOutput()).isEmpty();
    assertThat(channel.isOpen()).isFalse();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 3})
  void answersWithinTenSecondsOfTheArrivalIfItsThreadStalls(int stallSeconds) {
    channel.freezeTime();
    // The request waits in its socket during the first stall, and its response during the second.
    channel.advanceTimeBy(stallSeconds, TimeUnit.SECONDS);
    sendBody("{}");
    channel.advanceTimeBy(9_900 - 2_000 * stallSeconds, TimeUnit.MILLISECONDS);
    channel.runScheduledPendingTasks();
    channel.runPendingTasks();

    assertThat(readOutput()).startsWith("HTTP/1.1 202").contains("UNKNOWN", "UNAVAILABLE");
    MemoryBudget budget = memory.getBudget(MemoryUse.HTTP_COMMITS);
    assertThat(budget.getUsedBytes()).as("the commit continues").isPositive();
    response.complete(Response.createJson(200, "late"));
    assertThat(readOutput()).isEmpty();
    assertThat(budget.getUsedBytes()).isZero();
  }

  @ParameterizedTest
  @ValueSource(strings = {"other", "", "100-continue, 100-continue"})
  void ignoresAnUnsupportedExpectation(String expectation) {
    sendText(HEAD + "Expect: " + expectation + "\r\nContent-Length: 2\r\n\r\n{}");

    assertThat(readOutput()).isEmpty();
    assertThat(requests).hasSize(1);
  }

  @Test
  void retainsNoInputBufferForChunks() {
    sendText(HEAD + "Transfer-Encoding: chunked\r\n\r\n");
    for (int index = 0; index < 3; index++) {
      ByteBuf input =
          Unpooled.copiedBuffer("1;" + "x".repeat(4_000) + "\r\n" + index + "\r\n", UTF_8);
      channel.writeInbound(input);
      assertThat(input.refCnt()).isZero();
    }
    sendText("0\r\n\r\n");

    assertThat(UTF_8.decode(requests.get(0).body()).toString()).isEqualTo("012");
  }

  @Test
  void refusesChunkedBodyAboveTheLimit() {
    sendText(HEAD + "Transfer-Encoding: chunked\r\n\r\n800001\r\n" + "x".repeat(0x800001));

    assertThat(readOutput()).startsWith("HTTP/1.1 413");
    assertThat(requests).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "Transfer-Encoding: chunked\r\n\r\n0\r\n"})
  void closesConnectionWithThousandHeadersOrTrailers(String prefix) {
    sendText(HEAD + prefix + "a:b\r\n".repeat(1_000) + "\r\n");

    assertThat(readOutput()).isEmpty();
    assertThat(channel.isOpen()).isFalse();
  }

  @Test
  void answersUnknownToOversizedHeader() {
    sendText(HEAD + "baggage: " + "x".repeat(9_000) + "\r\n\r\n");

    assertUnknownAndClosed();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        HEAD + "Content-Length: 2\r\nContent-Length: 3\r\n\r\n{}",
        HEAD + "Invalid Name: a\r\n\r\n",
        HEAD + "Transfer-Encoding: chunked\r\n\r\nxyz\r\n",
        "POST /v1/commit HTTP/invalid\r\n\r\n"
      })
  void answersUnknownToInvalidFraming(String text) {
    sendText(text);

    assertUnknownAndClosed();
  }

  @ParameterizedTest
  @CsvSource({
    "/v1/commit, 9000000, '', 413, true",
    "/v1/commit, 9000000, Expect: 100-continue, 413, true",
    "/v1/resolve, 9000, '', 413, false",
    "/prefix/v1/commit, 9000, '', 404, false",
    "/v1/commit/, 9000, Expect: 100-continue, 404, false"
  })
  void deniesOversizedCommitOnlyAboveTheCommitLimit(
      String path, int bodyBytes, String field, int expectedStatus, boolean isMalformed) {
    sendText(
        "POST %s HTTP/1.1\r\nContent-Length: %d\r\n%s\r\n"
            .formatted(path, bodyBytes, field.isEmpty() ? "" : field + "\r\n"));

    String output = readOutput();
    assertThat(output).startsWith("HTTP/1.1 " + expectedStatus);
    assertThat(output.contains("\"malformed\":true")).isEqualTo(isMalformed);
  }

  @Test
  void acceptsLargeCommitWithAbsoluteTarget() {
    sendText(
        "POST HTTP://node:80/v1/commit HTTP/1.1\r\nHost: proxy\r\nContent-Length: 9000\r\n\r\n"
            + " ".repeat(9_000));

    assertThat(requests.get(0).isCommit()).isTrue();
    assertThat(requests.get(0).headers().get("Host")).isEqualTo("node:80");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "order-1||order-1",
        "\"order 1, \\\"a\\\"\"||order 1, \"a\"",
        "\"order-1\"|order-1|order-1"
      })
  void takesTheKeyFromTheHeader(String header, @Nullable String bodyKey, String expectedKey) {
    sendCommit("Idempotency-Key: " + header, bodyKey);

    assertThat(CommitApi.parseCommit(requests.get(0)).key()).isEqualTo(expectedKey);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "Idempotency-Key: order-2|order-1",
        "'Idempotency-Key: order-1\r\nIdempotency-Key: order-2'|",
        "Idempotency-Key: order-1,order-1|",
        "Idempotency-Key: \"\"|",
        "Idempotency-Key: café|",
        "Via: proxy|",
        "Content-Encoding: gzip|order-1"
      })
  void refusesHeaderDefectWithoutDenyingTheCommit(String field, @Nullable String bodyKey) {
    sendCommit(field, bodyKey);

    assertThatExceptionOfType(HttpError.class)
        .isThrownBy(() -> CommitApi.parseCommit(requests.get(0)))
        .matches(error -> CommitResponses.describeError(error, null).statusCode() == 202);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "{\"records\":", "{\"key\":", "{\"records\":[{\"headers\":"})
  void refusesNestedArraysWithoutBuildingThem(String prefix) {
    sendBody(prefix + "[" + "[[[[[[[[]]]]]]]],".repeat(400_000));
    ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long startBytes = threads.getCurrentThreadAllocatedBytes();

    assertThatIllegalArgumentException()
        .isThrownBy(
            () ->
                requests
                    .get(0)
                    .parseJsonBody(
                        parser -> CommitRequest.parseBody(parser, EmptyHttpHeaders.INSTANCE)));

    assertThat(threads.getCurrentThreadAllocatedBytes() - startBytes).isLessThan(50 << 20);
  }

  @Test
  void leavesFileDescriptorsForFilesAndOtherNodes() {
    EmbeddedChannel listener =
        new EmbeddedChannel(
            new ConnectionLimiter(
                new ClientLimits(100, 0, 1 << 30, 256, 147),
                memory.getBudget(MemoryUse.HTTP_CONNECTIONS),
                new IdleConnections()));
    for (int index = 0; index < 16; index++) {
      listener.writeInbound(new EmbeddedChannel());
    }
    assertThat(listener.inboundMessages()).hasSize(13);

    listener.<EmbeddedChannel>readInbound().finishAndReleaseAll();
    listener.writeInbound(new EmbeddedChannel());
    assertThat(listener.inboundMessages()).hasSize(13);
  }

  private void assertUnknownAndClosed() {
    assertThat(readOutput()).startsWith("HTTP/1.1 202").contains("UNKNOWN");
    assertThat(channel.isOpen()).isFalse();
    assertThat(requests).isEmpty();
  }

  private void sendCommit(String field, @Nullable String bodyKey) {
    String body =
        "{%s\"records\": [{\"topic\": \"orders\", \"value\": null}]}"
            .formatted(bodyKey == null ? "" : "\"key\": \"" + bodyKey + "\", ");
    sendText(HEAD + field + "\r\nContent-Length: " + body.length() + "\r\n\r\n" + body);
  }

  private void sendBody(String body) {
    sendText(HEAD + "Content-Length: " + body.length() + "\r\n\r\n" + body);
  }

  private void sendText(String text) {
    channel.writeInbound(Unpooled.copiedBuffer(text, UTF_8));
  }

  private String readOutput() {
    StringBuilder text = new StringBuilder();
    for (ByteBuf part = channel.readOutbound(); part != null; part = channel.readOutbound()) {
      text.append(part.toString(UTF_8));
      part.release();
    }
    return text.toString();
  }
}
