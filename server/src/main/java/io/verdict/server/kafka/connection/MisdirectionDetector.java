package io.verdict.server.kafka.connection;

import java.nio.ByteBuffer;
import java.util.EnumSet;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.protocol.types.BoundField;
import org.apache.kafka.common.protocol.types.Schema;
import org.apache.kafka.common.protocol.types.Struct;
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.common.requests.ResponseHeader;
import org.jspecify.annotations.Nullable;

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
    if (response.remaining() > MAX_SAMPLE_BYTES) {
      return false;
    }
    Set<Errors> errors = EnumSet.noneOf(Errors.class);
    try {
      ByteBuffer input = response.duplicate();
      ResponseHeader.parse(input, request.apiKey().responseHeaderVersion(request.apiVersion()));
      // Kafka's message classes fill hash tables, in cubic time if the client's keys collide.
      Schema schema = request.apiKey().messageType.responseSchemas()[request.apiVersion()];
      Struct body = schema.read(input);
      // The top-level error code of a Fetch response is that of its session.
      collectErrors(request.apiKey() == ApiKeys.FETCH ? body.get("responses") : body, errors);
    } catch (RuntimeException undecodable) {
      return false; // A response echoes client input, which must not halt the node.
    }
    if (request.apiKey() == ApiKeys.OFFSET_FETCH && errors.contains(Errors.KAFKA_STORAGE_ERROR)) {
      return true; // It replaces NOT_COORDINATOR for librdkafka.
    }
    return !errors.contains(Errors.NONE) && REFUSALS.stream().anyMatch(errors::contains);
  }

  /** Stops at the first element with a success, which a usual response has at its start. */
  private static void collectErrors(@Nullable Object value, Set<Errors> errors) {
    if (value instanceof Object[] elements) {
      for (int index = 0; index < elements.length && !errors.contains(Errors.NONE); index++) {
        collectErrors(elements[index], errors);
      }
    } else if (value instanceof Struct struct) {
      for (BoundField field : struct.schema().fields()) {
        if (field.def.name.endsWith("error_code")) {
          errors.add(Errors.forCode((Short) struct.get(field)));
        } else {
          collectErrors(struct.get(field), errors);
        }
      }
    }
  }
}
