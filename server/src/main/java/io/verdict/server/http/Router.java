package io.verdict.server.http;

import com.google.common.base.Suppliers;
import io.verdict.client.VerdictAdmin;
import io.verdict.protocol.cluster.ClusterView;
import io.verdict.protocol.log.GroupIds;
import io.verdict.protocol.metadata.BrokerMetadata;
import io.verdict.protocol.net.NodeIdentity;
import io.verdict.protocol.security.Operation;
import io.verdict.protocol.security.ResourceType;
import io.verdict.server.security.MetadataFilter;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Maps each path to its handler and the permission that it needs. */
final class Router {
  private final ObservedNode node;
  private final AccessControl access;
  private final Supplier<VerdictAdmin> admin;
  private final CommitApi commits;
  private final HealthMonitor health;
  private final Map<String, Response> resources =
      Map.of(
          "/",
          Response.readResource("status.html", "text/html"),
          "/status.css",
          Response.readResource("status.css", "text/css"),
          "/status.js",
          Response.readResource("status.js", "text/javascript"),
          "/chart.js",
          Response.readResource("chart.js", "text/javascript"),
          "/elements.js",
          Response.readResource("elements.js", "text/javascript"),
          "/openapi.yaml",
          Response.readResource("openapi.yaml", "application/yaml"));

  Router(ObservedNode node, AccessControl access, Map<String, Object> clientProperties) {
    admin = Suppliers.memoize(() -> openAdmin(clientProperties));
    commits = new CommitApi(node, access, clientProperties);
    this.node = node;
    this.access = access;
    health = new HealthMonitor(admin);
    node.runIfController(health::startLogging);
  }

  CompletableFuture<Response> routeRequest(Request request) {
    String path = request.getPath();
    String expectedMethod =
        path.equals("/v1/resolve") || path.equals(Request.COMMIT_PATH) ? "POST" : "GET";
    if (!request.method().equals(expectedMethod)) {
      throw new HttpError(
              405, "METHOD_NOT_ALLOWED", "This path accepts " + expectedMethod + " only")
          .markMalformed();
    }
    // Probes carry no credentials, and learn nothing but the status.
    if (path.equals("/health")) {
      return checkHealth();
    } else if (path.equals("/ready")) {
      return checkReadiness();
    }
    access.checkOrigin(request);
    if (path.equals(Request.COMMIT_PATH)) {
      return commits.commitRecords(request);
    }
    return access
        .authenticateRequest(request)
        .thenCompose(principal -> routeAuthenticated(request, principal));
  }

  private CompletableFuture<Response> routeAuthenticated(Request request, String principal) {
    Response resource = resources.get(request.getPath());
    if (resource != null) {
      return CompletableFuture.completedFuture(resource);
    }
    return switch (request.getPath()) {
      case "/v1/status" ->
          toJson(createOutcomeApi(request).getStatus(principal, request.getParameter("handle")));
      case "/v1/lookup" -> toJson(createOutcomeApi(request).lookupKey(principal, request));
      case "/v1/search" ->
          toJson(
              new OutcomeSearch(
                      createOutcomeApi(request), node.getIdentity().clusterId(), principal)
                  .findOutcome(request.getParameter("query")));
      case "/v1/resolve" -> toJson(createOutcomeApi(request).resolveOutcome(principal, request));
      case "/v1/cluster" ->
          toJson(
              authorizeDescribe(principal)
                  .thenCompose(unused -> health.getSample())
                  .thenCompose(sample -> describeSample(sample, principal)));
      case "/metrics" ->
          authorizeDescribe(principal)
              .thenCompose(unused -> MetricsReport.collectMetrics(node, health));
      default -> throw new HttpError(404, "UNKNOWN_PATH", "No such path; see /openapi.yaml");
    };
  }

  /** The survey has the node's permissions, so its topics are filtered for the requester. */
  private CompletableFuture<ClusterOverview> describeSample(
      HealthMonitor.Sample sample, String principal) {
    return node.queryFirstLoop(
        loop -> {
          MetadataFilter filter =
              new MetadataFilter(
                  loop.context().authorizer(), loop.context().cluster().getMetadata(), principal);
          return ClusterOverview.describeSample(
              sample, node.getIdentity().nodeId(), filter::isVisible);
        });
  }

  private OutcomeApi createOutcomeApi(Request request) {
    return new OutcomeApi(node, access, admin, () -> node.readClock(request));
  }

  private static VerdictAdmin openAdmin(Map<String, Object> clientProperties) {
    try {
      return VerdictAdmin.open(clientProperties);
    } catch (RuntimeException failure) {
      throw HttpError.fromOpenFailure(failure);
    }
  }

  private CompletableFuture<Void> authorizeDescribe(String principal) {
    return access.authorizeRequest(
        principal, Operation.DESCRIBE, ResourceType.CLUSTER, ResourceType.CLUSTER_NAME);
  }

  /** A node that waits for others at startup is healthy, because a restart would not help. */
  private CompletableFuture<Response> checkHealth() {
    Response healthy = Response.createJson(200, Map.of("status", "UP"));
    return node.isServing()
        ? node.queryAllLoops(loop -> true).thenApply(unused -> healthy)
        : CompletableFuture.completedFuture(healthy);
  }

  private CompletableFuture<Response> checkReadiness() {
    return node.queryAllLoops(Router::checkLoopReadiness)
        .thenApply(unused -> Response.createJson(200, Map.of("status", "READY")));
  }

  private static boolean checkLoopReadiness(ObservedNode.Loop loop) {
    ClusterView cluster = loop.context().cluster();
    NodeIdentity identity = loop.context().identity();
    BrokerMetadata broker = cluster.getMetadata().getBroker(identity.nodeId());
    if (loop.broker() == null) {
      if (!cluster.hasQuorum(GroupIds.METADATA)) {
        throw HttpError.createUnavailable("The metadata log has no quorum");
      }
    } else if (broker == null
        || !broker.alive()
        || broker.incarnationId() != identity.incarnationId()) {
      throw HttpError.createUnavailable("The broker is not registered as alive");
    }
    return true;
  }

  private static CompletableFuture<Response> toJson(CompletableFuture<?> future) {
    return future.thenApply(value -> Response.createJson(200, value));
  }
}
