package io.verdict.server.kafka.connection;

import io.verdict.protocol.RequestOrder;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;

/**
 * Bounds when one connection's current requests were sent, which Kafka's protocol does not tell. A
 * client sends a request after the previous response, so that is the proven bound. Both bounds
 * advance only while the connection is idle, which keeps them valid for pipelined requests.
 */
public final class SendTimeBounds {
  /** A moment on the broker, by its monotonic clock and by its metadata. */
  public record Bound(long monotonicNanos, long metadataVersion, int nextGroupId) {}

  private static final Bound UNKNOWN = new Bound(Long.MIN_VALUE, 0, 0);

  private final KafkaLoop loop;
  private final KafkaConnection connection;
  private final long sessionId;
  private final Runnable recordResponseTask = this::recordResponseIfIdle;
  private Bound provenBound;
  private Bound arrivalBound;
  private long sequence;

  SendTimeBounds(KafkaLoop loop, KafkaConnection connection) {
    this.loop = loop;
    this.connection = connection;
    sessionId = loop.getEventLoop().getRandom().nextLong();
    // A proxy may open this connection long after its client has sent the first request.
    provenBound = UNKNOWN;
    arrivalBound = loop.pauses.hasResumedRecently() ? UNKNOWN : captureBound();
  }

  /** Returns the order of the running request on the receiver's {@code clock}. */
  public RequestOrder getProvenOrder(ToLongFunction<Bound> clock) {
    return new RequestOrder(clock.applyAsLong(provenBound), sessionId, sequence);
  }

  /** Returns how many requests the connection has started, including the running one. */
  public long getRequestCount() {
    return sequence;
  }

  /** Returns whether the running request may have been sent before {@code groupId} was created. */
  public boolean mayPrecedePartition(int groupId) {
    return groupId >= provenBound.nextGroupId();
  }

  /**
   * Handles a conflict with the proven bound. A repetition would prove that the client still waits,
   * but only the Java client repeats every admin request. For the others, the arrival time counts
   * as the send time if the connection stays open: one that was abandoned has its close in transit.
   *
   * @param retry receives the order by arrival
   * @param refuse answers with a retriable error
   */
  public void handleConflict(
      ToLongFunction<Bound> clock, Consumer<RequestOrder> retry, Runnable refuse) {
    if (connection.isJavaClient()) {
      refuse.run();
      return;
    }
    loop.getEventLoop()
        .schedule(
            loop.getContext().cluster().getTiming().getDurableResponseNanos(),
            () -> {
              if (connection.isClosed()) {
                refuse.run();
              } else {
                retry.accept(
                    new RequestOrder(clock.applyAsLong(arrivalBound), sessionId, sequence));
              }
            });
  }

  /** Called before a received request is queued. */
  void recordArrival() {
    if (connection.isIdle() && !loop.pauses.hasResumedRecently()) {
      arrivalBound = captureBound();
    }
  }

  void recordStart() {
    sequence++;
  }

  /** Requests that are read in this iteration were sent before the response. */
  void recordResponse() {
    loop.getEventLoop().runBeforeFlush(recordResponseTask);
  }

  private void recordResponseIfIdle() {
    if (connection.isIdle()) {
      provenBound = captureBound();
    }
  }

  private Bound captureBound() {
    return new Bound(
        loop.getEventLoop().getMonotonicNanos(),
        loop.getMetadata().getVersion(),
        loop.getMetadata().getNextGroupId());
  }
}
