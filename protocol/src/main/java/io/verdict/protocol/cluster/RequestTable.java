package io.verdict.protocol.cluster;

import io.verdict.protocol.ErrorCode;
import io.verdict.protocol.message.Message;
import io.verdict.protocol.net.EventLoop;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Matches responses to the requests that a {@link RetryScheduler} resends. Confined to the event
 * loop.
 *
 * @param <K> what a response has in common with its request
 * @param <V> the owner's state for a request
 */
public final class RequestTable<K, V> {
  /** Sends one copy of a request. Returns false if it could not, which starts a backoff. */
  public interface Sender<V> {
    boolean sendRequest(Request<V> request, RetryScheduler.Cause cause);
  }

  /** A pending request. */
  public static final class Request<V> extends RetryScheduler.Request {
    public final Message message;
    public final V state;
    private final int groupId;
    private final RequestTable<?, V> table;

    private Request(int groupId, Message message, V state, RequestTable<?, V> table) {
      this.groupId = groupId;
      this.message = message;
      this.state = state;
      this.table = table;
    }

    @Override
    public int getGroupId() {
      return groupId;
    }

    @Override
    protected boolean sendRequest(RetryScheduler.Cause cause) {
      boolean isWithheld =
          cause == RetryScheduler.Cause.TIMEOUT && !table.retries.tryAcquireResend(this);
      return isWithheld || table.sender.sendRequest(this, cause);
    }
  }

  private final RetryScheduler retries;
  private final Sender<V> sender;
  private final Map<K, Request<V>> requests = new LinkedHashMap<>();

  public RequestTable(RetryScheduler retries, Sender<V> sender) {
    this.retries = retries;
    this.sender = sender;
  }

  /** Returns a table of requests to the leaders that {@code cluster} knows. */
  public static <K, V> RequestTable<K, V> createForLeaders(EventLoop loop, ClusterView cluster) {
    return new RequestTable<>(
        RetryScheduler.followCluster(loop, cluster, RetryScheduler.Backoff.DEFAULT),
        (request, cause) -> cluster.sendToLeader(request.groupId, request.message));
  }

  /** Sends a request, which replaces any earlier one with {@code key}. */
  public void addRequest(K key, int groupId, Message message, V state) {
    addRequest(key, groupId, message, state, Long.MAX_VALUE);
  }

  /** As above, with timeouts that leave time for a resend before {@code deadlineNanos}. */
  public void addRequest(K key, int groupId, Message message, V state, long deadlineNanos) {
    Request<V> request = new Request<>(groupId, message, state, this);
    request.setDeadline(deadlineNanos);
    Request<V> replaced = requests.put(key, request);
    if (replaced != null) {
      retries.removeRequest(replaced);
    }
    retries.startRequest(request);
  }

  public @Nullable Request<V> getRequest(K key) {
    return requests.get(key);
  }

  /** Returns a view of the requests, oldest key first. */
  public Collection<Request<V>> getRequests() {
    return Collections.unmodifiableCollection(requests.values());
  }

  /**
   * Removes and returns the request that a response with {@code error} answers. Returns null if
   * there is none, or if the error is retriable and the request will be resent.
   */
  public @Nullable Request<V> completeRequest(K key, ErrorCode error) {
    Request<V> request = requests.get(key);
    if (request == null) {
      return null;
    }
    if (RetryScheduler.isRetriable(error)) {
      retries.receiveRefusal(request, error);
      return null;
    }
    retries.recordResponseTime(retries.getWaitNanos(request), request.wasResent());
    removeRequest(key);
    retries.resendOverloadedRequest(request.groupId);
    return request;
  }

  public @Nullable Request<V> removeRequest(K key) {
    Request<V> request = requests.remove(key);
    if (request != null) {
      retries.removeRequest(request);
    }
    return request;
  }

  /** Removes the requests whose state matches, and returns those states. */
  public List<V> removeRequests(Predicate<? super V> filter) {
    List<V> states = new ArrayList<>(0);
    for (Iterator<Request<V>> iterator = requests.values().iterator(); iterator.hasNext(); ) {
      Request<V> request = iterator.next();
      if (filter.test(request.state)) {
        iterator.remove();
        retries.removeRequest(request);
        states.add(request.state);
      }
    }
    return states;
  }
}
