package io.verdict.server.http;

import com.google.common.base.Suppliers;
import io.verdict.client.VerdictAdmin;
import io.verdict.protocol.security.Operation;
import io.verdict.protocol.security.ResourceType;
import io.verdict.server.kafka.connection.CommitQuotas;
import io.verdict.server.security.MetadataFilter;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Supplier;

/** Maps each path to its handler and the permission that it needs. */
final class Router {
  private final ObservedNode node;
  private final AccessControl access;
  private final Supplier<VerdictAdmin> admin;
  private final CommitApi commits;
  private final HealthMonitor health;
  private final ReadinessProbe readiness;

  /** The handlers of the paths that need a principal, apart from commits. */
  private final Map<String, BiFunction<Request, String, CompletableFuture<Response>>> handlers =
      new HashMap<>();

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

  Router(
      ObservedNode node,
      AccessControl access,
      Map<String, Object> clientProperties,
      CommitQuotas quotas) {
    admin = Suppliers.memoize(() -> openAdmin(clientProperties));
    commits = new CommitApi(node, access, clientProperties, quotas);
    this.node = node;
    this.access = access;
    readiness = new ReadinessProbe(node);
    health = new HealthMonitor(admin);
    node.runIfController(health::startLogging);
    registerHandlers();
  }

  CompletableFuture<Response> routeRequest(Request request) {
    String path = request.getPath();
    var handler = handlers.get(path);
    if (handler == null
        && !List.of("/health", "/ready", RequestTargets.COMMIT_PATH).contains(path)) {
      throw HttpError.createUnknownPath();
    }
    List<String> allowedMethods = RequestTargets.getAllowedMethods(path);
    if (!allowedMethods.contains(request.method())) {
      String methods = String.join(", ", allowedMethods);
      return CompletableFuture.completedFuture(
          new HttpError(405, "METHOD_NOT_ALLOWED", "This path accepts " + methods + " only")
              .toResponse()
              .withHeaders(Map.of("Allow", methods)));
    }
    // Probes carry no credentials, and learn nothing but the status.
    if (path.equals("/health")) {
      return checkHealth();
    } else if (path.equals("/ready")) {
      return readiness.checkReadiness();
    }
    access.checkOrigin(request);
    if (handler == null) {
      return commits.commitRecords(request);
    }
    return access
        .authenticateRequest(request)
        .thenCompose(principal -> handler.apply(request, principal));
  }

  private void registerHandlers() {
    resources.forEach(
        (path, resource) ->
            handlers.put(
                path, (request, principal) -> CompletableFuture.completedFuture(resource)));
    handlers.put(
        "/v1/status",
        (request, principal) ->
            toJson(createOutcomeApi(request).getStatus(principal, request.getParameter("handle"))));
    handlers.put(
        "/v1/lookup",
        (request, principal) -> toJson(createOutcomeApi(request).lookupKey(principal, request)));
    handlers.put(
        "/v1/transaction",
        (request, principal) -> {
          var details = new CommitDetailsApi(createOutcomeApi(request), access, admin, principal);
          return toJson(
              authorizeDescribe(principal)
                  .thenCompose(unused -> details.describeTransaction(request)));
        });
    handlers.put(
        "/v1/search",
        (request, principal) ->
            toJson(
                new OutcomeSearch(
                        createOutcomeApi(request), node.getIdentity().clusterId(), principal)
                    .findOutcome(request.getParameter("query"))));
    handlers.put(
        RequestTargets.RESOLVE_PATH,
        (request, principal) ->
            toJson(createOutcomeApi(request).resolveOutcome(principal, request)));
    handlers.put(
        "/v1/cluster",
        (request, principal) ->
            toJson(
                authorizeDescribe(principal)
                    .thenCompose(unused -> health.getSample())
                    .thenCompose(sample -> describeSample(sample, principal))));
    handlers.put(
        "/metrics",
        (request, principal) ->
            authorizeDescribe(principal)
                .thenCompose(unused -> MetricsReport.collectMetrics(node, health)));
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

  private static CompletableFuture<Response> toJson(CompletableFuture<?> future) {
    return future.thenApply(value -> Response.createJson(200, value));
  }
}
