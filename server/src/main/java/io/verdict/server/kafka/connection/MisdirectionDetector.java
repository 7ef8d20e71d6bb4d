package io.verdict.server.kafka.connection;

import java.nio.ByteBuffer;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.RequestHeader;

/**
 * Finds a connection whose requests are all meant for another node. Its client resolved that node's
 * name to an IP address that this node has taken over, and resolves it again only after a
 * disconnection. A false positive costs a reconnection to a client that was making no progress.
 */
final class MisdirectionDetector {
  /** Decoding every response would double the cost of encoding it. */
  private static final long SAMPLE_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** A client that has reached the intended node follows a new leader sooner. */
  private static final int MAX_REFUSED_SAMPLE_COUNT = 4;

  /** A refusal of 10,000 partitions is smaller. */
  private static final int MAX_SAMPLE_BYTES = 1 << 20;

  /** Decoding a hash table whose keys a client made collide takes cubic time. */
  private static final int MAX_KEYED_SAMPLE_BYTES = 2 << 10;

  private static final Set<ApiKeys> APIS_WITHOUT_HASH_TABLES =
      Set.of(
          ApiKeys.FETCH,
          ApiKeys.LIST_OFFSETS,
          ApiKeys.OFFSET_COMMIT,
          ApiKeys.OFFSET_FETCH,
          ApiKeys.TXN_OFFSET_COMMIT);

  private static final Set<Errors> REFUSALS =
      Set.of(Errors.NOT_LEADER_OR_FOLLOWER, Errors.NOT_COORDINATOR);

  /** Every node answers these alike, and a refused client sends them between its retries. */
  private static final Set<ApiKeys> UNADDRESSED_APIS =
      Set.of(
          ApiKeys.API_VERSIONS,
          ApiKeys.METADATA,
          ApiKeys.FIND_COORDINATOR,
          ApiKeys.SASL_HANDSHAKE,
          ApiKeys.SASL_AUTHENTICATE);

  private long nextSampleNanos;
  private int refusedSampleCount;

  /** Returns true if the connection should close after {@code response}, which has its header. */
  boolean recordResponse(RequestHeader request, ByteBuffer response, long nowNanos) {
    if (nowNanos < nextSampleNanos || UNADDRESSED_APIS.contains(request.apiKey())) {
      return false;
    }
    nextSampleNanos = nowNanos + SAMPLE_INTERVAL_NANOS;
    refusedSampleCount = isRefusal(request, response) ? refusedSampleCount + 1 : 0;
    return refusedSampleCount >= MAX_REFUSED_SAMPLE_COUNT;
  }

  private static boolean isRefusal(RequestHeader request, ByteBuffer response) {
    int maxBytes =
        APIS_WITHOUT_HASH_TABLES.contains(request.apiKey())
            ? MAX_SAMPLE_BYTES
            : MAX_KEYED_SAMPLE_BYTES;
    if (response.remaining() > maxBytes) {
      return false;
    }
    Map<Errors, Integer> errorCounts;
    try {
      errorCounts = AbstractResponse.parseResponse(response.duplicate(), request).errorCounts();
    } catch (RuntimeException undecodable) {
      return false; // A response echoes client input, which must not halt the node.
    }
    if (request.apiKey() == ApiKeys.OFFSET_FETCH
        && errorCounts.containsKey(Errors.KAFKA_STORAGE_ERROR)) {
      return true; // It replaces NOT_COORDINATOR for librdkafka.
    }
    // A Fetch response has an error code for its session too.
    int maxSuccessCount = request.apiKey() == ApiKeys.FETCH ? 1 : 0;
    return errorCounts.getOrDefault(Errors.NONE, 0) <= maxSuccessCount
        && REFUSALS.stream().anyMatch(errorCounts::containsKey);
  }
}
