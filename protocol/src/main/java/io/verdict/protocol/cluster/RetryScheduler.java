package io.verdict.protocol.cluster;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.verdict.protocol.ErrorCode;
import io.verdict.protocol.log.GroupIds;
import io.verdict.protocol.net.EventLoop;
import io.verdict.protocol.timing.ClientTiming;
import io.verdict.protocol.timing.PromiseLimits;
import io.verdict.protocol.timing.Timing;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Sends idempotent requests until their owner removes them: at once when their route changes, after
 * a backoff when they are refused, and after a timeout that follows the measured response times.
 * One timer serves all requests. Confined to the event loop.
 */
public final class RetryScheduler implements ClusterView.Listener {
  private static final long NEVER = Long.MIN_VALUE;
  private static final int MAX_DOUBLINGS = 10;
  private static final long MAX_EXTENDED_BACKOFF_NANOS = SECONDS.toNanos(1);

  /** Bounds how often the pending requests are scanned. */
  private static final long MIN_TIMER_DELAY_NANOS = MILLISECONDS.toNanos(5);

  /**
   * In a stall some timeout is always due, and each scan reads the whole backlog. So timeouts wait
   * this long per pending request for the next scan, which keeps the scans' cost constant.
   */
  private static final long SCAN_DELAY_PER_REQUEST_NANOS = MICROSECONDS.toNanos(250);

  private static final long MAX_SCAN_DELAY_NANOS = MILLISECONDS.toNanos(100);

  /** Why a request is sent. */
  public enum Cause {
    START,
    BACKOFF,
    TIMEOUT,
    ROUTE_CHANGE,
    /** Every request is being resent, in the order in which they were added. */
    RESET
  }

  /**
   * The delays after refusals, which double from {@code initialNanos} to {@code maxNanos}.
   *
   * @param resendRate {@code maxNanos} grows, up to 1 s, so that fewer requests than this are
   *     resent per second
   */
  public record Backoff(long initialNanos, long maxNanos, int resendRate) {
    public static final Backoff DEFAULT =
        new Backoff(MILLISECONDS.toNanos(10), MILLISECONDS.toNanos(200), 10_000);
  }

  /** A request to one group, or several that are resent together. */
  public abstract static class Request {
    private @Nullable Request previous;
    private @Nullable Request next;
    private boolean isPending;
    private boolean isBackingOff;
    private int failureCount;
    private int timeoutCount;

    /** When a timeout last caused a resend on the current route, or {@link #NEVER}. */
    private long lastResendNanos = NEVER;

    private long dueNanos;

    /** The start of the running timeout, after the allowance for the transfer. */
    private long timeoutStartNanos;

    /** When the request was added, made progress or had its route changed. */
    private long waitStartNanos;

    private long deadlineNanos = Long.MAX_VALUE;

    /** Sets the monotonic time at which its caller stops waiting, before it is added. */
    final void setDeadline(long timeNanos) {
      deadlineNanos = timeNanos;
    }

    /** Returns the group whose route change causes a resend. */
    public abstract int getGroupId();

    /** Returns false if the request could not be sent, which starts a backoff. */
    protected abstract boolean sendRequest(Cause cause);

    /** Returns whether its wait includes a loss or a refusal, and so is no response time. */
    public final boolean wasResent() {
      return failureCount > 0 || lastResendNanos != NEVER;
    }

    public final boolean isBackingOff() {
      return isBackingOff;
    }
  }

  private final EventLoop loop;
  private final Supplier<Timing> timing;
  private final Backoff backoff;
  private final ResendBudget budget;
  private LongSupplier transferNanos = () -> 0;

  /** A list in the order of addition. It is intrusive, because every write passes through it. */
  private @Nullable Request first;

  private @Nullable Request last;

  /** By group id, the requests in a backoff after {@code OVERLOADED}, in the order of refusal. */
  private final Map<Integer, Set<Request>> overloadedRequests = new HashMap<>();

  private EventLoop.@Nullable Timer timer;
  private long timerNanos = Long.MAX_VALUE;

  /** The requests that had been refused when the timer last fired. */
  private int failingCount;

  /** The longest response times of the current and the previous period, or -1. */
  private long maxResponseNanos = -1;

  private long previousMaxResponseNanos = -1;
  private long periodEndNanos;

  public RetryScheduler(EventLoop loop, Supplier<Timing> timing, Backoff backoff) {
    this.loop = loop;
    this.timing = timing;
    this.backoff = backoff;
    budget = new ResendBudget(loop, this::getTiming);
  }

  /** Returns a scheduler that follows the routes of {@code cluster}. */
  public static RetryScheduler followCluster(EventLoop loop, ClusterView cluster, Backoff backoff) {
    RetryScheduler scheduler = new RetryScheduler(loop, cluster::getTiming, backoff);
    cluster.addListener(scheduler);
    return scheduler;
  }

  public static boolean isRetriable(ErrorCode error) {
    return switch (error) {
      case NOT_LEADER, NO_QUORUM, OVERLOADED, DISK_FULL, TIMED_OUT -> true;
      default -> false;
    };
  }

  /** Lengthens each timeout by the time that the sender's unacknowledged data may need. */
  public void setTransferTime(LongSupplier getTransferNanos) {
    transferNanos = getTransferNanos;
  }

  /** Adds {@code request}, which must not be pending, and sends it. */
  public void startRequest(Request request) {
    addSentRequest(request);
    if (!request.sendRequest(Cause.START)) {
      resendAfterBackoff(request);
    }
  }

  /** Adds {@code request}, whose first copy the caller sends. */
  public void addSentRequest(Request request) {
    request.isPending = true;
    request.previous = last;
    if (last == null) {
      first = request;
    } else {
      last.next = request;
    }
    last = request;
    request.waitStartNanos = loop.getMonotonicNanos();
    startTimeout(request, request.waitStartNanos);
  }

  /** Stops resending {@code request}. Idempotent. */
  public void removeRequest(Request request) {
    if (!request.isPending) {
      return;
    }
    request.isPending = false;
    removeOverloadedRequest(request);
    if (request.previous == null) {
      first = request.next;
    } else {
      request.previous.next = request.next;
    }
    if (request.next == null) {
      last = request.previous;
    } else {
      request.next.previous = request.previous;
    }
    request.previous = null;
    request.next = null;
  }

  /**
   * Adapts the timeout to a request's wait since its latest route change. That of a resent request
   * may be an outage, so it counts only up to the initial timeout.
   */
  public void recordResponseTime(long waitNanos, boolean wasResent) {
    budget.recordAnswer();
    long boundNanos = getTiming().getInitialResendNanos();
    long responseNanos = wasResent ? Math.min(waitNanos, boundNanos) : waitNanos;
    long nowNanos = loop.getMonotonicNanos();
    if (nowNanos >= periodEndNanos) {
      periodEndNanos = nowNanos + getTiming().getMaxResendNanos();
      previousMaxResponseNanos = maxResponseNanos;
      maxResponseNanos = 0;
    }
    maxResponseNanos = Math.max(maxResponseNanos, responseNanos);
  }

  /** Returns the longest recent response time, or -1. */
  public long getLongestResponseNanos() {
    return Math.max(maxResponseNanos, previousMaxResponseNanos);
  }

  /** Returns how long {@code request} has waited for its current destination. */
  public long getWaitNanos(Request request) {
    return loop.getMonotonicNanos() - request.waitStartNanos;
  }

  /** Restarts the timeout, because the receiver is working through the request's messages. */
  public void recordProgress(Request request) {
    restartWait(request);
    if (request.isPending && !request.isBackingOff) {
      startTimeout(request, request.waitStartNanos);
    }
  }

  /** Returns whether to resend {@code request} after its timeout; see {@link ResendBudget}. */
  public boolean tryAcquireResend(Request request) {
    long nowNanos = loop.getMonotonicNanos();
    long silenceNanos = nowNanos - Math.max(request.waitStartNanos, request.lastResendNanos);
    if (silenceNanos < getTiming().getUnconditionalResendNanos() && !budget.tryAcquire()) {
      return false;
    }
    request.lastResendNanos = nowNanos;
    return true;
  }

  /**
   * Starts a backoff after a retriable error. Beyond the budget it is the longest one, and during
   * an election longer still, since the new leader's announcement ends it.
   */
  public void receiveRefusal(Request request, ErrorCode error) {
    if (!request.isPending || request.isBackingOff) {
      return;
    }
    if (error == ErrorCode.OVERLOADED) {
      overloadedRequests
          .computeIfAbsent(request.getGroupId(), unused -> new LinkedHashSet<>())
          .add(request);
    }
    if (budget.tryAcquire()) {
      resendAfterBackoff(request);
    } else if (error == ErrorCode.NOT_LEADER && !GroupIds.isPartition(request.getGroupId())) {
      startBackoff(request, MAX_EXTENDED_BACKOFF_NANOS);
    } else {
      startBackoff(request, getMaxBackoffNanos());
    }
  }

  /**
   * Ends the backoff of one request that a group refused as overloaded, because an answer has freed
   * a slot there. Backoffs alone would fill the group's queue only once per backoff.
   */
  public void resendOverloadedRequest(int groupId) {
    Set<Request> requests = overloadedRequests.get(groupId);
    if (requests != null) {
      resendRequest(requests.iterator().next(), Cause.BACKOFF);
    }
  }

  /** Starts a backoff, unless one is running. */
  public void resendAfterBackoff(Request request) {
    if (request.isPending && !request.isBackingOff) {

      long delayNanos =
          Math.min(
              backoff.initialNanos() << Math.min(request.failureCount, MAX_DOUBLINGS),
              getMaxBackoffNanos());
      startBackoff(request, delayNanos);
    }
  }

  @Override
  public void onRouteChange(int groupId) {
    resendRequests(request -> request.getGroupId() == groupId, Cause.ROUTE_CHANGE);
  }

  /** Resends the matching requests now, and forgets their failures at the previous destination. */
  public void resendRequests(Predicate<Request> filter, Cause cause) {
    for (Request request : listRequests(filter)) {
      restartWait(request);
      resendRequest(request, cause);
    }
  }

  public boolean hasRequests() {
    return first != null;
  }

  /** Returns {@link #getWaitNanos} of the request that was added first, or 0 without any. */
  public long getOldestWaitNanos() {
    return first == null ? 0 : getWaitNanos(first);
  }

  /** Removes all requests. */
  public void clearRequests() {
    while (first != null) {
      removeRequest(first);
    }
    cancelTimer();
  }

  private ClientTiming getTiming() {
    return new ClientTiming(timing.get());
  }

  private long getMaxBackoffNanos() {
    long extendedNanos = SECONDS.toNanos(failingCount) / backoff.resendRate();
    return Math.max(backoff.maxNanos(), Math.min(extendedNanos, MAX_EXTENDED_BACKOFF_NANOS));
  }

  private void startBackoff(Request request, long delayNanos) {
    request.isBackingOff = true;
    request.failureCount++;
    setDueTime(request, loop.getMonotonicNanos() + delayNanos);
  }

  private void removeOverloadedRequest(Request request) {
    Set<Request> requests =
        request.isBackingOff ? overloadedRequests.get(request.getGroupId()) : null;
    if (requests != null && requests.remove(request) && requests.isEmpty()) {
      overloadedRequests.remove(request.getGroupId());
    }
  }

  /** Returns a copy, because sending a request may add and remove others. */
  private List<Request> listRequests(Predicate<Request> filter) {
    List<Request> requests = new ArrayList<>();
    for (Request request = first; request != null; request = request.next) {
      if (filter.test(request)) {
        requests.add(request);
      }
    }
    return requests;
  }

  private void restartWait(Request request) {
    request.failureCount = 0;
    request.timeoutCount = 0;
    request.lastResendNanos = NEVER;
    request.waitStartNanos = loop.getMonotonicNanos();
  }

  private void resendRequest(Request request, Cause cause) {
    if (request.isPending) {
      startTimeout(request, loop.getMonotonicNanos());
      if (!request.sendRequest(cause)) {
        resendAfterBackoff(request);
      }
    }
  }

  private void startTimeout(Request request, long nowNanos) {
    removeOverloadedRequest(request);
    request.isBackingOff = false;
    long maxNanos = getTiming().getMaxResendNanos();
    request.timeoutStartNanos = nowNanos + Math.min(transferNanos.getAsLong(), maxNanos);
    setDueTime(request, computeTimeoutEndNanos(request));
  }

  /** A mean would hide one saturated leader among many, and resends would add to its load. */
  private long computeTimeoutEndNanos(Request request) {
    ClientTiming limits = getTiming();
    long longestNanos = getLongestResponseNanos();
    long timeoutNanos = longestNanos < 0 ? limits.getInitialResendNanos() : longestNanos * 3 / 2;
    timeoutNanos = Math.max(timeoutNanos, limits.getMinResendNanos());
    long doubledNanos = timeoutNanos << Math.min(request.timeoutCount, MAX_DOUBLINGS);
    // Only a measured queue extends the limit, and even then a call has time for one resend.
    long limitNanos =
        Math.max(
            limits.getMaxResendNanos(), Math.min(timeoutNanos, PromiseLimits.COMMIT_NANOS / 2));
    if (request.deadlineNanos != Long.MAX_VALUE) {
      long remainingNanos = request.deadlineNanos - request.timeoutStartNanos;
      limitNanos =
          Math.min(limitNanos, Math.max(remainingNanos / 2, limits.getInitialResendNanos()));
    }
    return request.timeoutStartNanos + Math.min(doubledNanos, limitNanos);
  }

  private void setDueTime(Request request, long dueNanos) {
    request.dueNanos = dueNanos;
    scheduleTimer(dueNanos);
  }

  private void scheduleTimer(long dueNanos) {
    if (dueNanos < timerNanos) {
      cancelTimer();
      timerNanos = dueNanos;
      long delayNanos = Math.max(dueNanos - loop.getMonotonicNanos(), MIN_TIMER_DELAY_NANOS);
      timer = loop.schedule(delayNanos, this::resendDueRequests);
    }
  }

  private void cancelTimer() {
    if (timer != null) {
      timer.cancel();
      timer = null;
    }
    timerNanos = Long.MAX_VALUE;
  }

  private void resendDueRequests() {
    timer = null;
    timerNanos = Long.MAX_VALUE;
    long nowNanos = loop.getMonotonicNanos();
    long nextBackoffEndNanos = Long.MAX_VALUE;
    long nextTimeoutEndNanos = Long.MAX_VALUE;
    long requestCount = 0;
    List<Request> dueRequests = new ArrayList<>();
    failingCount = 0;
    for (Request request = first; request != null; request = request.next) {
      requestCount++;
      failingCount += request.failureCount > 0 ? 1 : 0;
      if (request.dueNanos <= nowNanos && !request.isBackingOff) {
        // In a growing queue, responses have become slower since the request was sent.
        request.dueNanos = computeTimeoutEndNanos(request);
      }
      if (request.dueNanos <= nowNanos) {
        dueRequests.add(request);
      } else if (request.isBackingOff) {
        nextBackoffEndNanos = Math.min(nextBackoffEndNanos, request.dueNanos);
      } else {
        nextTimeoutEndNanos = Math.min(nextTimeoutEndNanos, request.dueNanos);
      }
    }
    long scanDelayNanos =
        Math.min(requestCount * SCAN_DELAY_PER_REQUEST_NANOS, MAX_SCAN_DELAY_NANOS);
    scheduleTimer(
        Math.min(nextBackoffEndNanos, Math.max(nextTimeoutEndNanos, nowNanos + scanDelayNanos)));
    for (Request request : dueRequests) {
      request.timeoutCount += request.isBackingOff ? 0 : 1;
      resendRequest(request, request.isBackingOff ? Cause.BACKOFF : Cause.TIMEOUT);
    }
  }
}
