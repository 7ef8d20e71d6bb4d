package io.verdict.server.http;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import io.verdict.protocol.metadata.ClusterMetadata;
import io.verdict.protocol.metadata.TopicMetadata;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.jspecify.annotations.Nullable;

/**
 * Rejects records for partitions that do not exist. The shared producer would wait for their
 * metadata, and to keep its order would make every other requester wait too.
 */
final class PartitionChecker {
  /** Runs a function on the thread that owns the metadata. */
  interface MetadataSource {
    <T> CompletableFuture<T> queryMetadata(Function<ClusterMetadata, T> query);
  }

  private final MetadataSource node;

  /** Saves most requests a task on the event loop. */
  private final Cache<String, Integer> partitionCounts =
      CacheBuilder.newBuilder().expireAfterWrite(Duration.ofMillis(200)).build();

  PartitionChecker(MetadataSource node) {
    this.node = node;
  }

  CompletableFuture<Void> checkPartitions(List<ProducerRecord<byte[], byte[]>> records) {
    if (records.stream()
        .allMatch(record -> hasPartition(record, partitionCounts.getIfPresent(record.topic())))) {
      return CompletableFuture.completedFuture(null);
    }
    return node.queryMetadata(
            metadata ->
                records.stream()
                    .filter(
                        record ->
                            !hasPartition(record, readPartitionCount(metadata, record.topic())))
                    .findFirst())
        .thenAccept(
            missing ->
                missing.ifPresent(
                    record -> {
                      throw new HttpError(
                          404,
                          "REJECTED",
                          "Topic '%s' does not exist, or lacks the record's partition"
                              .formatted(record.topic()));
                    }));
  }

  private int readPartitionCount(ClusterMetadata metadata, String topicName) {
    if (metadata.getVersion() == 0) {
      throw HttpError.createUnavailable("The node has not received the metadata yet");
    }
    TopicMetadata topic = metadata.getTopic(topicName);
    if (topic == null) {
      return 0;
    }
    partitionCounts.put(topicName, topic.groupIds().length);
    return topic.groupIds().length;
  }

  private static boolean hasPartition(
      ProducerRecord<?, ?> record, @Nullable Integer partitionCount) {
    return partitionCount != null
        && Objects.requireNonNullElse(record.partition(), 0) < partitionCount;
  }
}
