package io.verdict.server.kafka.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.Set;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.protocol.ByteBufferAccessor;
import org.apache.kafka.common.requests.MetadataRequest;
import org.junit.jupiter.api.Test;

class MetadataCacheTest {
  private static final short VERSION = 12;
  private static final List<String> TOPICS = List.of("orders");

  private final MetadataCache cache = new MetadataCache();
  private int createdCount;

  @Test
  void reusesAResponseOnlyForTheSameMetadataAndPermissions() {
    assertThat(getResponseNumber(1, TOPICS)).isEqualTo(1);
    assertThat(getResponseNumber(1, List.of())).isEqualTo(2);
    assertThat(getResponseNumber(1, TOPICS)).isEqualTo(1);
    assertThat(getResponseNumber(2, TOPICS)).isEqualTo(3);
  }

  @Test
  void boundsItsEntries() {
    getResponseNumber(1, TOPICS);
    for (int index = 0; index < 100; index++) {
      getResponseNumber(1, List.of("topic" + index));
    }

    assertThat(getResponseNumber(1, TOPICS)).isEqualTo(102);
  }

  private int getResponseNumber(long metadataVersion, List<String> permittedTopics) {
    var request =
        new MetadataRequestData().setTopics(MetadataRequest.convertToMetadataRequestTopic(TOPICS));
    ByteBuffer body =
        cache.getResponse(
            metadataVersion,
            new MetadataCache.Key(
                request, VERSION, /* isLibrdkafka= */ false, -1, permittedTopics, Set.of()),
            () -> new MetadataResponseData().setControllerId(++createdCount));
    return new MetadataResponseData(new ByteBufferAccessor(body), VERSION).controllerId();
  }
}
