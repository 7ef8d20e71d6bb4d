package io.verdict.server.partition.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.verdict.protocol.transaction.TransactionId;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;

class TransactionTableTest {
  @Test
  void matchesMapAndListWithCollidingHashCodes() {
    // With the JDK's hash code of a record, each id collides with three others.
    List<TransactionId> ids = new ArrayList<>();
    for (int index = 0; index < 1_200; index++) {
      int shard = index % 4;
      ids.add(new TransactionId(index / 4, 0, shard, 31L * (3 - shard)));
    }
    Random random = new Random(1);
    TransactionTable table = new TransactionTable();
    Map<TransactionId, PartitionTransaction> expected = new LinkedHashMap<>();
    List<PartitionTransaction> expectedOpen = new ArrayList<>();

    for (int step = 0; step < 40_000; step++) {
      boolean isGrowing = step % 20_000 < 3_000;
      TransactionId id = ids.get(random.nextInt(ids.size()));
      PartitionTransaction transaction = expected.get(id);
      assertThat(table.findTransaction(id)).isSameAs(transaction);
      if (transaction == null && isGrowing) {
        transaction = new PartitionTransaction(id, true, new long[] {step}, 0);
        table.addTransaction(transaction);
        table.appendOpen(transaction);
        expected.put(id, transaction);
        expectedOpen.add(transaction);
      } else if (transaction != null) {
        boolean wasOpen = expectedOpen.remove(transaction);
        assertThat(table.removeOpen(transaction)).isEqualTo(wasOpen);
        if (!wasOpen) {
          table.removeTransaction(transaction);
          expected.remove(id);
        }
      }
      if (step % 100 == 0) {
        assertThat(table.getSize()).isEqualTo(expected.size());
        assertThat(table.listTransactions()).isEqualTo(List.copyOf(expected.values()));
        assertThat(List.copyOf(table.getOpenTransactions())).isEqualTo(expectedOpen);
        assertThat(table.getOpenTransactions().size()).isEqualTo(expectedOpen.size());
      }
    }
  }
}
