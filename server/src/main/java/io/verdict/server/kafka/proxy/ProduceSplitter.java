package io.verdict.server.kafka.proxy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.verdict.server.kafka.connection.KafkaConnection;
import io.verdict.server.kafka.connection.RequestReader;
import io.verdict.server.runtime.MemoryBudget;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Queue;
import org.apache.kafka.common.errors.InvalidRequestException;
import org.apache.kafka.common.protocol.ApiKeys;
import org.jspecify.annotations.Nullable;

/**
 * Turns a Produce request above {@link KafkaConnection#MAX_REQUEST_BYTES} into one request for each
 * partition while it arrives, and merges their responses. A proxy receives in one request what its
 * client would have spread over all brokers, and could not buffer that.
 */
public final class ProduceSplitter {
  /** A frame's length, API key and version. */
  public static final int FRAME_START_BYTES = Integer.BYTES + 2 * Short.BYTES;

  /** Ten times Kafka's default limit. */
  private static final int MAX_SPLIT_BYTES = 1 << 30;

  // These versions have the same layout, and no variable-length integers.
  private static final int MIN_VERSION = 3;
  private static final int MAX_VERSION = 8;

  /** A response's correlation id and number of topics. Its throttle time follows the topics. */
  private static final int RESPONSE_PREFIX_BYTES = 2 * Integer.BYTES;

  /** Twice this holds the results of the most partitions, unless their topics' names are long. */
  private static final int MAX_RESPONSE_BYTES = 2 << 20;

  private static final int CORRELATION_ID_INDEX = 2 * Short.BYTES;
  private static final int CLIENT_ID_INDEX = CORRELATION_ID_INDEX + Integer.BYTES;

  private final MemoryBudget requestBudget;

  /** Holds the partial responses. */
  private final MemoryBudget responseBudget;

  private final Queue<SplitRequest> unansweredRequests = new ArrayDeque<>();
  private @Nullable SplitRequest current;

  private static final class SplitRequest {
    final ByteBuf response = Unpooled.buffer().writeZero(RESPONSE_PREFIX_BYTES);
    int unreadBytes;

    /** The header and the fields before the topics, or empty until they have arrived. */
    byte[] prefix = {};

    /** The encoded name of the topic whose partitions are being read. */
    byte[] topicName = {};

    int unreadTopicCount;
    int unreadPartitionCount;
    int partCount;
    int answeredCount;

    int getCorrelationId() {
      return ByteBuffer.wrap(prefix).getInt(CORRELATION_ID_INDEX);
    }
  }

  public ProduceSplitter(MemoryBudget requestBudget, MemoryBudget responseBudget) {
    this.requestBudget = requestBudget;
    this.responseBudget = new MemoryBudget(MAX_RESPONSE_BYTES, responseBudget);
  }

  /** Returns whether the input is inside a request that is being split. */
  public boolean isSplitting() {
    return current != null;
  }

  public static boolean hasSplittableLength(ByteBuf input) {
    int length = input.readableBytes() < Integer.BYTES ? 0 : input.getInt(input.readerIndex());
    return length > KafkaConnection.MAX_REQUEST_BYTES && length <= MAX_SPLIT_BYTES;
  }

  /** Splits a frame of such a length if it is a Produce. Requires {@link #FRAME_START_BYTES}. */
  public void startFrame(ByteBuf input) {
    int index = input.readerIndex() + Integer.BYTES;
    int version = input.getShort(index + Short.BYTES);
    if (input.getShort(index) == ApiKeys.PRODUCE.id
        && version >= MIN_VERSION
        && version <= MAX_VERSION) {
      current = new SplitRequest();
      current.unreadBytes = input.readInt();
    }
  }

  /** Returns the next request, without its length, or null until all of it has arrived. */
  public @Nullable ByteBuf readPart(ByteBuf input) {
    SplitRequest request = current;
    if (request == null
        || (request.prefix.length == 0 && !readPrefix(request, input))
        || (request.unreadPartitionCount == 0 && !readTopic(request, input))
        || input.readableBytes() < 2 * Integer.BYTES) {
      return null;
    }
    int batchBytes = Math.max(0, input.getInt(input.readerIndex() + Integer.BYTES));
    checkRequest(batchBytes <= KafkaConnection.MAX_REQUEST_BYTES, "has an oversized batch");
    if (input.readableBytes() < 2 * Integer.BYTES + batchBytes) {
      return null;
    }
    checkRequest(request.partCount < RequestReader.MAX_ELEMENT_COUNT, "has too many partitions");
    checkRequest(
        requestBudget.fitsHardLimit(0) && responseBudget.fitsHardLimit(0),
        "exceeds the memory for its parts");
    byte[] partition = readBytes(request, input, 2 * Integer.BYTES + batchBytes);
    request.partCount++;
    request.unreadPartitionCount--;
    boolean isLast = request.unreadPartitionCount == 0 && request.unreadTopicCount == 0;
    checkRequest(isLast == (request.unreadBytes == 0), "does not match its length");
    if (isLast) {
      current = null;
    }
    byte[] count = ByteBuffer.allocate(Integer.BYTES).putInt(1).array();
    return Unpooled.wrappedBuffer(request.prefix, count, request.topicName, count, partition);
  }

  /** Returns what to send for {@code response}, or null if other parts' responses must follow. */
  public @Nullable ByteBuffer mergeResponse(ByteBuffer response) {
    SplitRequest request = unansweredRequests.peek();
    ByteBuf part = Unpooled.wrappedBuffer(response);
    int topicBytes = part.readableBytes() - RESPONSE_PREFIX_BYTES - Integer.BYTES;
    if (request == null || topicBytes < 0 || part.getInt(0) != request.getCorrelationId()) {
      return response;
    }
    ByteBuf merged = request.response.writeBytes(part, RESPONSE_PREFIX_BYTES, topicBytes);
    responseBudget.reserveBytes(topicBytes);
    request.answeredCount++;
    if (request.unreadBytes > 0 || request.answeredCount < request.partCount) {
      return null;
    }
    unansweredRequests.remove();
    responseBudget.releaseBytes(merged.readableBytes() - RESPONSE_PREFIX_BYTES);
    return merged
        .setInt(0, request.getCorrelationId())
        .setInt(Integer.BYTES, request.partCount)
        .writeInt(part.getInt(RESPONSE_PREFIX_BYTES + topicBytes))
        .nioBuffer();
  }

  public void close() {
    responseBudget.close();
  }

  private boolean readPrefix(SplitRequest request, ByteBuf input) {
    int acksIndex = skipString(input, skipString(input, CLIENT_ID_INDEX));
    int prefixBytes = acksIndex + Short.BYTES + Integer.BYTES;
    if (input.readableBytes() < prefixBytes + Integer.BYTES) {
      return false;
    }
    if (input.getShort(input.readerIndex() + acksIndex) != 0) {
      unansweredRequests.add(request);
    }
    request.prefix = readBytes(request, input, prefixBytes);
    request.unreadTopicCount = readCount(request, input);
    return true;
  }

  private static boolean readTopic(SplitRequest request, ByteBuf input) {
    int nameBytes = skipString(input, 0);
    if (input.readableBytes() < nameBytes + Integer.BYTES) {
      return false;
    }
    request.topicName = readBytes(request, input, nameBytes);
    request.unreadPartitionCount = readCount(request, input);
    request.unreadTopicCount--;
    return true;
  }

  /** Returns the relative index behind the string, or one beyond the input if that ends first. */
  private static int skipString(ByteBuf input, int index) {
    int contentIndex = index + Short.BYTES;
    return input.readableBytes() < contentIndex
        ? contentIndex
        : contentIndex + Math.max(0, input.getShort(input.readerIndex() + index));
  }

  private static int readCount(SplitRequest request, ByteBuf input) {
    int count = ByteBuffer.wrap(readBytes(request, input, Integer.BYTES)).getInt();
    checkRequest(count > 0, "has an empty array");
    return count;
  }

  private static byte[] readBytes(SplitRequest request, ByteBuf input, int byteCount) {
    checkRequest(byteCount <= request.unreadBytes, "does not match its length");
    request.unreadBytes -= byteCount;
    return ByteBufUtil.getBytes(input.readSlice(byteCount));
  }

  private static void checkRequest(boolean condition, String defect) {
    if (!condition) {
      throw new InvalidRequestException(
          "A Produce request above %d bytes %s"
              .formatted(KafkaConnection.MAX_REQUEST_BYTES, defect));
    }
  }
}
