package io.verdict.server.kafka.connection;

import io.verdict.protocol.RequestOrder;
import io.verdict.protocol.net.EventLoop;
import io.verdict.protocol.timing.NodeTiming;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;

/**
 * Bounds when one connection's current requests were sent, which Kafka's protocol does not tell. A
 * client sends a request after the previous response, so that is the proven bound. It advances only
 * while the connection is idle. A pipelined request can still arrive after its predecessor's
 * response, so a request that may be pipelined is first checked against the settled bound.
 */
public final class SendTimeBounds {
  /** A moment on the broker, by its monotonic clock and by its metadata. */
  public record Bound(long monotonicNanos, long metadataVersion, int nextGroupId) {}

  private record Arrival(long timeNanos, boolean followsPause) {}

  private static final Bound UNKNOWN = new Bound(Long.MIN_VALUE, 0, 0);

  private static final long POLL_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

  private final KafkaLoop loop;
  private final KafkaConnection connection;
  private final long sessionId;
  private final long acceptNanos;
  private final Runnable recordResponseTask = this::recordResponseIfIdle;
  private final Queue<Arrival> queuedArrivals = new ArrayDeque<>();
  private Bound provenBound;
  private Bound arrivalBound;

  /** The first response, or the latest proven bound that {@link #awaitClose} has confirmed. */
  private Bound settledBound = UNKNOWN;

  private long sequence;
  private Arrival arrival = new Arrival(Long.MIN_VALUE, /* followsPause= */ false);

  SendTimeBounds(KafkaLoop loop, KafkaConnection connection) {
    this.loop = loop;
    this.connection = connection;
    sessionId = loop.getEventLoop().getRandom().nextLong();
    acceptNanos = loop.getEventLoop().getMonotonicNanos();
    // A proxy may open this connection long after its client has sent the first request.
    provenBound = UNKNOWN;
    arrivalBound = loop.pauses.hasResumedRecently() ? UNKNOWN : captureBound();
  }

  /** Returns the order of the running request on the receiver's {@code clock}. */
  public RequestOrder getProvenOrder(ToLongFunction<Bound> clock) {
    return createOrder(clock, provenBound);
  }

  /** As {@link #getProvenOrder}, but also valid for a pipelined request. */
  public RequestOrder getSettledOrder(ToLongFunction<Bound> clock) {
    return createOrder(clock, settledBound);
  }

  /** Returns the order by arrival, which is valid only if {@link #awaitClose} sees no close. */
  public RequestOrder getArrivalOrder(ToLongFunction<Bound> clock) {
    return createOrder(clock, getLatestBound());
  }

  /**
   * Returns the order by arrival if the request followed the previous response too closely to have
   * timed out in transit, and otherwise the proven order.
   */
  public RequestOrder getUndelayedOrder(ToLongFunction<Bound> clock) {
    long earliestSendNanos = Math.max(acceptNanos, provenBound.monotonicNanos());
    Bound latestBound = getLatestBound();
    boolean mayBeDelayed = latestBound.monotonicNanos() > earliestSendNanos + getCloseWaitNanos();
    return createOrder(clock, mayBeDelayed ? provenBound : latestBound);
  }

  public long getAcceptNanos() {
    return acceptNanos;
  }

  /** Returns when the running request was received, which is an upper bound of its send time. */
  public long getArrivalNanos() {
    return arrival.timeNanos();
  }

  /** Returns whether the running request may have waited in its socket while the broker paused. */
  public boolean hasArrivedAfterPause() {
    return arrival.followsPause();
  }

  /** Returns whether the close of the client's previous connection may still be in transit. */
  public boolean isNewConnection() {
    return arrival.timeNanos() <= acceptNanos + getCloseWaitNanos();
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
    awaitClose(() -> retry.accept(getArrivalOrder(clock)), refuse);
  }

  /** Waits for the close that follows an abandoned request, and then runs one of the callbacks. */
  public void awaitClose(Runnable onOpen, Runnable onClosed) {
    awaitClose(getCloseWaitNanos(), onOpen, onClosed);
  }

  /** As {@link #awaitClose}, but the waits of queued requests overlap. */
  public void awaitCloseSinceArrival(Runnable onOpen, Runnable onClosed) {
    long queuedNanos = loop.getEventLoop().getMonotonicNanos() - arrival.timeNanos();
    awaitClose(Math.max(0, getCloseWaitNanos() - queuedNanos), onOpen, onClosed);
  }

  private void awaitClose(long delayNanos, Runnable onOpen, Runnable onClosed) {
    Runnable checkClose =
        () -> {
          if (connection.isClosed()) {
            onClosed.run();
          } else {
            settledBound = provenBound;
            onOpen.run();
          }
        };
    loop.getEventLoop().schedule(delayNanos, () -> runAfterPendingInput(checkClose));
  }

  /**
   * After a stall, a due timer can run before the loop has polled its sockets. A timer that is set
   * then follows the next poll, and a task follows the one in which the transport reports a close.
   */
  private void runAfterPendingInput(Runnable task) {
    EventLoop eventLoop = loop.getEventLoop();
    eventLoop.schedule(POLL_DELAY_NANOS, () -> eventLoop.execute(task));
  }

  /** Called before a received request is queued. */
  void recordArrival() {
    boolean followsPause = loop.pauses.hasResumedRecently();
    queuedArrivals.add(new Arrival(loop.getEventLoop().getMonotonicNanos(), followsPause));
    if (connection.isIdle() && !followsPause) {
      arrivalBound = captureBound();
    }
  }

  void recordStart() {
    sequence++;
    arrival = queuedArrivals.remove();
  }

  /** Requests that are read in this iteration were sent before the response. */
  void recordResponse() {
    loop.getEventLoop().runBeforeFlush(recordResponseTask);
  }

  private void recordResponseIfIdle() {
    if (connection.isIdle()) {
      provenBound = captureBound();
      // Clients pipeline nothing behind ApiVersions.
      if (sequence == 1) {
        settledBound = provenBound;
      }
    }
  }

  /** After a pause of the broker, the arrival bound is that of an earlier request. */
  private Bound getLatestBound() {
    return arrivalBound.monotonicNanos() > provenBound.monotonicNanos()
        ? arrivalBound
        : provenBound;
  }

  private RequestOrder createOrder(ToLongFunction<Bound> clock, Bound bound) {
    return new RequestOrder(clock.applyAsLong(bound), sessionId, sequence);
  }

  private long getCloseWaitNanos() {
    return new NodeTiming(loop.getContext().cluster().getTiming()).getCloseWaitNanos();
  }

  private Bound captureBound() {
    return new Bound(
        loop.getEventLoop().getMonotonicNanos(),
        loop.getMetadata().getVersion(),
        loop.getMetadata().getNextGroupId());
  }
}
