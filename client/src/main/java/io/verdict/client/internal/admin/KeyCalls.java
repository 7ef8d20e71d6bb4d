package io.verdict.client.internal.admin;

import io.verdict.client.Committed;
import io.verdict.client.FinalOutcome;
import io.verdict.client.KeyCoverage;
import io.verdict.client.KeyStatus;
import io.verdict.client.internal.KeyCreationTime;
import io.verdict.client.internal.admin.AdminSession.Call;
import io.verdict.protocol.log.GroupIds;
import io.verdict.protocol.message.CoordinatorMessage;
import io.verdict.protocol.message.CoordinatorMessage.KeyCoverageReport;
import io.verdict.protocol.message.CoordinatorMessage.LookupKey;
import io.verdict.protocol.message.CoordinatorMessage.LookupKeyHandle;
import io.verdict.protocol.message.CoordinatorMessage.QueryDatedKey;
import io.verdict.protocol.message.CoordinatorMessage.ResolveDatedHandle;
import io.verdict.protocol.message.CoordinatorMessage.ResolveKey;
import io.verdict.protocol.message.LossMessage.DeclareKeyCutover;
import io.verdict.protocol.message.LossMessage.LossStatus;
import io.verdict.protocol.message.Message;
import io.verdict.protocol.net.Clock;
import io.verdict.protocol.net.NodeIdentity;
import io.verdict.protocol.net.Versions;
import io.verdict.protocol.transaction.KeyAge;
import io.verdict.protocol.transaction.KeyHandle;
import io.verdict.protocol.transaction.KeyState;
import io.verdict.protocol.transaction.Shards;
import java.time.Duration;
import java.time.Instant;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The protocol of the admin calls about idempotency keys. Confined to the event loop. */
public record KeyCalls(AdminSession session, Clock clock) {

  void resolveHandle(Call<FinalOutcome> call, KeyHandle handle) {

    sendRequest(
        call,
        handle.key(),
        requestId ->
            handle.hasCreationTime()
                ? new ResolveDatedHandle(requestId, handle.key(), handle.logTimeMillis())
                : new ResolveKey(requestId, handle.key(), handle.logTimeMillis()),
        response ->
            convertStatus(
                call, handle.key(), response, status -> call.complete(toOutcome(handle, status))));
  }

  /** Declares the cutover on every shard. A request's delay moves it later, which is safe. */
  public void declareCutover(Call<Boolean> call, Instant cutoverTime) {
    call.runWithCurrentMetadata(
        () -> {
          if (session.cluster.getMetadata().getClusterVersion() < Versions.V4) {
            throw new IllegalStateException("A key cutover needs cluster version 4");
          }
          int shardCount = session.getDescription().shardCount();
          Set<Integer> answeredShards = new HashSet<>();
          for (int shard : IntStream.range(0, shardCount).toArray()) {
            sendCutover(
                call,
                shard,
                cutoverTime,
                0,
                () -> {
                  answeredShards.add(shard);
                  if (answeredShards.size() == shardCount) {
                    call.complete(true);
                  }
                });
          }
        });
  }

  /** Only a call that is still running repeats a conflicting request, with the shard's count. */
  private void sendCutover(
      Call<?> call, int shard, Instant cutoverTime, int expectedCount, Runnable onDeclared) {
    long requestId = session.createRequestId();
    long ageMillis = KeyAge.computeAgeMillis(cutoverTime, clock);
    call.sendRequest(
        requestId,
        GroupIds.getShardGroupId(shard),
        NodeIdentity.NO_NODE,
        new DeclareKeyCutover(requestId, shard, ageMillis, expectedCount),
        response -> {
          Integer conflictingCount = ((LossStatus) response).conflictingCutoverCount();
          if (conflictingCount == null) {
            onDeclared.run();
          } else {
            sendCutover(call, shard, cutoverTime, conflictingCount, onDeclared);
          }
        });
  }

  public void lookupHandle(Call<KeyStatus> call, KeyHandle handle) {
    handle.checkCluster(session.getDescription().clusterId());
    call.runAsLookup(getShard(handle.key()), () -> sendHandleLookup(call, handle));
  }

  private void sendHandleLookup(Call<KeyStatus> call, KeyHandle handle) {
    sendRequest(
        call,
        handle.key(),
        requestId ->
            new LookupKeyHandle(
                requestId, handle.key(), handle.logTimeMillis(), handle.hasCreationTime()),
        response -> convertStatus(call, handle.key(), response, call::complete));
  }

  public void queryKey(
      Call<KeyStatus> call, String key, @Nullable KeyCreationTime creationTime, boolean resolve) {
    if (resolve) {
      sendQuery(call, key, creationTime, /* resolve= */ true);
    } else {
      call.runAsLookup(
          getShard(key), () -> sendQuery(call, key, creationTime, /* resolve= */ false));
    }
  }

  private void sendQuery(
      Call<KeyStatus> call, String key, @Nullable KeyCreationTime creationTime, boolean resolve) {
    if (creationTime == null) {
      sendRequest(
          call,
          key,
          requestId ->
              resolve
                  ? new ResolveKey(requestId, key, ResolveKey.NO_HANDLE)
                  : new LookupKey(requestId, key),
          response -> convertStatus(call, key, response, call::complete));
      return;
    }
    sendDatedQuery(call, key, creationTime, resolve, 0);
  }

  /**
   * The key ages while its request is delayed or resent, so a late negative answer with a limited
   * coverage is asked for again. The repetition adds {@code marginMillis} to the age, and may take
   * that much longer.
   */
  private void sendDatedQuery(
      Call<KeyStatus> call,
      String key,
      KeyCreationTime creationTime,
      boolean resolve,
      long marginMillis) {
    long sendNanos = clock.getMonotonicNanos();
    long ageMillis =
        Math.min(creationTime.computeAgeMillis(clock), Long.MAX_VALUE - marginMillis)
            + marginMillis;
    sendRequest(
        call,
        key,
        requestId -> new QueryDatedKey(requestId, key, ageMillis, resolve),
        response -> {
          long delayMillis = TimeUnit.NANOSECONDS.toMillis(clock.getMonotonicNanos() - sendNanos);
          long maxDelayMillis = marginMillis + KeyAge.MAX_QUERY_DELAY_MILLIS;
          convertStatus(
              call,
              key,
              response,
              status -> {
                if (status.coverage().isComplete() || delayMillis <= maxDelayMillis) {
                  call.complete(status);
                } else {
                  sendDatedQuery(call, key, creationTime, resolve, marginMillis + maxDelayMillis);
                }
              });
        });
  }

  /**
   * Adds the coverage, which takes a second request only for a negative answer that has a limit.
   */
  private void convertStatus(
      Call<?> call, String key, Message response, Consumer<KeyStatus> callback) {
    var status = (CoordinatorMessage.KeyStatus) response;
    Consumer<KeyCoverage> onCoverage =
        coverage ->
            callback.accept(
                new KeyStatus(
                    key,
                    status.state(),
                    session.toHandle(status.winner()),
                    getShard(key),
                    status.logIndex(),
                    Duration.ofMillis(status.retentionMillis()),
                    coverage,
                    status.commitTimeSeconds() == 0
                        ? null
                        : Instant.ofEpochSecond(status.commitTimeSeconds())));
    if (status.state() == KeyState.COMMITTED || status.retentionMillis() == Long.MAX_VALUE) {
      onCoverage.accept(KeyCoverage.COMPLETE);
    } else {
      requestCoverage(call, key, onCoverage);
    }
  }

  private void requestCoverage(Call<?> call, String key, Consumer<KeyCoverage> callback) {
    call.requestCoverage(
        getShard(key),
        response -> {
          var report = (KeyCoverageReport) response;
          callback.accept(
              KeyCoverage.fromAge(clock, report.horizonAgeMillis(), report.lostIntervals()));
        });
  }

  private void sendRequest(
      Call<?> call, String key, LongFunction<Message> createRequest, Consumer<Message> onResponse) {
    long requestId = session.createRequestId();
    call.sendRequest(
        requestId,
        GroupIds.getShardGroupId(getShard(key)),
        NodeIdentity.NO_NODE,
        createRequest.apply(requestId),
        onResponse);
  }

  private int getShard(String key) {
    return Shards.getKeyShard(key, session.getDescription().shardCount());
  }

  private static FinalOutcome toOutcome(KeyHandle handle, KeyStatus status) {
    return status.state() == KeyState.CLOSED
        ? status.coverage().createClosedOutcome(handle)
        : new Committed(Objects.requireNonNull(status.winner()), false, 0, List.of());
  }
}
