package io.verdict.server.kafka.connection;

import java.nio.ByteBuffer;
import java.util.Objects;
import org.apache.kafka.common.errors.InvalidRequestException;
import org.apache.kafka.common.message.RequestHeaderData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.ByteBufferAccessor;
import org.apache.kafka.common.requests.RequestHeader;

/**
 * Decodes one request with Kafka's generated parsers, and limits its number of elements. The frame
 * size alone would let one request take minutes to decode, or hundreds of megabytes.
 */
public final class RequestReader extends ByteBufferAccessor {
  /** The total length of all arrays and tagged fields; more than any real client sends. */
  public static final int MAX_ELEMENT_COUNT = 50_000;

  /**
   * Kafka keeps some arrays of requests and responses in hash tables whose growth takes cubic time
   * if the keys are equal or collide: 0.7 s for this many.
   */
  private static final int MAX_HASHED_COUNT = 1_000;

  /** The limit on a cluster's topics. The Metadata handler allocates its hash table only once. */
  private static final int MAX_METADATA_TOPIC_COUNT = 10_000;

  private int maxElementCount = MAX_ELEMENT_COUNT;
  private int maxNextArrayLength = MAX_ELEMENT_COUNT;
  private long elementCount;
  private int lastLength;

  RequestReader(ByteBuffer frame) {
    super(frame);
  }

  RequestHeader readHeader() {
    int position = buffer().position();
    ApiKeys apiKey = ApiKeys.forId(buffer().getShort(position));
    short headerVersion = apiKey.requestHeaderVersion(buffer().getShort(position + Short.BYTES));
    RequestHeaderData header = new RequestHeaderData(this, headerVersion);
    header.setClientId(Objects.requireNonNullElse(header.clientId(), ""));
    return new RequestHeader(header, headerVersion);
  }

  ApiMessage readBody(RequestHeader header) {
    switch (header.apiKey()) {
      // Only the first array, of topics, is hashed.
      case PRODUCE,
          ADD_PARTITIONS_TO_TXN,
          OFFSET_FOR_LEADER_EPOCH,
          OFFSET_DELETE,
          DESCRIBE_PRODUCERS,
          DELETE_RECORDS ->
          maxNextArrayLength = MAX_HASHED_COUNT;
      case JOIN_GROUP,
          DELETE_GROUPS,
          CREATE_TOPICS,
          DELETE_TOPICS,
          CREATE_PARTITIONS,
          INCREMENTAL_ALTER_CONFIGS ->
          maxElementCount = MAX_HASHED_COUNT;
      case METADATA -> maxElementCount = MAX_METADATA_TOPIC_COUNT;
      default -> {}
    }
    ApiMessage body = header.apiKey().messageType.newRequest();
    body.read(this, header.apiVersion());
    return body;
  }

  @Override
  public int readInt() {
    lastLength = super.readInt();
    return lastLength;
  }

  /** A compact array's prefix is its length plus one. */
  @Override
  public int readUnsignedVarint() {
    int value = super.readUnsignedVarint();
    lastLength = value - 1;
    return value;
  }

  /** The parsers call this only after reading the length of an array or of the tagged fields. */
  @Override
  public int remaining() {
    elementCount += Math.max(0, lastLength);
    checkCount(elementCount, maxElementCount);
    checkCount(lastLength, maxNextArrayLength);
    maxNextArrayLength = MAX_ELEMENT_COUNT;
    return super.remaining();
  }

  private static void checkCount(long count, int maxCount) {
    if (count > maxCount) {
      throw new InvalidRequestException(
          "Request has at least %d elements; the limit is %d".formatted(count, maxCount));
    }
  }
}
