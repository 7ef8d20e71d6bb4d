package io.verdict.server.kafka.metadata;

import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.protocol.MessageUtil;
import org.apache.kafka.common.protocol.ObjectSerializationCache;

/**
 * One event loop's encoded Metadata responses. After a leader has moved, thousands of clients send
 * the same request, and describing every partition for each would stall the loop.
 */
final class MetadataCache {
  private static final int MAX_BYTES = 4 << 20;

  /** Few enough that requests with colliding hash codes cannot make the map slow. */
  private static final int MAX_ENTRY_COUNT = 64;

  private final Map<Key, ByteBuffer> responses = new HashMap<>();
  private long metadataVersion;
  private long sizeBytes;

  /** All that a response depends on, apart from the metadata. */
  record Key(
      MetadataRequestData request,
      short version,
      boolean isLibrdkafka,
      int proxyId,
      List<String> permittedTopics,
      Set<Integer> cutOffGroupIds) {}

  ByteBuffer getResponse(long currentVersion, Key key, Supplier<MetadataResponseData> factory) {
    if (currentVersion != metadataVersion
        || sizeBytes > MAX_BYTES
        || responses.size() > MAX_ENTRY_COUNT) {
      responses.clear();
      metadataVersion = currentVersion;
      sizeBytes = 0;
    }
    ByteBuffer response = responses.get(key);
    if (response == null) {
      response = MessageUtil.toByteBufferAccessor(factory.get(), key.version()).buffer();
      responses.put(key, response);
      sizeBytes +=
          response.remaining() + key.request().size(new ObjectSerializationCache(), key.version());
    }
    return response.duplicate();
  }
}
