package io.verdict.server.http;

import io.verdict.client.Outcome;
import io.verdict.client.VerdictProducer;
import io.verdict.protocol.security.Operation;
import io.verdict.protocol.security.ResourceType;
import io.verdict.protocol.transaction.Limits;
import java.time.Instant;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.jspecify.annotations.Nullable;

/**
 * Commits with one native producer for all requesters. The producer has the node's permissions, so
 * each request is first authorized by the rules of the native protocol.
 */
final class CommitApi {
  /** Within this time of its arrival a request is passed to the producer, or refused. */
  private static final long ADMISSION_TIMEOUT_MILLIS = 2_000;

  /** Together with the admission, this stays below the 10 s of promise 1. */
  private static final long COMMIT_TIMEOUT_MILLIS = 7_500;

  private final AccessControl access;
  private final PartitionChecker partitions;
  private final Map<String, String> producerProperties;
  private @Nullable CompletableFuture<VerdictProducer<byte[], byte[]>> producer;

  CommitApi(ObservedNode node, AccessControl access, Map<String, String> clientProperties) {
    this.access = access;
    partitions = new PartitionChecker(node::queryMetadata);
    producerProperties = new HashMap<>(clientProperties);
    producerProperties.put("client.id", "http-producer");
    producerProperties.put("commit.timeout.ms", Long.toString(COMMIT_TIMEOUT_MILLIS));
    producerProperties.put(
        "max.in.flight.transactions", Integer.toString(Limits.MAX_IN_FLIGHT_TRANSACTIONS));
  }

  CompletableFuture<Response> commitRecords(Request request) {
    CompletableFuture<String> authentication = access.authenticateRequest(request);
    CompletableFuture<CommitRequest> authorized =
        authentication.thenComposeAsync(
            principal -> {
              CommitRequest commit = CommitRequest.parseBody(request.parseJsonBody());
              return authorizeCommit(principal, commit).thenApply(unused -> commit);
            },
            request.executor());
    return authorized
        .thenCompose(unused -> getProducer())
        .thenCompose(
            openProducer ->
                partitions
                    .checkPartitions(authorized.join().records())
                    .thenApply(unused -> openProducer))
        .orTimeout(ADMISSION_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS)
        .exceptionallyCompose(
            failure ->
                CompletableFuture.failedFuture(
                    failure instanceof TimeoutException
                        ? HttpError.createUnavailable(
                            "The node found no quorum, or no cluster version 2, within "
                                + ADMISSION_TIMEOUT_MILLIS
                                + " ms")
                        : failure))
        .thenCompose(openProducer -> startCommit(openProducer, authorized.join()))
        .thenApplyAsync(CommitResponses::describeOutcome, request.executor());
  }

  private CompletableFuture<Void> authorizeCommit(String principal, CommitRequest commit) {
    return CompletableFuture.allOf(
        access.authorizeRequest(
            principal, Operation.WRITE, ResourceType.IDEMPOTENCY_KEY, commit.key()),
        access.authorizeRequest(
            principal,
            Operation.WRITE,
            ResourceType.TOPIC,
            commit.records().stream().map(ProducerRecord::topic).toArray(String[]::new)));
  }

  private static CompletableFuture<Outcome> startCommit(
      VerdictProducer<byte[], byte[]> producer, CommitRequest commit) {
    Instant creationTime = commit.keyCreationTime();
    return creationTime == null
        ? producer.commitRecordsAsync(commit.key(), commit.records())
        : producer.commitRecordsAsync(commit.key(), creationTime, commit.records());
  }

  private synchronized CompletableFuture<VerdictProducer<byte[], byte[]>> getProducer() {
    if (producer == null || producer.isCompletedExceptionally()) {
      producer =
          VerdictProducer.openAsync(
              producerProperties, new ByteArraySerializer(), new ByteArraySerializer());
    }
    return producer;
  }
}
