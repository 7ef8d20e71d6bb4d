package io.verdict.server.kafka.connection;

import io.verdict.server.kafka.common.KafkaTables;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import org.agrona.collections.Int2IntHashMap;
import org.apache.kafka.common.errors.InvalidRequestException;
import org.apache.kafka.common.message.AddPartitionsToTxnRequestData;
import org.apache.kafka.common.message.AddPartitionsToTxnRequestData.AddPartitionsToTxnTopic;
import org.apache.kafka.common.message.CreatePartitionsRequestData;
import org.apache.kafka.common.message.CreatePartitionsRequestData.CreatePartitionsTopic;
import org.apache.kafka.common.message.CreateTopicsRequestData;
import org.apache.kafka.common.message.CreateTopicsRequestData.CreatableReplicaAssignment;
import org.apache.kafka.common.message.CreateTopicsRequestData.CreatableTopic;
import org.apache.kafka.common.message.CreateTopicsRequestData.CreatableTopicConfig;
import org.apache.kafka.common.message.DescribeProducersRequestData;
import org.apache.kafka.common.message.DescribeProducersRequestData.TopicRequest;
import org.apache.kafka.common.message.IncrementalAlterConfigsRequestData;
import org.apache.kafka.common.message.IncrementalAlterConfigsRequestData.AlterConfigsResource;
import org.apache.kafka.common.message.IncrementalAlterConfigsRequestData.AlterableConfig;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.message.JoinGroupRequestData.JoinGroupRequestProtocol;
import org.apache.kafka.common.message.OffsetDeleteRequestData;
import org.apache.kafka.common.message.OffsetDeleteRequestData.OffsetDeleteRequestTopic;
import org.apache.kafka.common.message.OffsetForLeaderEpochRequestData;
import org.apache.kafka.common.message.OffsetForLeaderEpochRequestData.OffsetForLeaderTopic;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceRequestData.TopicProduceData;
import org.apache.kafka.common.message.RequestHeaderData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.ByteBufferAccessor;
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.common.utils.internals.ImplicitLinkedHashCollection;

/**
 * Decodes one request with Kafka's generated parsers, and limits its number of elements. The frame
 * size alone would let one request take minutes to decode, or hundreds of megabytes.
 */
public final class RequestReader extends ByteBufferAccessor {
  /** The total length of all arrays and tagged fields; more than any real client sends. */
  public static final int MAX_ELEMENT_COUNT = 50_000;

  /**
   * Kafka keeps some arrays of requests and responses in hash tables, which take quadratic time if
   * the keys are equal or collide.
   */
  private static final int MAX_HASHED_COUNT = 1_000;

  /**
   * The limit on a cluster's topics, for the requests that a client fills by itself and cannot
   * split. Their hash tables must be filled by {@link KafkaTables}, also in a denial.
   */
  private static final int MAX_TOPIC_COUNT = 10_000;

  /** Kafka's coordinator copies the table of a member's protocols, which takes cubic time. */
  private static final int MAX_PROTOCOL_COUNT = 100;

  /** The objects of one element in a request and in its response. */
  private static final int ELEMENT_HEAP_BYTES = 128;

  /** An array that a structure of type {@code S} keeps in a hash table. */
  private record HashedArray<S, E extends ImplicitLinkedHashCollection.Element>(
      Function<S, ImplicitLinkedHashCollection<E>> getTable,
      BiFunction<RequestReader, Short, E> readElement) {
    /** Reads {@code count} elements, and returns the action that adds them to their structure. */
    Consumer<S> readElements(RequestReader reader, short version, int count) {
      List<E> elements = new ArrayList<>();
      for (int index = 0; index < count; index++) {
        elements.add(readElement.apply(reader, version));
      }
      return structure -> KafkaTables.addElements(getTable.apply(structure), elements);
    }
  }

  /** Stops a parser at an array, before it creates the table. */
  private static final class ArrayReachedException extends RuntimeException {
    private static final long serialVersionUID = 1;

    ArrayReachedException() {
      super(null, null, false, false);
    }
  }

  /** The end of each array that has been read, by its start. A parser finds these arrays empty. */
  private final Int2IntHashMap skippedArrayEnds = new Int2IntHashMap(-1);

  private boolean stopsAtArray;
  private int lastLengthPosition;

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
      case PRODUCE, ADD_PARTITIONS_TO_TXN, OFFSET_FOR_LEADER_EPOCH, DELETE_RECORDS ->
          maxNextArrayLength = MAX_TOPIC_COUNT;
      case OFFSET_DELETE, DESCRIBE_PRODUCERS -> maxNextArrayLength = MAX_HASHED_COUNT;
      case JOIN_GROUP -> maxElementCount = MAX_PROTOCOL_COUNT;
      case DELETE_GROUPS,
          CREATE_TOPICS,
          DELETE_TOPICS,
          CREATE_PARTITIONS,
          INCREMENTAL_ALTER_CONFIGS ->
          maxElementCount = MAX_HASHED_COUNT;
      case METADATA -> maxElementCount = MAX_TOPIC_COUNT;
      default -> {}
    }
    short version = header.apiVersion();
    return switch (header.apiKey()) {
      case PRODUCE ->
          readStructure(
              version,
              ProduceRequestData::new,
              List.of(new HashedArray<>(ProduceRequestData::topicData, TopicProduceData::new)));
      case ADD_PARTITIONS_TO_TXN ->
          readStructure(
              version,
              AddPartitionsToTxnRequestData::new,
              List.of(
                  new HashedArray<>(
                      AddPartitionsToTxnRequestData::v3AndBelowTopics,
                      AddPartitionsToTxnTopic::new)));
      case OFFSET_FOR_LEADER_EPOCH ->
          readStructure(
              version,
              OffsetForLeaderEpochRequestData::new,
              List.of(
                  new HashedArray<>(
                      OffsetForLeaderEpochRequestData::topics, OffsetForLeaderTopic::new)));
      case OFFSET_DELETE ->
          readStructure(
              version,
              OffsetDeleteRequestData::new,
              List.of(
                  new HashedArray<>(
                      OffsetDeleteRequestData::topics, OffsetDeleteRequestTopic::new)));
      case DESCRIBE_PRODUCERS ->
          readStructure(
              version,
              DescribeProducersRequestData::new,
              List.of(new HashedArray<>(DescribeProducersRequestData::topics, TopicRequest::new)));
      case JOIN_GROUP ->
          readStructure(
              version,
              JoinGroupRequestData::new,
              List.of(
                  new HashedArray<>(
                      JoinGroupRequestData::protocols, JoinGroupRequestProtocol::new)));
      case CREATE_PARTITIONS ->
          readStructure(
              version,
              CreatePartitionsRequestData::new,
              List.of(
                  new HashedArray<>(
                      CreatePartitionsRequestData::topics, CreatePartitionsTopic::new)));
      case CREATE_TOPICS ->
          readStructure(
              version,
              CreateTopicsRequestData::new,
              List.of(
                  new HashedArray<>(
                      CreateTopicsRequestData::topics, RequestReader::readCreatableTopic)));
      case INCREMENTAL_ALTER_CONFIGS ->
          readStructure(
              version,
              IncrementalAlterConfigsRequestData::new,
              List.of(
                  new HashedArray<>(
                      IncrementalAlterConfigsRequestData::resources,
                      RequestReader::readConfigResource)));

      default -> {
        ApiMessage body = header.apiKey().messageType.newRequest();
        body.read(this, version);
        yield body;
      }
    };
  }

  /** Returns the heap of the elements that have been read, which can far exceed their frame. */
  int estimateDecodedBytes() {
    return Math.toIntExact(elementCount * ELEMENT_HEAP_BYTES);
  }

  private CreatableTopic readCreatableTopic(short version) {
    return readStructure(
        version,
        CreatableTopic::new,
        List.of(
            new HashedArray<>(CreatableTopic::assignments, CreatableReplicaAssignment::new),
            new HashedArray<>(CreatableTopic::configs, CreatableTopicConfig::new)));
  }

  private AlterConfigsResource readConfigResource(short version) {
    return readStructure(
        version,
        AlterConfigsResource::new,
        List.of(new HashedArray<>(AlterConfigsResource::configs, AlterableConfig::new)));
  }

  /**
   * Reads a structure whose first arrays are {@code arrays}. Kafka's parser makes each table grow
   * once, so those arrays are read here, and the parser starts again without them.
   */
  private <S> S readStructure(
      short version, BiFunction<RequestReader, Short, S> parser, List<HashedArray<S, ?>> arrays) {
    int startPosition = buffer().position();
    List<Consumer<S>> additions = new ArrayList<>();
    while (true) {
      buffer().position(startPosition);
      stopsAtArray = additions.size() < arrays.size();
      try {
        S structure = parser.apply(this, version);
        additions.forEach(addition -> addition.accept(structure));
        return structure;
      } catch (ArrayReachedException reached) {
        stopsAtArray = false;
        int arrayPosition = lastLengthPosition;
        additions.add(arrays.get(additions.size()).readElements(this, version, lastLength));
        skippedArrayEnds.put(arrayPosition, buffer().position());
      }
    }
  }

  /** Returns whether an array that has been read starts here, and if so skips it. */
  private boolean skipArray() {
    lastLengthPosition = buffer().position();
    int endPosition = skippedArrayEnds.get(lastLengthPosition);
    if (endPosition >= 0) {
      buffer().position(endPosition);
    }
    return endPosition >= 0;
  }

  @Override
  public int readInt() {
    lastLength = skipArray() ? 0 : super.readInt();
    return lastLength;
  }

  /** A compact array's prefix is its length plus one. */
  @Override
  public int readUnsignedVarint() {
    int value = skipArray() ? 1 : super.readUnsignedVarint();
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
    if (stopsAtArray && !skippedArrayEnds.containsKey(lastLengthPosition)) {
      throw new ArrayReachedException();
    }
    return super.remaining();
  }

  private static void checkCount(long count, int maxCount) {
    if (count > maxCount) {
      throw new InvalidRequestException(
          "Request has at least %d elements; the limit is %d".formatted(count, maxCount));
    }
  }
}
