package io.verdict.server.partition;

import io.verdict.protocol.message.Message;
import io.verdict.protocol.net.Connection;
import io.verdict.protocol.net.EventLoop;
import io.verdict.protocol.net.NodeIdentity;
import io.verdict.protocol.net.Peer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A connection, as a broker sees it, whose other end is the test. */
public class RecordingConnection implements Connection {
  public final List<Message> responses = new ArrayList<>();
  private final Peer peer;
  private long lastReceiveNanos;
  private boolean isOpen = true;

  public RecordingConnection(@Nullable NodeIdentity node, String principal) {
    this(new Peer(node, principal, 0, 1));
  }

  RecordingConnection(Peer peer) {
    this.peer = peer;
  }

  public void deliverMessage(BrokerProcess node, Message message) {
    EventLoop loop = node.getLoop();
    node.execute(() -> lastReceiveNanos = loop.getActiveNanos());
    node.receiveMessage(this, message);
  }

  @Override
  public void send(Message message) {
    responses.add(message);
  }

  @Override
  public boolean isOpen() {
    return isOpen;
  }

  @Override
  public boolean isWritable() {
    return isOpen;
  }

  @Override
  public Peer getPeer() {
    return peer;
  }

  @Override
  public long getLastReceiveNanos() {
    return lastReceiveNanos;
  }

  @Override
  public void close() {
    isOpen = false;
  }
}
