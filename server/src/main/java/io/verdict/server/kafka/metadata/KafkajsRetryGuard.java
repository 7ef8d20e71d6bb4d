package io.verdict.server.kafka.metadata;

import io.verdict.server.kafka.connection.ConnectionAttachment;
import io.verdict.server.kafka.connection.KafkaRequest;
import io.verdict.server.runtime.LoopContext;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.ToLongFunction;
import org.apache.kafka.common.message.MetadataRequestData;

/**
 * Prevents most retries in which kafkajs drops records. Its retry of a call skips each broker that
 * has acknowledged its part, even if that broker has since become the leader of the failed part. So
 * after a change of leader, a broker acknowledges nothing until the client has refreshed its
 * metadata. If it has acknowledged already, it fails a plain producer's refresh, and with it the
 * call. See journal/bugs/kafka-clients/kafkajs-retry-drops-moved-partition.md.
 */
public final class KafkajsRetryGuard {
  private static final int PRODUCE_VERSION = 7;
  private static final int METADATA_VERSION = 6;

  /** The default request timeout, and the longest retry backoff, of kafkajs. */
  private static final long MAX_FAILOVER_NANOS = TimeUnit.SECONDS.toNanos(30);

  private final LoopContext context;
  private final LeaderChanges changes;

  /** What to do with a Produce request. Only {@link #ACCEPT} stores any of its batches. */
  public enum Admission {
    ACCEPT,
    /** Answer NOT_LEADER_OR_FOLLOWER. */
    REDIRECT,
    /** Unlike an error code, this invalidates the client's metadata even if its call fails. */
    DISCONNECT
  }

  private static final class ConnectionState implements ConnectionAttachment {
    /** No change follows the initial value. */
    long lastProduceNanos = Long.MAX_VALUE;

    /**
     * Without this evidence every call may have one partition, and its retry is then safe. It stays
     * false for an idempotent producer, whose calls must not fail: kafkajs would reuse the
     * sequences of their stored batches, and those partitions would refuse all its later ones.
     */
    boolean hasMultiPartitionCalls;

    boolean wasRedirected;
    boolean hasFailedRefresh;
  }

  public KafkajsRetryGuard(LoopContext context) {
    this.context = context;
    changes = new LeaderChanges(context);
  }

  /** Records a Produce request for {@code partitionCount} partitions of {@code topicNames}. */
  public Admission admitProduce(
      KafkaRequest request, List<String> topicNames, int partitionCount, boolean isIdempotent) {
    ConnectionState state = getState(request);
    long previousNanos = state.lastProduceNanos;
    state.lastProduceNanos = context.loop().getMonotonicNanos();
    state.hasFailedRefresh = false;
    state.hasMultiPartitionCalls |= partitionCount > 1 && !isIdempotent;
    if (state.hasMultiPartitionCalls) {
      return changes.getLastAppointmentNanos() >= previousNanos
              || hasChangeSince(previousNanos, topicNames, changes::getLastChangeNanos)
          ? Admission.DISCONNECT
          : Admission.ACCEPT;
    }
    // Consecutive refusals could exhaust the retries of a client that needs no protection.
    state.wasRedirected =
        !state.wasRedirected
            && hasChangeSince(previousNanos, topicNames, changes::getLastAppointmentNanos);
    return state.wasRedirected ? Admission.REDIRECT : Admission.ACCEPT;
  }

  /** Returns whether the Produce {@code request} has the version and handshake of kafkajs. */
  public static boolean mayBeFromKafkajs(KafkaRequest request) {
    return request.getVersion() == PRODUCE_VERSION && request.getConnection().mayBeKafkajs();
  }

  /**
   * Returns whether a disconnection must replace NOT_LEADER_OR_FOLLOWER. The client then asks a
   * broker that is still connected for metadata, which is one that has acknowledged.
   */
  public static boolean disconnectsOnError(KafkaRequest request) {
    return mayBeFromKafkajs(request) && getState(request).hasMultiPartitionCalls;
  }

  /** Returns false, once per Produce request, if its call could be retried with other leaders. */
  boolean admitRefresh(KafkaRequest request, MetadataRequestData data) {
    if (request.getVersion() != METADATA_VERSION || data.topics() == null) {
      return true;
    }
    ConnectionState state = getState(request);
    if (!state.hasMultiPartitionCalls || state.hasFailedRefresh) {
      return true;
    }
    long startNanos = state.lastProduceNanos;
    long endNanos = startNanos + MAX_FAILOVER_NANOS;
    state.hasFailedRefresh =
        data.topics().stream()
            .mapToLong(topic -> changes.getLastChangeNanos(topic.name()))
            .anyMatch(changeNanos -> changeNanos >= startNanos && changeNanos < endNanos);
    return !state.hasFailedRefresh;
  }

  private static boolean hasChangeSince(
      long startNanos, List<String> topicNames, ToLongFunction<String> getChangeNanos) {
    return topicNames.stream().mapToLong(getChangeNanos).anyMatch(nanos -> nanos >= startNanos);
  }

  private static ConnectionState getState(KafkaRequest request) {
    return request.getConnection().getAttachment(ConnectionState.class, ConnectionState::new);
  }
}
