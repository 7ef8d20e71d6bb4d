package io.verdict.server.recovery.fence;

import static java.util.Objects.requireNonNull;

import io.verdict.protocol.ThrottledLog;
import io.verdict.protocol.message.LossMessage.Generation;
import io.verdict.protocol.message.LossMessage.GenerationNotice;
import io.verdict.protocol.message.Message;
import io.verdict.protocol.net.Address;
import io.verdict.protocol.net.Connection;
import io.verdict.protocol.net.ConnectionHandler;
import io.verdict.protocol.net.ConnectionHandler.CloseReason;
import io.verdict.protocol.net.EventLoop;
import io.verdict.protocol.net.ForwardingLoop;
import io.verdict.protocol.net.Versions;
import io.verdict.runtime.Worker;
import io.verdict.server.identity.DataDirectory;
import io.verdict.server.identity.RestoreMarker;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Closes the connections between nodes of different generations, and changes no data for that
 * reason.
 *
 * <p>The handshake is frozen, so a recovered node names its generation in its first message, and
 * holds the peer's messages until the peer has named the same one. Nodes of the initial generation
 * exchange nothing. A tunnel needs no check, because both of its carriers have had one.
 *
 * <p>A node halts if a peer proves that a recovery has replaced its generation. Otherwise the
 * excluded controllers could form their former majority. An instance is confined to one loop.
 */
public final class GenerationFence {
  private static final ThrottledLog REFUSALS = new ThrottledLog(GenerationFence.class);
  private static final int MAX_HELD_MESSAGE_COUNT = 100_000;

  private final DataDirectory directory;
  private final Worker worker;
  private Consumer<Connection> conflictListener = connection -> {};

  /** A failed task of {@code worker} halts the node. */
  public GenerationFence(DataDirectory directory, Worker worker) {
    this.directory = directory;
    this.worker = worker;
  }

  /** Sets the listener for each connection that is about to close because of its generation. */
  public void setConflictListener(Consumer<Connection> listener) {
    conflictListener = listener;
  }

  /** Returns a view of {@code eventLoop} that checks the connections that it opens. */
  public EventLoop wrapLoop(EventLoop eventLoop) {
    return new ForwardingLoop<EventLoop>(eventLoop) {
      @Override
      public Connection connect(Address address, int groupId, ConnectionHandler handler) {
        return loop.connect(address, groupId, wrapHandler(handler));
      }
    };
  }

  /**
   * Returns the handler of one connection. An admitted {@link GenerationNotice} is passed on too.
   */
  public ConnectionHandler wrapHandler(ConnectionHandler handler) {
    return new CheckedConnection(handler);
  }

  /**
   * Names this node's generation, unless it has none or the initial one. Returns whether it has
   * another. It closes {@code connection} if the peer's release cannot decode the entries that
   * declare the loss.
   */
  public boolean announceGeneration(Connection connection) {
    Generation generation = directory.getGeneration();
    boolean isRecovered = generation != null && !generation.equals(Generation.INITIAL);
    RestoreMarker marker = directory.getRestoreMarker();
    boolean needsVersion4 =
        isRecovered || (marker != null && marker.minClusterVersion() >= Versions.V4);
    if (needsVersion4 && !connection.supportsVersion(Versions.V4)) {
      REFUSALS.logEvent(
          () ->
              "Closing a connection: a recovered or partly restored cluster needs release 0.4, which %s lacks"
                  .formatted(connection.getPeer().node()));
      connection.close();
    } else if (isRecovered) {
      connection.send(createNotice());
    }
    return isRecovered;
  }

  private GenerationNotice createNotice() {
    return new GenerationNotice(directory.getGeneration(), !directory.hasStagedRecovery());
  }

  private final class CheckedConnection implements ConnectionHandler {
    private final ConnectionHandler handler;

    /** Null unless this end waits for the peer's notice. */
    private @Nullable List<Message> heldMessages;

    private boolean hasSentNotice;
    private @Nullable String refusal;

    CheckedConnection(ConnectionHandler handler) {
      this.handler = handler;
    }

    @Override
    public void onOpen(Connection connection) {
      if (connection.getPeer().node() != null && announceGeneration(connection)) {
        hasSentNotice = true;
        heldMessages = new ArrayList<>();
      }
      if (connection.isOpen()) {
        handler.onOpen(connection);
      }
    }

    @Override
    public void onMessage(Connection connection, Message message) {
      if (refusal != null) {
        return;
      }
      if (message instanceof GenerationNotice notice && connection.getPeer().node() != null) {
        handleNotice(connection, notice);
      } else if (heldMessages == null) {
        handler.onMessage(connection, message);
      } else if (heldMessages.size() < MAX_HELD_MESSAGE_COUNT) {
        heldMessages.add(message);
      } else {
        connection.close();
      }
    }

    private void handleNotice(Connection connection, GenerationNotice notice) {
      int peerId = requireNonNull(connection.getPeer().node()).nodeId();
      Generation local = directory.getGeneration();
      Generation remote = notice.generation();
      if (local == null || remote == null || local.id() == remote.id()) {
        answerNotice(connection);
        admitPeer(connection, notice);
      } else if (notice.isActive() && directory.isSupersededBy(remote)) {
        String detail =
            ("Node %d runs generation %x, with which a recovery replaced this data directory's generation %x."
                    + " Apply that recovery's plan if it includes this node. Otherwise start with an empty data directory")
                .formatted(peerId, remote.id(), local.id());
        refusePeer(connection, detail);
        worker.submit(
            () -> {
              throw new IOException(detail);
            });
      } else {
        answerNotice(connection);
        conflictListener.accept(connection);
        refusePeer(
            connection,
            "Node %d has generation %x, and this node %x: they are not from the same recovery or restore"
                .formatted(peerId, remote.id(), local.id()));
      }
    }

    private void answerNotice(Connection connection) {
      if (!hasSentNotice) {
        hasSentNotice = true;
        connection.send(createNotice());
      }
    }

    private void admitPeer(Connection connection, GenerationNotice notice) {
      List<Message> messages = Objects.requireNonNullElse(heldMessages, List.of());
      heldMessages = null;
      handler.onMessage(connection, notice);
      messages.stream()
          .takeWhile(message -> connection.isOpen())
          .forEach(message -> handler.onMessage(connection, message));
    }

    private void refusePeer(Connection connection, String detail) {
      refusal = detail;
      REFUSALS.logEvent(() -> "Closing a connection: " + detail);
      connection.close();
    }

    @Override
    public void onClose(Connection connection, CloseReason reason, String detail) {
      if (refusal == null) {
        handler.onClose(connection, reason, detail);
      } else {
        handler.onClose(connection, CloseReason.REJECTED, refusal);
      }
    }
  }
}
