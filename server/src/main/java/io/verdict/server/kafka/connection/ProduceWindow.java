package io.verdict.server.kafka.connection;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.verdict.protocol.net.EventLoop;
import io.verdict.protocol.timing.CreditTiming;
import io.verdict.protocol.timing.Timing;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Spends credit on behalf of one event loop's Kafka producers, which cannot hold any. Their Produce
 * requests start in the order of arrival while the bytes in flight are within the window. See
 * journal/decisions/stock-back-pressure.md.
 */
final class ProduceWindow {
  /**
   * Every connection may exceed the window at this rate, or at half of it if the client obeys the
   * throttle time. A default Java producer thus sends its full buffer in half of its timeout.
   */
  private static final long MIN_BYTES_PER_SECOND = 1 << 20;

  /** A producer with smaller requests has no backlog, and fills its batches meanwhile. */
  private static final long MIN_TIMEOUT_NANOS = MILLISECONDS.toNanos(15);

  /** Five pipelined requests stay far below the default {@code request.timeout.ms}. */
  private static final long MAX_TIMEOUT_NANOS = SECONDS.toNanos(2);

  /** A request counts for one or two periods, so a stalled partition cannot hold the window. */
  private static final long PERIOD_NANOS = MILLISECONDS.toNanos(500);

  /** The window's part of the credit time. The rest keeps the commits' latency within theirs. */
  private static final int CREDIT_DIVISOR = 4;

  /** It applies without a reduced grant, so that a burst starts within a few round trips. */
  private static final int FULL_CREDIT_MILLIS =
      (int) NANOSECONDS.toMillis(new CreditTiming(Timing.DEFAULT).getMaxCreditNanos());

  private final EventLoop loop;
  private final long minBytes;
  private final long maxBytes;
  private final BooleanSupplier hasBulkBacklog;
  private final Set<Ticket> waitingTickets = new LinkedHashSet<>();
  private Period current = new Period();
  private Period previous = new Period();
  private long periodIndex;
  private boolean isDrainScheduled;

  private static final class Period {
    long inFlightBytes;
    long answeredBytes;
    int minCreditMillis = FULL_CREDIT_MILLIS;
  }

  /** One request's part of the window. */
  final class Ticket {
    private final int costBytes;
    private @Nullable Runnable onStart;
    private EventLoop.@Nullable Timer timer;
    private @Nullable Period period;
    private int throttleMillis;

    private Ticket(int costBytes) {
      this.costBytes = costBytes;
    }

    boolean isStarted() {
      return period != null;
    }

    /** Returns the request's wait if it has exceeded the window, and otherwise 0. */
    int getThrottleMillis() {
      return throttleMillis;
    }

    /** Runs {@code action} once the request may start, and never during this call. */
    void awaitStart(int sizeBytes, Runnable action) {
      long timeoutNanos =
          Math.min(
              Math.max(MIN_TIMEOUT_NANOS, SECONDS.toNanos(sizeBytes) / MIN_BYTES_PER_SECOND),
              MAX_TIMEOUT_NANOS);
      onStart = action;
      waitingTickets.add(this);
      timer =
          loop.schedule(
              timeoutNanos,
              () -> {
                throttleMillis = hasCapacity() ? 0 : (int) NANOSECONDS.toMillis(timeoutNanos);
                startRequest();
                scheduleDrain();
              });
    }

    void releaseBytes() {
      if (period != null) {
        advancePeriod();
        period.inFlightBytes -= costBytes;
        current.answeredBytes += costBytes;
        scheduleDrain();
      }
    }

    private void startRequest() {
      period = current;
      current.inFlightBytes += costBytes;
      if (timer != null && onStart != null) {
        timer.cancel();
        waitingTickets.remove(this);
        onStart.run();
      }
    }
  }

  /**
   * @param minBytes the window without any throughput
   * @param maxBytes the largest window
   * @param hasBulkBacklog whether a loop of the node can queue few more paced writes
   */
  ProduceWindow(EventLoop loop, long minBytes, long maxBytes, BooleanSupplier hasBulkBacklog) {
    this.loop = loop;
    this.minBytes = minBytes;
    this.maxBytes = maxBytes;
    this.hasBulkBacklog = hasBulkBacklog;
  }

  /**
   * Returns a started ticket if the window has capacity, and no other request waits.
   *
   * @param creditMillis the reduced grant of the request's partition, or 0
   * @param mayWait false to start the request in any case
   */
  Ticket createTicket(int costBytes, int creditMillis, boolean mayWait) {
    advancePeriod();
    if (creditMillis > 0) {
      current.minCreditMillis = Math.min(current.minCreditMillis, creditMillis);
    }
    Ticket ticket = new Ticket(costBytes);
    if (!mayWait || (waitingTickets.isEmpty() && hasCapacity())) {
      ticket.startRequest();
    }
    return ticket;
  }

  private boolean hasCapacity() {
    advancePeriod();
    long inFlightBytes = current.inFlightBytes + previous.inFlightBytes;
    if (inFlightBytes < Math.min(minBytes, maxBytes)) {
      return true;
    }
    if (inFlightBytes >= maxBytes || hasBulkBacklog.getAsBoolean()) {
      return false;
    }
    int creditMillis = Math.min(current.minCreditMillis, previous.minCreditMillis);
    long elapsedNanos = PERIOD_NANOS + Math.floorMod(loop.getMonotonicNanos(), PERIOD_NANOS);
    double bytesPerNano = (double) (current.answeredBytes + previous.answeredBytes) / elapsedNanos;
    return inFlightBytes - minBytes
        < bytesPerNano * (double) MILLISECONDS.toNanos(creditMillis) / CREDIT_DIVISOR;
  }

  /** A response must not start another connection's request from within its own handler. */
  private void scheduleDrain() {
    if (!isDrainScheduled && !waitingTickets.isEmpty()) {
      isDrainScheduled = true;
      loop.runBeforeFlush(
          () -> {
            isDrainScheduled = false;
            while (!waitingTickets.isEmpty() && hasCapacity()) {
              waitingTickets.iterator().next().startRequest();
            }
          });
    }
  }

  private void advancePeriod() {
    long index = Math.floorDiv(loop.getMonotonicNanos(), PERIOD_NANOS);
    if (index != periodIndex) {
      previous = index == periodIndex + 1 ? current : new Period();
      current = new Period();
      periodIndex = index;
    }
  }
}
