package io.verdict.server.partition;

import static org.assertj.core.api.Assertions.assertThat;

import io.verdict.protocol.ErrorCode;
import io.verdict.protocol.message.BrokerMessage.LocateWrite;
import io.verdict.protocol.message.BrokerMessage.ProducerPing;
import io.verdict.protocol.message.BrokerMessage.Write;
import io.verdict.protocol.message.BrokerMessage.WriteLocation;
import io.verdict.protocol.message.BrokerMessage.WriteResponse;
import io.verdict.protocol.message.Message;
import io.verdict.protocol.net.EventLoop;
import io.verdict.protocol.net.Peer;
import io.verdict.protocol.net.Versions;
import io.verdict.protocol.transaction.TransactionId;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** A native producer whose every message the test controls. */
public final class ScriptedProducer {
  private final BrokerFixture fixture;
  private final long producerId;
  private final int epoch;
  private final Map<EventLoop, RecordingConnection> connections = new HashMap<>();
  private long nextSequence;
  public String principal = Peer.ANONYMOUS;
  public int timeoutMillis = 60_000;

  public ScriptedProducer(BrokerFixture fixture, long producerId, int epoch) {
    this.fixture = fixture;
    this.producerId = producerId;
    this.epoch = epoch;
  }

  /** Returns the connection to the running process of the appointed leader. */
  public RecordingConnection getConnection() {
    return connections.computeIfAbsent(
        fixture.getLeaderNode().getLoop(),
        loop -> new RecordingConnection(new Peer(null, principal, 0, 1, Versions.LATEST)));
  }

  /** Returns the next write, in a transaction of its own, with no earlier write pending. */
  public Write createWrite(String... values) {
    return createWrite(nextSequence, nextSequence++, BrokerFixture.createBatch(values));
  }

  public Write createWrite(long sequence, long lowestPendingSequence, byte[] batch) {
    TransactionId id = new TransactionId(producerId, epoch, 0, sequence);
    return new Write(
        BrokerFixture.GROUP_ID, id, sequence, lowestPendingSequence, timeoutMillis, batch);
  }

  public void sendMessage(Message message) {
    getConnection().deliverMessage(fixture.getLeaderNode(), message);
  }

  public WriteResponse sendAndWait(Write write) {
    List<Message> responses = getConnection().responses;
    responses.clear();
    sendMessage(write);
    fixture.runUntil(() -> !responses.isEmpty());
    return (WriteResponse) responses.get(0);
  }

  /** Writes {@code values} in a new transaction, and leaves it open. */
  public Write writeValues(String... values) {
    Write write = createWrite(values);
    assertThat(sendAndWait(write).error()).isEqualTo(ErrorCode.NONE);
    return write;
  }

  public Write commitValues(String... values) {
    Write write = writeValues(values);
    fixture.shard.pushOutcome(write.transactionId(), true);
    return write;
  }

  /**
   * Returns the final offset of a committed write that was acknowledged with {@code baseOffset}.
   */
  public long locateWrite(Write write, long baseOffset) {
    List<Message> responses = getConnection().responses;
    responses.clear();
    sendMessage(
        new LocateWrite(write.groupId(), write.transactionId(), write.writeSequence(), baseOffset));
    fixture.runUntil(() -> !responses.isEmpty());
    return ((WriteLocation) responses.get(0)).baseOffset();
  }

  public void pingForMillis(long millis) {
    for (long elapsedMillis = 0; elapsedMillis < millis; elapsedMillis += 250) {
      sendMessage(new ProducerPing(producerId, epoch));
      fixture.runForMillis(250);
    }
  }
}
