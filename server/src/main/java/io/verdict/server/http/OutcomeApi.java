package io.verdict.server.http;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.databind.JsonNode;
import io.verdict.client.Aborted;
import io.verdict.client.Committed;
import io.verdict.client.FinalOutcome;
import io.verdict.client.KeyCoverage;
import io.verdict.client.KeyStatus;
import io.verdict.client.TransactionStatus;
import io.verdict.client.VerdictAdmin;
import io.verdict.protocol.security.Operation;
import io.verdict.protocol.security.ResourceType;
import io.verdict.protocol.transaction.AbortReason;
import io.verdict.protocol.transaction.Handle;
import io.verdict.protocol.transaction.KeyAge;
import io.verdict.protocol.transaction.KeyHandle;
import io.verdict.protocol.transaction.Limits;
import io.verdict.protocol.transaction.TransactionHandle;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Status, lookup and resolve, for one request. The admin client has the node's permissions, so each
 * call is first authorized for the requester by the rules of the native protocol.
 */
final class OutcomeApi {
  private static final Logger LOG = LoggerFactory.getLogger(OutcomeApi.class);
  static final String CREATION_TIME = "key_created_at";

  private final ObservedNode node;
  private final AccessControl access;
  private final Supplier<VerdictAdmin> admin;
  private final RequestClock clock;

  /** The node's wall clock may step during the authorization, so an age needs a new reading. */
  private final Supplier<RequestClock> currentClock;

  /** The fields of {@code verdict txn --json}; null ones are omitted. */
  record Report(
      String outcome,
      @Nullable String key,
      @Nullable String handle,
      @Nullable AbortReason reason,
      @Nullable String keyWinner,
      @Nullable Integer shard,
      @Nullable Long logIndex,
      @Nullable Long retentionMs,
      @Nullable String horizon,
      @Nullable List<String> lostIntervals,
      @JsonIgnore @Nullable Instant keyCommitTime) {
    Report(
        String outcome,
        @Nullable String key,
        @Nullable String handle,
        @Nullable AbortReason reason,
        @Nullable String keyWinner,
        @Nullable Integer shard,
        @Nullable Long logIndex,
        @Nullable Long retentionMs,
        KeyCoverage coverage,
        @Nullable Instant keyCommitTime) {
      this(
          outcome,
          key,
          handle,
          reason,
          keyWinner,
          shard,
          logIndex,
          retentionMs,
          Objects.toString(coverage.horizon(), null),
          coverage.lostIntervals().isEmpty()
              ? null
              : coverage.lostIntervals().stream().map(Object::toString).toList(),
          keyCommitTime);
    }
  }

  OutcomeApi(
      ObservedNode node,
      AccessControl access,
      Supplier<VerdictAdmin> admin,
      Supplier<RequestClock> currentClock) {
    this.currentClock = currentClock;
    clock = currentClock.get();
    this.node = node;
    this.access = access;
    this.admin = admin;
  }

  CompletableFuture<Report> getStatus(String principal, String handleText) {
    Handle handle = Handle.parse(handleText);
    return authorizeHandle(principal, Operation.DESCRIBE, handle)
        .thenCompose(
            unused -> {
              if (handle instanceof KeyHandle key) {
                return admin.get().lookupKeyHandleAsync(key).thenApply(this::describeKey);
              }
              return admin
                  .get()
                  .getStatusAsync((TransactionHandle) handle)
                  .thenApply(OutcomeApi::describeStatus);
            });
  }

  CompletableFuture<Report> lookupKey(String principal, Request request) {
    Map<String, String> parameters = request.getParameters("key", CREATION_TIME);
    return lookupKey(
        principal,
        Objects.requireNonNull(parameters.get("key")),
        parseCreationTime(parameters.get(CREATION_TIME)));
  }

  CompletableFuture<Report> lookupKey(
      String principal, String key, @Nullable Instant creationTime) {
    return authorizeKey(principal, Operation.DESCRIBE, key)
        .thenCompose(
            unused -> admin.get().lookupKeyAsync(key, currentClock.get().toNodeTime(creationTime)))
        .thenApply(this::describeKey);
  }

  CompletableFuture<Report> resolveOutcome(String principal, Request request) {
    JsonNode body = request.parseJsonBody();
    Instant creationTime = parseCreationTime(body.path(CREATION_TIME).textValue());
    CompletableFuture<Report> report;
    if (body.size() == 1 && body.path("handle").isTextual()) {
      Handle handle = Handle.parse(body.path("handle").textValue());
      report =
          authorizeHandle(principal, Operation.RESOLVE, handle)
              .thenCompose(unused -> admin.get().resolveOutcomeAsync(handle))
              .thenApply(outcome -> describeOutcome(outcome, clock));
    } else if (body.size() == (creationTime == null ? 1 : 2) && body.path("key").isTextual()) {
      String key = body.path("key").textValue();
      report =
          authorizeKey(principal, Operation.RESOLVE, key)
              .thenCompose(
                  unused ->
                      admin.get().resolveKeyAsync(key, currentClock.get().toNodeTime(creationTime)))
              .thenApply(this::describeKey);
    } else {
      throw new IllegalArgumentException(
          "The body must be an object with one string, 'handle' or 'key'; a key may also have the string "
              + CREATION_TIME);
    }
    return report.thenApply(
        resolved -> {
          // The shard sees only this node's principal. JSON escapes the requester's text.
          LOG.info("Resolved {} as {} for {}", body, resolved.outcome(), principal);
          return resolved;
        });
  }

  private CompletableFuture<Void> authorizeHandle(
      String principal, Operation operation, Handle handle) {
    handle.checkCluster(node.getLoops().get(0).context().identity().clusterId());
    return handle instanceof KeyHandle key
        ? authorizeKey(principal, operation, key.key())
        : access.authorizeOnOwner(
            principal, operation, () -> admin.get().getOwnerAsync((TransactionHandle) handle));
  }

  private CompletableFuture<Void> authorizeKey(String principal, Operation operation, String key) {
    Limits.checkKey("key", key);
    return access.authorizeRequest(principal, operation, ResourceType.IDEMPOTENCY_KEY, key);
  }

  static @Nullable Instant parseCreationTime(@Nullable String text) {
    return text == null ? null : KeyAge.parseCreationTime(CREATION_TIME, text);
  }

  private static Report describeStatus(TransactionStatus status) {
    return new Report(
        status.state().name(),
        null,
        status.handle().toString(),
        status.abortReason(),
        formatHandle(status.keyWinner()),
        status.shard(),
        status.logIndex() > 0 ? status.logIndex() : null,
        null,
        KeyCoverage.COMPLETE,
        null);
  }

  private Report describeKey(KeyStatus status) {
    return new Report(
        status.state().name(),
        status.key(),
        formatHandle(status.winner()),
        null,
        null,
        status.shard(),
        status.logIndex() > 0 ? status.logIndex() : null,
        status.coverage().isComplete() ? null : status.retention().toMillis(),
        clock.toRequesterTime(status.coverage()),
        status.commitTime());
  }

  static Report describeOutcome(FinalOutcome outcome, RequestClock clock) {
    return outcome instanceof Aborted aborted
        ? new Report(
            "ABORTED",
            null,
            formatHandle(aborted.handle()),
            aborted.reason(),
            formatHandle(aborted.keyWinner()),
            null,
            null,
            null,
            clock.toRequesterTime(aborted.keyCoverage()),
            null)
        : new Report(
            "COMMITTED",
            null,
            formatHandle(((Committed) outcome).handle()),
            null,
            null,
            null,
            null,
            null,
            KeyCoverage.COMPLETE,
            null);
  }

  private static @Nullable String formatHandle(@Nullable Handle handle) {
    return handle == null ? null : handle.toString();
  }
}
