package io.verdict.server.http;

import io.verdict.client.Outcome;
import io.verdict.client.VerdictProducer;
import io.verdict.protocol.ErrorCode;
import io.verdict.protocol.cluster.ClusterView;
import io.verdict.protocol.log.GroupIds;
import io.verdict.protocol.metadata.ClusterDescription;
import io.verdict.protocol.metadata.ClusterMetadata;
import io.verdict.protocol.net.Versions;
import io.verdict.protocol.security.Operation;
import io.verdict.protocol.security.ResourceType;
import io.verdict.protocol.transaction.KeyHandle;
import io.verdict.protocol.transaction.Limits;
import io.verdict.server.kafka.connection.CommitQuotas;
import java.time.Instant;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.jspecify.annotations.Nullable;

/**
 * Commits with one native producer for all requesters. The producer has the node's permissions, so
 * each request is first authorized by the rules of the native protocol.
 */
final class CommitApi {
  /** After a prompt admission, the producer answers before the {@link CommitDeadline}. */
  private static final long COMMIT_TIMEOUT_MILLIS = 7_500;

  /** Lets a late request be parsed, so that its refusal has a handle. */
  private static final long MIN_ADMISSION_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  /** A record's objects take as much heap as this many more bytes of the body would. */
  private static final int BODY_BYTES_PER_RECORD = 96;

  private final ObservedNode node;
  private final AccessControl access;
  private final CommitQuotas quotas;
  private final PartitionChecker partitions;
  private final Map<String, Object> producerProperties;
  private @Nullable CompletableFuture<VerdictProducer<byte[], byte[]>> producer;

  CommitApi(
      ObservedNode node,
      AccessControl access,
      Map<String, Object> clientProperties,
      CommitQuotas quotas) {
    this.quotas = quotas;
    this.node = node;
    this.access = access;
    partitions = new PartitionChecker(node::queryMetadata);
    producerProperties = new HashMap<>(clientProperties);
    producerProperties.put("client.id", "http-producer");
    producerProperties.put("commit.timeout.ms", Long.toString(COMMIT_TIMEOUT_MILLIS));
    producerProperties.put(
        "max.in.flight.transactions", Integer.toString(Limits.MAX_IN_FLIGHT_TRANSACTIONS));
  }

  CompletableFuture<Response> commitRecords(Request request) {
    CompletableFuture<String> authentication =
        access
            .authenticateRequest(request)
            .thenCompose(principal -> authorizeParsing(principal, request));
    AtomicReference<@Nullable CommitRequest> parsed = new AtomicReference<>();
    request.deadline().setHandleSource(() -> createHandle(parsed.get(), request));
    CompletableFuture<CommitRequest> authorized =
        authentication.thenComposeAsync(
            principal -> {
              CommitRequest commit = parseCommit(request);
              parsed.set(commit);
              if (request.deadline().getAdmissionNanos() <= 0) {
                throw HttpError.fromErrorCode(
                    ErrorCode.OVERLOADED,
                    "The request has waited too long for the node's HTTP thread");
              }
              return authorizeCommit(principal, commit)
                  .thenCompose(unused -> chargeQuota(principal, request))
                  .thenApply(unused -> commit);
            },
            request.executor());
    return authorized
        .thenCompose(unused -> awaitProducer())
        .thenCompose(
            openProducer ->
                partitions
                    .checkPartitions(authorized.join().records())
                    .thenApply(unused -> openProducer))
        .orTimeout(
            Math.max(MIN_ADMISSION_NANOS, request.deadline().getAdmissionNanos()),
            TimeUnit.NANOSECONDS)
        .exceptionallyCompose(
            failure ->
                CompletableFuture.failedFuture(
                    failure instanceof TimeoutException
                        ? HttpError.createUnavailable(
                            "The node found no quorum within "
                                + CommitDeadline.ADMISSION_TIMEOUT_MILLIS
                                + " ms")
                        : failure))
        .thenCompose(openProducer -> startCommit(openProducer, authorized.join(), request))
        .exceptionallyAsync(
            failure ->
                CommitResponses.describeError(
                    HttpError.fromFailure(failure), createHandle(parsed.get(), request)),
            request.executor());
  }

  /** Returns null if the key or the cluster id is not known yet. */
  private @Nullable KeyHandle createHandle(@Nullable CommitRequest commit, Request request) {
    if (commit == null || !node.isServing()) {
      return null;
    }
    VerdictProducer<byte[], byte[]> openProducer = findOpenProducer();
    if (openProducer != null) {
      try {
        return openProducer.createKeyHandle(
            commit.key(), node.readClock(request).toNodeTime(commit.keyCreationTime()));
      } catch (IllegalArgumentException | HttpError unknownAge) {
        // A handle without a log time is safe for a key of any age.
      }
    }
    return KeyHandle.createWithoutLogTime(
        node.getIdentity().clusterId(), commit.key(), commit.keyCreationTime() != null);
  }

  private synchronized @Nullable VerdictProducer<byte[], byte[]> findOpenProducer() {
    return producer != null && producer.isDone() && !producer.isCompletedExceptionally()
        ? producer.join()
        : null;
  }

  private CompletableFuture<String> authorizeParsing(String principal, Request request) {
    return request.body().remaining() <= BodyAggregator.SMALL_BODY_BYTES
        ? CompletableFuture.completedFuture(principal)
        : access
            .authorizeOnAny(principal, Operation.WRITE, ResourceType.IDEMPOTENCY_KEY)
            .thenApply(unused -> principal);
  }

  static CommitRequest parseCommit(Request request) {
    if (request.hasEncodedBody() || !request.body().hasRemaining()) {
      // An intermediary may have compressed or dropped the body of this copy only.
      throw HttpError.fromErrorCode(
          ErrorCode.INVALID_REQUEST, "The body is missing, or has an unsupported encoding");
    }
    CommitRequest commit;
    try {
      commit = request.parseJsonBody(parser -> CommitRequest.parseBody(parser, request.headers()));
    } catch (IllegalArgumentException defect) {
      throw HttpError.fromFailure(defect).markMalformed();
    }
    if (!request
        .memory()
        .growTo(
            request.body().remaining()
                + ((long) BODY_BYTES_PER_RECORD + TraceHeaders.countBytes(request.headers()))
                    * commit.records().size())) {
      throw HttpError.fromErrorCode(ErrorCode.OVERLOADED, "Too many records are pending");
    }
    return commit;
  }

  private CompletableFuture<Void> authorizeCommit(String principal, CommitRequest commit) {
    return CompletableFuture.allOf(
        commit.hasKeyField() ? CompletableFuture.completedFuture(null) : requireHeaderSupport(),
        access.authorizeRequest(
            principal, Operation.WRITE, ResourceType.IDEMPOTENCY_KEY, commit.key()),
        access.authorizeRequest(
            principal,
            Operation.WRITE,
            ResourceType.TOPIC,
            commit.records().stream()
                .map(ProducerRecord::topic)
                .distinct()
                .toArray(String[]::new)));
  }

  private CompletableFuture<Void> chargeQuota(String principal, Request request) {
    int bodyBytes = request.body().remaining();
    return node.queryFirstLoop(loop -> quotas.admitHttpCommit(loop.context(), principal, bodyBytes))
        .thenAccept(
            throttleMillis -> {
              if (throttleMillis > 0) {
                throw HttpError.fromErrorCode(
                    ErrorCode.OVERLOADED,
                    "The quota producer_byte_rate is exceeded for " + throttleMillis + " ms more");
              }
            });
  }

  /** A node of an earlier release would answer a retry that lacks the field with status 400. */
  private CompletableFuture<Void> requireHeaderSupport() {
    return node.queryMetadata(ClusterMetadata::getClusterVersion)
        .thenAccept(
            clusterVersion -> {
              if (clusterVersion < Versions.V4) {
                throw HttpError.createUnavailable(
                    "A request without the field 'key' needs cluster version " + Versions.V4);
              }
            });
  }

  private CompletableFuture<Response> startCommit(
      VerdictProducer<byte[], byte[]> openProducer, CommitRequest commit, Request request) {
    RequestClock clock = node.readClock(request);
    Instant creationTime = clock.toNodeTime(commit.keyCreationTime());
    CompletableFuture<Outcome> result =
        TraceHeaders.extractContext(request.headers())
            .wrapSupplier(
                () -> openProducer.commitRecordsAsync(commit.key(), creationTime, commit.records()))
            .get();
    return result.thenApplyAsync(
        outcome -> CommitResponses.describeOutcome(outcome, clock), request.executor());
  }

  /** An open needs a quorum, so without one the request is refused at once (promise 7). */
  private CompletableFuture<VerdictProducer<byte[], byte[]>> awaitProducer() {
    CompletableFuture<VerdictProducer<byte[], byte[]>> opening = getProducer();
    if (opening.isDone()) {
      return opening;
    }
    return node.queryFirstLoop(loop -> hasAnyShardQuorum(loop.context().cluster()))
        .thenCompose(
            hasQuorum -> {
              if (!hasQuorum && !opening.isDone()) {
                throw HttpError.createUnavailable("No shard has a quorum");
              }
              return opening;
            });
  }

  private static boolean hasAnyShardQuorum(ClusterView cluster) {
    ClusterDescription description = cluster.getDescription();
    return description != null
        && IntStream.range(0, description.shardCount())
            .anyMatch(shard -> cluster.hasQuorum(GroupIds.getShardGroupId(shard)));
  }

  private synchronized CompletableFuture<VerdictProducer<byte[], byte[]>> getProducer() {
    if (producer == null || producer.isCompletedExceptionally()) {
      producer =
          CompletableFuture.completedFuture(producerProperties)
              .thenCompose(
                  properties ->
                      VerdictProducer.openAsync(
                          properties, new ByteArraySerializer(), new ByteArraySerializer()))
              .exceptionallyCompose(
                  failure -> CompletableFuture.failedFuture(HttpError.fromOpenFailure(failure)));
    }
    return producer;
  }
}
