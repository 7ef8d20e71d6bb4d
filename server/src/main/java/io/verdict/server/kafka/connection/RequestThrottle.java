package io.verdict.server.kafka.connection;

import com.google.common.base.Strings;
import com.google.common.primitives.Ints;
import io.verdict.protocol.metadata.QuotaEntity;
import io.verdict.server.kafka.connection.QuotaBuckets.Bucket;
import io.verdict.server.partition.write.RequestBudget;
import java.util.ArrayDeque;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceRequestData.TopicProduceData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.jspecify.annotations.Nullable;

/**
 * Meters one connection's Produce requests and Fetch responses, and applies its quotas. A request
 * waits while its bucket is in debt, so neither a new connection nor a client that ignores the
 * response's throttle time evades it. A Produce request then waits for the {@link ProduceWindow}.
 */
public final class RequestThrottle {
  /** How soon a waiting request notices a changed quota. */
  private static final long MAX_WAIT_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final KafkaConnection connection;
  private final KafkaLoop loop;
  private final Queue<Long> continuationNumbers = new ArrayDeque<>();
  private boolean isWaiting;

  /** The size of the request that was charged before it was read, until it starts. */
  private int prepaidBytes;

  RequestThrottle(KafkaConnection connection, KafkaLoop loop) {
    this.connection = connection;
    this.loop = loop;
  }

  /** While this is true, the connection must neither read nor start another request. */
  boolean isWaiting() {
    return isWaiting;
  }

  /**
   * Charges a Produce request of which only the header has been read, and returns 0. If its quota
   * is in debt, returns when to ask again instead.
   */
  public long prepayWrite(String clientId, int sizeBytes) {
    Bucket bucket = findBucket(ApiKeys.PRODUCE, clientId);
    long delayNanos = getDelayNanos(bucket);
    if (bucket != null && delayNanos == 0) {
      bucket.chargeBytes(sizeBytes, getNanos());
      prepaidBytes = sizeBytes;
    }
    return Math.min(delayNanos, MAX_WAIT_NANOS);
  }

  /**
   * Runs {@code handler} now or when the quota allows it, unless the request is abandoned first.
   */
  void startRequest(KafkaRequest request, ApiMessage data, Runnable handler) {
    boolean isPrepaid =
        data instanceof ProduceRequestData && request.getSizeBytes() == prepaidBytes;
    if (isPrepaid) {
      prepaidBytes = 0;
    }
    Bucket bucket = isPrepaid ? null : findBucket(request);
    long delayNanos = pollContinuation() ? 0 : getDelayNanos(bucket);
    isWaiting = delayNanos > 0;
    if (isWaiting) {
      if (connection.isClosed() && loop.node.requestBudget.isHalfUsed()) {
        // Nothing slows down a client that leaves its requests behind, and connects again.
        connection.close();
      }
      loop.getEventLoop()
          .schedule(
              Math.min(delayNanos, MAX_WAIT_NANOS),
              () -> resumeRequest(request, () -> startRequest(request, data, handler)));
      return;
    }
    if (data instanceof ProduceRequestData produce) {
      recordBytes(request, bucket, request.getSizeBytes(), 0);
      ProduceWindow.Ticket ticket = createTicket(request, produce);
      request.setTicket(ticket);
      isWaiting = !ticket.isStarted();
      if (isWaiting) {
        ticket.awaitStart(request.getSizeBytes(), () -> resumeRequest(request, handler));
        return;
      }
    } else if (bucket != null && data instanceof FetchRequestData fetch) {
      // A larger response would make the next request wait until it times out.
      fetch.setMaxBytes((int) Math.min(fetch.maxBytes(), bucket.bytesPerSecond()));
      fetch.setMinBytes(Math.min(fetch.minBytes(), fetch.maxBytes()));
    }
    handler.run();
  }

  /**
   * Marks the connection's request with this number, counted from 1, as a later part of a split
   * request. It is charged but does not wait, because the client's timeout covers all parts.
   */
  public void recordContinuation(long requestNumber) {
    continuationNumbers.add(requestNumber);
  }

  /** Returns whether the starting request is such a part. */
  private boolean pollContinuation() {
    long requestNumber = connection.getSendTime().getRequestCount();
    boolean isContinuation = false;
    while (!continuationNumbers.isEmpty() && continuationNumbers.element() <= requestNumber) {
      isContinuation = continuationNumbers.remove() == requestNumber;
    }
    return isContinuation;
  }

  private void resumeRequest(KafkaRequest request, Runnable continuation) {
    isWaiting = false;
    connection.resumeRequest(request, continuation);
  }

  /** The window keeps the least grant, so each request samples only its first partition. */
  private ProduceWindow.Ticket createTicket(KafkaRequest request, ProduceRequestData produce) {
    int batchCount = 0;
    int groupId = PartitionKey.NO_GROUP;
    for (TopicProduceData topic : produce.topicData()) {
      if (batchCount == 0 && !topic.partitionData().isEmpty()) {
        groupId =
            new PartitionKey(topic.name(), topic.topicId(), topic.partitionData().get(0).index())
                .findGroupId(loop.getMetadata());
      }
      batchCount += topic.partitionData().size();
    }
    return loop.produceWindow.createTicket(
        Ints.saturatedCast(
            request.getSizeBytes() + (long) RequestBudget.OVERHEAD_BYTES * batchCount),
        groupId == PartitionKey.NO_GROUP
            ? 0
            : loop.getContext().cluster().getReducedCreditMillis(groupId),
        // Without a response, the throttle time cannot reach the producer.
        /* mayWait= */ request.expectsResponse());
  }

  void recordFetchResponse(KafkaRequest request, int byteCount) {
    recordBytes(request, findBucket(request), 0, byteCount);
  }

  boolean exceedsQuota(KafkaRequest request) {
    return getDelayNanos(findBucket(request)) > 0;
  }

  /** Returns how long the client should wait after the response to {@code request}. */
  int getThrottleMillis(KafkaRequest request) {
    return Ints.saturatedCast(TimeUnit.NANOSECONDS.toMillis(getDelayNanos(findBucket(request))));
  }

  private long getDelayNanos(@Nullable Bucket bucket) {
    return bucket == null ? 0 : bucket.getDelayNanos(getNanos());
  }

  private void recordBytes(
      KafkaRequest request, @Nullable Bucket bucket, int writtenBytes, int readBytes) {
    long nowNanos = getNanos();
    loop.getContext()
        .metrics()
        .traffic()
        .recordBytes(
            connection.getPrincipal(), getClientId(request), writtenBytes, readBytes, nowNanos);
    if (bucket != null) {
      bucket.chargeBytes(writtenBytes + readBytes, nowNanos);
    }
  }

  private @Nullable Bucket findBucket(KafkaRequest request) {
    return findBucket(request.getHeader().apiKey(), getClientId(request));
  }

  private @Nullable Bucket findBucket(ApiKeys apiKey, String clientId) {
    Map<QuotaEntity, Map<String, Long>> quotas = loop.getMetadata().getAccess().getQuotas();
    if (quotas.isEmpty() || (apiKey != ApiKeys.PRODUCE && apiKey != ApiKeys.FETCH)) {
      return null;
    }
    String principal = connection.getPrincipal();
    return loop.node.quotaBuckets.findBucket(
        quotas,
        apiKey == ApiKeys.PRODUCE ? QuotaEntity.PRODUCER_BYTE_RATE : QuotaEntity.CONSUMER_BYTE_RATE,
        principal.substring(principal.indexOf(':') + 1),
        clientId);
  }

  private static String getClientId(KafkaRequest request) {
    return Strings.nullToEmpty(request.getHeader().clientId());
  }

  private long getNanos() {
    return loop.getEventLoop().getMonotonicNanos();
  }
}
