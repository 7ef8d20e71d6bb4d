package io.verdict.client.consumer;

import static org.assertj.core.api.Assertions.assertThat;

import io.verdict.client.consumer.OffsetIntervals.Interval;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PackedIntervalsTest {
  private static final UUID ID = new UUID(1, 1);

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 5, 80, 100_000, Integer.MAX_VALUE})
  void storesAFullWindowInWhicheverOrderItCompletes(int maxDistance) {
    Random random = new Random(maxDistance);
    long offset = 100_000_000_000_000_000L;
    ReadProgress progress = new ReadProgress(offset);
    List<Runnable> completions = new ArrayList<>();
    for (CompletionWindow window = new CompletionWindow(); window.tryAddRecord(offset); ) {
      completions.add(progress.addRecord(new ConsumerRecord<>("orders", 0, offset, "", "")));
      offset += 1 + random.nextInt(maxDistance);
    }
    Collections.shuffle(completions, random);

    for (int index = 0; index < completions.size(); index++) {
      completions.get(index).run();
      if (index % (completions.size() / 50) == 0) {
        CompletedRange range = progress.createRange(ID, /* cutoverOffset= */ 1L << 50);
        OffsetAndMetadata stored = range.encodeRange(ID);
        assertThat(stored.metadata()).hasSizeLessThanOrEqualTo(4_096);
        assertThat(CompletedRange.decodeRange(ID, stored)).contains(range);
      }
    }
  }

  @Test
  void admitsAThousandWaitingRecordsAmongAHundredMillionOffsets() {
    assertThat(PackedIntervals.fitsGaps(1_000, 100_000_000)).isTrue();
  }

  @Test
  void readsAndWritesTheIntervalsOfRelease04() {
    String metadata = "5 %s %<s 3 ff 2 +b,2,10,1".formatted(ID);

    CompletedRange range =
        CompletedRange.decodeRange(ID, new OffsetAndMetadata(9, metadata)).orElseThrow();

    assertThat(range.laterOffsets().intervals())
        .containsExactly(new Interval(11, 13), new Interval(49, 50));
    assertThat(range.encodeRange(ID).metadata()).isEqualTo(metadata);
  }
}
