package io.verdict.bench.driver;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.verdict.client.Committed;
import io.verdict.client.RecordPosition;
import io.verdict.protocol.net.Address;
import io.verdict.protocol.net.EventLoop;
import io.verdict.protocol.transaction.Handle;
import io.verdict.protocol.transaction.TransactionHandle;
import io.verdict.testkit.history.Event.Call;
import io.verdict.testkit.history.Event.Result;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.header.Header;
import org.jspecify.annotations.Nullable;

/** Sends checkouts to {@code POST /v1/commit}. Intended aborts and queries use {@code delegate}. */
public final class HttpDriver implements Driver {
  private static final ObjectMapper JSON = new ObjectMapper();

  private final Driver delegate;
  private final List<Address> servers;
  private final EventLoop loop;
  private final EventLoopGroup group =
      new MultiThreadIoEventLoopGroup(
          1, new DefaultThreadFactory("http-load", true), NioIoHandler.newFactory());

  public HttpDriver(Driver delegate, List<Address> servers, EventLoop loop) {
    this.delegate = delegate;
    this.servers = servers;
    this.loop = loop;
  }

  @Override
  public boolean isKafkaProducer() {
    return false;
  }

  @Override
  public CompletableFuture<Producer> openProducer(String transactionalId) {
    return delegate
        .openProducer(transactionalId)
        .thenApply(
            producer ->
                new HttpProducer(
                    producer,
                    new HttpCommitClient(group, servers, loop.getRandom().nextInt(servers.size())),
                    loop));
  }

  @Override
  public CompletableFuture<Reply> queryHandle(Call call, Handle handle) {
    return delegate.queryHandle(call, handle);
  }

  @Override
  public CompletableFuture<Reply> lookupKey(String key) {
    return delegate.lookupKey(key);
  }

  private record HttpProducer(Producer delegate, HttpCommitClient client, EventLoop loop)
      implements Producer {
    @Override
    public @Nullable Transaction beginTransaction(@Nullable String key) {
      return delegate.beginTransaction(key);
    }

    @Override
    public CompletableFuture<Reply> commitRecords(
        String key, List<ProducerRecord<byte[], byte[]>> records) {
      return client
          .postCommit(encodeRequest(key, records))
          .handle(
              (body, failure) ->
                  failure == null
                      ? decodeResponse(body)
                      : new Reply(Result.UNKNOWN, null, "NO_RESPONSE"))
          .whenCompleteAsync((reply, failure) -> {}, loop);
    }

    @Override
    public void close() {
      client.close();
      delegate.close();
    }
  }

  private static byte[] encodeRequest(String key, List<ProducerRecord<byte[], byte[]>> records) {
    ObjectNode body = JSON.createObjectNode().put("key", key);
    ArrayNode recordArray = body.putArray("records");
    for (ProducerRecord<byte[], byte[]> record : records) {
      ArrayNode headerArray =
          recordArray
              .addObject()
              .put("topic", record.topic())
              .put("partition", record.partition())
              .put("key_base64", record.key())
              .put("value_base64", record.value())
              .putArray("headers");
      for (Header header : record.headers()) {
        headerArray.addObject().put("key", header.key()).put("value_base64", header.value());
      }
    }
    try {
      return JSON.writeValueAsBytes(body);
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  private static Reply decodeResponse(byte[] bytes) {
    JsonNode body;
    try {
      body = JSON.readTree(bytes);
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
    Handle handle = body.has("handle") ? Handle.parse(body.path("handle").asText()) : null;
    return switch (body.path("outcome").asText()) {
      case "COMMITTED" -> decodeCommit(body, (TransactionHandle) Objects.requireNonNull(handle));
      case "ABORTED" -> new Reply(Result.KEY_CLOSED, handle, "");
      case "UNKNOWN" -> new Reply(Result.UNKNOWN, handle, body.path("reason").asText());
      default -> throw new IllegalStateException("The response has no outcome: " + body);
    };
  }

  /**
   * Concurrent requests have no order, so the attempt count is 0, as for any but a first attempt.
   */
  private static Reply decodeCommit(JsonNode body, TransactionHandle handle) {
    List<RecordPosition> positions = new ArrayList<>();
    for (JsonNode position : body.path("positions")) {
      positions.add(
          new RecordPosition(
              position.path("topic").asText(),
              position.path("partition").asInt(),
              position.path("offset").asLong()));
    }
    return Replies.convertOutcome(
        new Committed(handle, body.path("duplicate").asBoolean(), 0, positions));
  }
}
