package io.verdict.server.partition.producer;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.Map;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class SequenceTableTest {

  @Property(tries = 100)
  void behavesLikeMapAcrossRemovalsAndSnapshots(@ForAll long seed) {
    Random random = new Random(seed);
    int producerCount = 1 + random.nextInt(300);
    SequenceTable table = new SequenceTable();
    Map<Long, SequenceState> expected = new HashMap<>();
    for (int step = 0; step < 2_000; step++) {
      long producerId = random.nextLong(-producerCount, producerCount);
      if (random.nextInt(3) == 0) {
        table.removeState(producerId);
        expected.remove(producerId);
      } else {
        long firstSequence = random.nextLong(1L << 62);
        SequenceState state =
            new SequenceState(
                random.nextInt(Integer.MAX_VALUE),
                firstSequence,
                firstSequence + 1 + random.nextInt(1_000),
                step);
        table.putState(producerId, state);
        expected.put(producerId, state);
      }
      if (random.nextInt(500) == 0) {
        table = SequenceTable.decodeTable(table.encodeTable());
      }
    }
    assertThat(table.getSize()).isEqualTo(expected.size());
    for (long producerId = -producerCount; producerId < producerCount; producerId++) {
      assertThat(table.getState(producerId)).isEqualTo(expected.get(producerId));
    }
  }

  @Test
  void arrayFollowsTheEntryCount() {
    SequenceTable table = new SequenceTable();
    for (int step = 0; step < 20_000; step++) {
      if (step < 10_000) {
        table.putState(step, new SequenceState(0, 0, 1, step));
      } else {
        table.removeState(step - 10_000);
      }
      assertThat(table.getArrayBytes()).isLessThanOrEqualTo(63L * table.getSize() + 256);
    }
  }

  @Test
  void forgetsOnlyTheOldestSequencesOfVeryLongRun() {
    SequenceTable table = new SequenceTable();
    table.putState(1, new SequenceState(3, 0, 1L << 40, 9));
    assertThat(table.getState(1))
        .isEqualTo(new SequenceState(3, (1L << 40) - Integer.MAX_VALUE, 1L << 40, 9));
  }
}
