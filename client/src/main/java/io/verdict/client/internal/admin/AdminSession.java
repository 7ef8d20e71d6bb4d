package io.verdict.client.internal.admin;

import io.verdict.client.VerdictException;
import io.verdict.client.internal.ClientConfig;
import io.verdict.client.internal.Decisions;
import io.verdict.client.internal.MissingPermissions;
import io.verdict.client.internal.routing.RunWitness;
import io.verdict.protocol.ErrorCode;
import io.verdict.protocol.cluster.ClusterClient;
import io.verdict.protocol.cluster.ClusterView;
import io.verdict.protocol.cluster.RequestTable;
import io.verdict.protocol.cluster.RetryScheduler;
import io.verdict.protocol.log.GroupIds;
import io.verdict.protocol.message.AuditMessage;
import io.verdict.protocol.message.BrokerMessage;
import io.verdict.protocol.message.ControllerMessage;
import io.verdict.protocol.message.CoordinatorMessage;
import io.verdict.protocol.message.HealthMessage;
import io.verdict.protocol.message.LossMessage;
import io.verdict.protocol.message.Message;
import io.verdict.protocol.message.NodeMessage;
import io.verdict.protocol.metadata.ClusterDescription;
import io.verdict.protocol.metadata.ClusterMetadata;
import io.verdict.protocol.net.Connection;
import io.verdict.protocol.net.ConnectionHandler;
import io.verdict.protocol.net.EventLoop;
import io.verdict.protocol.net.NodeIdentity;
import io.verdict.protocol.transaction.TransactionHandle;
import io.verdict.protocol.transaction.TransactionId;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The admin client's calls in progress and their requests. Confined to the event loop. */
public final class AdminSession implements ConnectionHandler, ClusterView.Listener {
  private static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** High, because a resolution has a time limit and must not be delayed by its backoff. */
  private static final int RESEND_RATE = 10_000;

  final ClusterClient cluster;

  private final EventLoop loop;
  private final ClientConfig config;
  private final EventLoop.Timer timer;

  /** Keyed by request id, or a resolution by its transaction id, with the calls that wait. */
  private final RequestTable<Object, Target> requests;

  private final RetryScheduler retries;

  /** They share one timeout, so the first has the earliest deadline. */
  private final Set<Call<?>> calls = new LinkedHashSet<>();

  private final Map<Integer, LookupWindow> lookupWindowsByShard = new TreeMap<>();

  /** By shard, the calls that this iteration's request for the key coverage will answer. */
  private Map<Integer, List<Waiter>> coverageWaitersByShard = new TreeMap<>();

  private List<Condition> conditions = new ArrayList<>();
  private long nextRequestId;

  /** {@code nodeId} is NO_NODE for the leader of the request's group. */
  private record Target(int nodeId, List<Waiter> waiters) {}

  private record Waiter(Call<?> call, Consumer<Message> onResponse) {}

  private record Condition(Call<?> call, BooleanSupplier isMet, Runnable action) {}

  /** One call of the admin client. */
  public final class Call<T> {
    final long startNanos = loop.getMonotonicNanos();
    private final CompletableFuture<T> future;
    private final List<Object> requestKeys = new ArrayList<>(1);
    private String pendingStep = "";
    private LookupWindow.@Nullable Lookup lookup;

    private Call(CompletableFuture<T> future) {
      this.future = future;
    }

    /** Runs {@code action} once {@code isMet}; {@code step} describes the wait in a timeout. */
    void runWhen(String step, BooleanSupplier isMet, Runnable action) {
      if (isMet.getAsBoolean()) {
        runAction(action);
      } else {
        pendingStep = step;
        conditions.add(new Condition(this, isMet, action));
      }
    }

    /** Runs {@code action} once this client has room for another lookup at {@code shard}. */
    void runAsLookup(int shard, Runnable action) {
      pendingStep = "the leader of state log shard " + shard;
      LookupWindow window =
          lookupWindowsByShard.computeIfAbsent(shard, unused -> new LookupWindow());
      lookup = window.new Lookup(() -> runAction(action));
      lookup.submitLookup();
    }

    /** Asks with a request that is sent after this call, and that this iteration's calls share. */
    void requestCoverage(int shard, Consumer<Message> onResponse) {
      if (coverageWaitersByShard.isEmpty()) {
        loop.runBeforeFlush(AdminSession.this::sendCoverageRequests);
      }
      coverageWaitersByShard
          .computeIfAbsent(shard, unused -> new ArrayList<>())
          .add(new Waiter(this, onResponse));
    }

    void runWithMetadata(Runnable action) {
      runWhen("the controllers", () -> cluster.getMetadata().getVersion() > 0, action);
    }

    /** Waits for the metadata leader, because a restarted controller's metadata may be outdated. */
    void runWithCurrentMetadata(Runnable action) {
      runWhen("the metadata leader", cluster::isMetadataCaughtUp, action);
    }

    /** Resends {@code message} until a response without a retriable error arrives. */
    void sendRequest(
        Object key, int groupId, int nodeId, Message message, Consumer<Message> onResponse) {
      pendingStep = "";
      requestKeys.add(key);
      RequestTable.Request<Target> request = requests.getRequest(key);
      Target target = request == null ? new Target(nodeId, new ArrayList<>(1)) : request.state;
      target.waiters().add(new Waiter(this, onResponse));
      if (request == null) {
        requests.addRequest(key, groupId, message, target);
      }
    }

    public void complete(@Nullable T result) {
      removeCall();
      future.complete(result);
    }

    void fail(RuntimeException failure) {
      removeCall();
      future.completeExceptionally(failure);
    }

    private void runAction(Runnable action) {
      try {
        if (calls.contains(this)) {
          action.run();
        }
      } catch (RuntimeException failure) {
        fail(failure);
      }
    }

    private void removeCall() {
      if (calls.remove(this) && lookup != null) {
        lookup.endLookup();
      }
      for (Object key : requestKeys) {
        RequestTable.Request<Target> request = requests.getRequest(key);
        if (request != null) {
          request.state.waiters().removeIf(waiter -> waiter.call().equals(this));
          if (request.state.waiters().isEmpty()) {
            requests.removeRequest(key);
          }
        }
      }
    }

    private String describeWait() {
      for (Object key : requestKeys) {
        RequestTable.Request<Target> request = requests.getRequest(key);
        if (request != null) {
          return describeTarget(request);
        }
      }
      return pendingStep.isEmpty() ? "the metadata leader" : pendingStep;
    }
  }

  AdminSession(EventLoop loop, ClientConfig config) {
    this.loop = loop;
    this.config = config;
    cluster =
        new ClusterClient(
            new RunWitness(loop, this::getMetadata),
            config.getBootstrapAddresses(),
            this,
            ClusterClient.Role.CLIENT);
    cluster.excludeBrokers(config.getBrokerExclusion()::isExcluded);
    cluster.addListener(this);
    retries = RetryScheduler.followCluster(loop, cluster, config.createBackoff(RESEND_RATE));
    requests = new RequestTable<>(retries, (request, cause) -> sendRequest(request));
    timer = loop.scheduleRepeating(TICK_NANOS, this::advanceTime);
  }

  /** Runs {@code action} once the cluster's description is known. */
  public <T> void startCall(CompletableFuture<T> future, Consumer<Call<T>> action) {
    Call<T> call = new Call<>(future);
    calls.add(call);
    call.runWhen(
        "a server of bootstrap.servers=" + config.getBootstrapAddresses(),
        () -> cluster.getDescription() != null,
        () -> action.accept(call));
  }

  private ClusterMetadata getMetadata() {
    return cluster.getMetadata();
  }

  ClusterDescription getDescription() {
    return Objects.requireNonNull(cluster.getDescription());
  }

  @Nullable TransactionHandle toHandle(@Nullable TransactionId id) {
    return id == null ? null : new TransactionHandle(getDescription().clusterId(), id);
  }

  long createRequestId() {
    return nextRequestId++;
  }

  public void close() {
    timer.cancel();
    for (Call<?> call : List.copyOf(calls)) {
      call.fail(new IllegalStateException("The admin client was closed before the call ended"));
    }
    retries.clearRequests();
    cluster.close();
  }

  @Override
  public void onMessage(Connection connection, Message message) {
    if (message instanceof CoordinatorMessage.TransactionStatus status) {

      if (status.decision() != null || status.error() != ErrorCode.NONE) {
        deliverResponse(status.transactionId(), status.error(), message);
      }
    } else if (message instanceof CoordinatorMessage.NumberedStatus numbered) {
      deliverResponse(numbered.requestId(), numbered.status().error(), numbered.status());
    } else if (message instanceof CoordinatorMessage.TransactionOwner owner) {
      deliverResponse(owner.requestId(), owner.error(), message);
    } else if (message instanceof CoordinatorMessage.KeyStatus status) {
      resizeLookupWindow(status);
      deliverResponse(status.requestId(), status.error(), message);
    } else if (message instanceof CoordinatorMessage.KeyCoverageReport report) {
      deliverResponse(report.requestId(), report.error(), message);
    } else if (message instanceof BrokerMessage.OpenTransactionList list) {
      deliverResponse(list.requestId(), list.error(), message);
      checkConditions();
    } else if (message instanceof CoordinatorMessage.ProducerDescriptions descriptions) {
      deliverResponse(descriptions.requestId(), descriptions.error(), message);
    } else if (message instanceof ControllerMessage.AccessDescription access) {
      deliverResponse(access.requestId(), access.error(), message);
    } else if (message instanceof AuditMessage.MarkerPage page) {
      deliverResponse(page.requestId(), page.error(), message);
    } else if (message instanceof AuditMessage.DecisionStates states) {
      deliverResponse(states.requestId(), states.error(), message);
    } else if (message instanceof AuditMessage.CommitEntry entry) {
      deliverResponse(entry.requestId(), entry.error(), message);
    } else if (message instanceof AuditMessage.CommitPage page) {
      deliverResponse(page.requestId(), page.error(), message);
    } else if (message instanceof AuditMessage.FoundRecords found) {
      deliverResponse(found.requestId(), found.error(), message);
    } else if (message instanceof HealthMessage.GroupStates states) {
      deliverResponse(states.requestId(), ErrorCode.NONE, message);
    } else if (message instanceof HealthMessage.NodeHealth health) {
      deliverResponse(health.requestId(), ErrorCode.NONE, message);
    } else if (message instanceof HealthMessage.TransactionalIdResult result) {
      deliverResponse(result.requestId(), result.error(), message);
    } else if (message instanceof LossMessage.LossStatus status) {
      // The call repeats a conflicting cutover with the reported count.
      boolean hasConflict = status.conflictingCutoverCount() != null;
      deliverResponse(status.requestId(), hasConflict ? ErrorCode.NONE : status.error(), message);
    } else if (message instanceof NodeMessage.ClientTraffic traffic) {
      deliverResponse(traffic.requestId(), traffic.error(), message);
    } else if (message instanceof NodeMessage.NodeStatus status) {
      deliverResponse(status.requestId(), ErrorCode.NONE, message);
    }
  }

  @Override
  public void onRouteChange(int groupId) {
    if (!GroupIds.isPartition(groupId)) {

      checkConditions();
    }
  }

  @Override
  public void onMetadataChange(int[] changedGroupIds) {
    checkConditions();
  }

  private boolean sendRequest(RequestTable.Request<Target> request) {
    int groupId = request.getGroupId();
    int nodeId = request.state.nodeId();
    if (nodeId == NodeIdentity.NO_NODE) {
      nodeId =
          request.message instanceof CoordinatorMessage.Forwardable
              ? cluster.selectResolverId(groupId)
              : cluster.getLeaderId(groupId);
    }
    Connection connection = cluster.getConnection(nodeId, groupId);
    if (connection == null || !connection.isWritable()) {
      return false;
    }

    connection.send(request.message);
    return true;
  }

  private static String describeTarget(RequestTable.Request<Target> request) {
    return request.state.nodeId() == NodeIdentity.NO_NODE
        ? GroupIds.isPartition(request.getGroupId())
            ? "the partition's leader"
            : "the leader of state log shard " + GroupIds.getShard(request.getGroupId())
        : "node " + request.state.nodeId();
  }

  private void deliverResponse(Object key, ErrorCode error, Message response) {
    RequestTable.Request<Target> request = requests.completeRequest(key, error);
    if (request == null) {
      return;
    }
    for (Waiter waiter : request.state.waiters()) {
      if (error == ErrorCode.NONE) {
        waiter.call().runAction(() -> waiter.onResponse().accept(response));
      } else {
        waiter.call().fail(createFailure(error, request));
      }
    }
    startLookups();
  }

  private void resizeLookupWindow(CoordinatorMessage.KeyStatus status) {
    RequestTable.Request<Target> request = requests.getRequest(status.requestId());
    LookupWindow.Lookup lookup =
        request == null ? null : request.state.waiters().get(0).call().lookup;
    if (lookup != null) {
      lookup.recordResponse(status.error());
    }
  }

  private void sendCoverageRequests() {
    Map<Integer, List<Waiter>> waitersByShard = coverageWaitersByShard;
    coverageWaitersByShard = new TreeMap<>();
    waitersByShard.forEach(
        (shard, waiters) -> {
          var request = new CoordinatorMessage.GetKeyCoverage(createRequestId(), shard);
          int groupId = GroupIds.getShardGroupId(shard);
          for (Waiter waiter : waiters) {
            if (calls.contains(waiter.call())) {
              waiter
                  .call()
                  .sendRequest(
                      request.requestId(),
                      groupId,
                      NodeIdentity.NO_NODE,
                      request,
                      waiter.onResponse());
            }
          }
        });
  }

  private void startLookups() {
    lookupWindowsByShard.values().forEach(LookupWindow::startLookups);
  }

  private static VerdictException createFailure(
      ErrorCode error, RequestTable.Request<Target> request) {
    // A handle has a checksum and the cluster id, so only a rollback makes its producer unknown.
    ErrorCode cause = error == ErrorCode.UNKNOWN_PRODUCER ? ErrorCode.OUTCOME_LOST : error;
    return new VerdictException(cause, describeError(cause, request));
  }

  private static String describeError(ErrorCode error, RequestTable.Request<Target> request) {
    return switch (error) {
      case EXPIRED -> Decisions.EXPIRED_DETAIL;
      case NOT_AUTHORIZED -> MissingPermissions.describeRequest(request.message);
      case OUTCOME_LOST -> Decisions.LOST_DETAIL;
      default -> "The request was rejected by " + describeTarget(request) + ": " + error;
    };
  }

  private void checkConditions() {
    List<Condition> earlier = conditions;
    conditions = new ArrayList<>();
    for (Condition condition : earlier) {
      if (condition.isMet().getAsBoolean()) {
        condition.call().runAction(condition.action());
      } else if (calls.contains(condition.call())) {
        conditions.add(condition);
      }
    }
  }

  private void advanceTime() {
    checkConditions();
    long expiredStartNanos = loop.getMonotonicNanos() - config.getNanos("default.api.timeout.ms");
    while (!calls.isEmpty() && calls.iterator().next().startNanos <= expiredStartNanos) {
      Call<?> call = calls.iterator().next();
      String error = cluster.getLastConnectionError();
      call.fail(
          new VerdictException(
              ErrorCode.TIMED_OUT,
              "No answer from %s within default.api.timeout.ms=%d%s"
                  .formatted(
                      call.describeWait(),
                      config.getLong("default.api.timeout.ms"),
                      error == null ? "" : "; last error: " + error)));
    }
    startLookups();
  }
}
