package io.verdict.server.runtime;

import io.verdict.protocol.InvariantViolation;
import io.verdict.protocol.ThrottledLog;
import io.verdict.protocol.message.ControllerMessage.ProtocolError;
import io.verdict.protocol.message.Message;
import io.verdict.protocol.net.Connection;
import io.verdict.protocol.net.ConnectionHandler;
import io.verdict.protocol.net.ConnectionHandler.CloseReason;
import io.verdict.protocol.net.EventLoop;
import io.verdict.protocol.trace.Tracer;
import io.verdict.runtime.Prefetcher;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Routes the messages of all of one event loop's connections, accepted or opened, by type. */
public final class MessageDispatcher implements ConnectionHandler {
  private static final ThrottledLog REFUSALS = new ThrottledLog(MessageDispatcher.class);

  private final IdentityHashMap<Class<?>, BiConsumer<Connection, Message>> handlers =
      new IdentityHashMap<>();
  private final List<Consumer<Connection>> openListeners = new ArrayList<>();
  private final List<BiConsumer<Connection, CloseReason>> closeListeners = new ArrayList<>();

  private BiPredicate<Connection, Message> clientGuard = (connection, message) -> true;
  private BiPredicate<Connection, Message> nodeGuard = (connection, message) -> true;

  private Consumer<List<? extends Message>> prefetcher = messages -> {};
  private @Nullable TickQueue tickQueue;
  private long messageCount;

  /** Registers the only handler of a message record, or of every record of a sealed family. */
  public <T extends Message> void register(Class<T> type, BiConsumer<Connection, T> handler) {
    registerRecords(type, (connection, message) -> handler.accept(connection, type.cast(message)));
  }

  private void registerRecords(Class<?> type, BiConsumer<Connection, Message> handler) {
    if (type.isSealed()) {
      for (Class<?> subtype : type.getPermittedSubclasses()) {
        registerRecords(subtype, handler);
      }
    } else {
      InvariantViolation.check(handlers.put(type, handler) == null, "Two handlers for %s", type);
    }
  }

  /** Makes {@code guard} decide which messages of clients reach their handlers. */
  public void setClientGuard(BiPredicate<Connection, Message> guard) {
    clientGuard = guard;
  }

  /** Makes {@code guard} decide which messages of nodes reach their handlers. */
  public void setNodeGuard(BiPredicate<Connection, Message> guard) {
    nodeGuard = guard;
  }

  /** Lets {@code newPrefetcher} see batches of messages before their handlers get any of them. */
  public void setPrefetcher(Consumer<List<? extends Message>> newPrefetcher) {
    prefetcher = newPrefetcher;
  }

  /** Lets native producers' writes wait for the ticks of {@code loop}. */
  public void enableTicks(EventLoop loop) {
    tickQueue =
        new TickQueue(
            loop,
            writes -> prefetcher.accept(writes),
            (connection, message) ->
                dispatchClientMessage(
                    connection, message, Objects.requireNonNull(handlers.get(message.getClass()))));
  }

  public void addOpenListener(Consumer<Connection> listener) {
    openListeners.add(listener);
  }

  public void addCloseListener(BiConsumer<Connection, CloseReason> listener) {
    closeListeners.add(listener);
  }

  /** Counts a message of this loop that is dispatched elsewhere, such as a Kafka request. */
  public void countMessage() {
    messageCount++;
  }

  /** Returns how many messages this loop has handled, nested ones included. */
  long getMessageCount() {
    return messageCount;
  }

  @Override
  public void onOpen(Connection connection) {
    openListeners.forEach(listener -> listener.accept(connection));
  }

  @Override
  public void onMessage(Connection connection, Message message) {
    countMessage();
    Tracer.recordReceipt(message);
    BiConsumer<Connection, Message> handler = handlers.get(message.getClass());
    boolean fromClient = connection.getPeer().node() == null;
    if (handler != null && !(fromClient && message instanceof Message.NodeOnly)) {
      if (fromClient) {
        if (tickQueue == null || !tickQueue.offerMessage(connection, message)) {
          dispatchClientMessage(connection, message, handler);
        }
      } else if (nodeGuard.test(connection, message)) {
        handler.accept(connection, message);
      }
    } else if (fromClient) {
      String detail = "This node does not accept " + message.getClass().getSimpleName();
      REFUSALS.logEvent(() -> "Closing a client connection: " + detail);
      connection.send(new ProtocolError(detail));
      connection.close();
    }
  }

  /** Calls {@link #onMessage} for each of {@code messages}. */
  public void dispatchMessages(Connection connection, List<Message> messages) {
    for (int index = 0; index < messages.size(); index++) {
      if (index % Prefetcher.MAX_BATCH_SIZE == 0) {
        prefetcher.accept(
            messages.subList(index, Math.min(index + Prefetcher.MAX_BATCH_SIZE, messages.size())));
      }
      onMessage(connection, messages.get(index));
    }
  }

  private void dispatchClientMessage(
      Connection connection, Message message, BiConsumer<Connection, Message> handler) {
    try {
      if (clientGuard.test(connection, message)) {
        handler.accept(connection, message);
      }
    } catch (RuntimeException failure) {
      // No error is sent, because the request may have taken effect.
      HandlerFailures.reportFailure(failure);
      connection.close();
    }
  }

  @Override
  public void onClose(Connection connection, CloseReason reason, String detail) {
    closeListeners.forEach(listener -> listener.accept(connection, reason));
  }
}
