package io.verdict.cli;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.verdict.protocol.message.Message;
import io.verdict.protocol.net.Address;
import io.verdict.protocol.net.Connection;
import io.verdict.protocol.net.ConnectionHandler;
import io.verdict.protocol.net.EventLoop;
import io.verdict.protocol.net.NodeIdentity;
import io.verdict.protocol.netty.NettyLoop;
import io.verdict.protocol.netty.NettyNetwork;
import io.verdict.protocol.security.Credentials;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import org.jspecify.annotations.Nullable;

/** One native connection that sends exactly what a test gives it. */
final class RawNativeClient implements ConnectionHandler, AutoCloseable {
  private final BlockingQueue<Object> events = new LinkedBlockingQueue<>();
  private final NettyNetwork network = new NettyNetwork("raw", 1, events::add);
  private final EventLoop loop;
  private final Connection connection;

  record Closure(CloseReason reason, String detail) {}

  RawNativeClient(
      Address address, int groupId, Map<String, ?> properties, @Nullable NodeIdentity identity) {
    network.setLocalIdentity(identity);
    EventLoop authenticated =
        ((NettyLoop) network.getLoops().get(0)).withCredentials(Credentials.parse(properties));
    loop = authenticated;
    connection =
        CompletableFuture.supplyAsync(
                () -> authenticated.connect(address, groupId, this), authenticated)
            .join();
  }

  void sendMessage(Message message) {
    loop.execute(() -> connection.send(message));
  }

  /** Returns the next message or {@link Closure} of {@code type}, and skips other messages. */
  <T> T receiveEvent(Class<T> type) {
    while (true) {
      Object event = pollEvent();
      if (type.isInstance(event)) {
        return type.cast(event);
      }
      assertThat(event)
          .as("While waiting for %s", type.getSimpleName())
          .isInstanceOf(Message.class);
    }
  }

  <T> T exchangeRequest(Message request, Class<T> responseType) {
    sendMessage(request);
    return receiveEvent(responseType);
  }

  private Object pollEvent() {
    try {
      return Objects.requireNonNull(events.poll(60, SECONDS), "No event within 60 s");
    } catch (InterruptedException exception) {
      throw new AssertionError(exception);
    }
  }

  @Override
  public void onMessage(Connection source, Message message) {
    events.add(message);
  }

  @Override
  public void onClose(Connection source, CloseReason reason, String detail) {
    events.add(new Closure(reason, detail));
  }

  @Override
  public void close() {
    network.close();
  }
}
