package io.verdict.server.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.verdict.protocol.metadata.ClusterMetadata;
import io.verdict.protocol.metadata.MetadataImage;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.Test;

class PartitionCheckerTest {
  /**
   * A wiped broker serves HTTP before it has metadata. Clients do not repeat a REJECTED request.
   */
  @Test
  void doesNotRejectATopicBeforeTheMetadataArrives() {
    PartitionChecker checker = new PartitionChecker(PartitionCheckerTest::queryEmptyMetadata);

    CompletableFuture<Void> result =
        checker.checkPartitions(List.of(new ProducerRecord<>("orders", new byte[1])));

    assertThatThrownBy(result::join)
        .cause()
        .isInstanceOfSatisfying(
            HttpError.class, error -> assertThat(error.getCode()).isEqualTo("UNAVAILABLE"));
  }

  private static <T> CompletableFuture<T> queryEmptyMetadata(Function<ClusterMetadata, T> query) {
    return CompletableFuture.completedFuture(new MetadataImage()).thenApply(query);
  }
}
