package io.verdict.server.coordinator.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Ticker;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.rocksdb.RocksDBException;

class ParallelLookupTest {
  private final List<byte[]> keys =
      IntStream.range(0, 100).mapToObj(index -> new byte[] {(byte) index}).toList();
  private final AtomicInteger threadCount = new AtomicInteger();
  private final Executor threads =
      task -> {
        threadCount.incrementAndGet();
        new Thread(task).start();
      };

  @ParameterizedTest
  @CsvSource({"2000, 0", "300000, 15"})
  void usesFurtherThreadsOnlyForSlowReads(long readNanos, int expectedThreadCount)
      throws RocksDBException {
    var values = ParallelLookup.readValues(keys, key -> key, threads, createTicker(readNanos));

    assertThat(values).containsExactlyElementsOf(keys);
    assertThat(threadCount).hasValue(expectedThreadCount);
  }

  @Test
  void failedReadIsNotReportedAsAMissingKey() {
    ParallelLookup.KeyReader reader =
        key -> {
          if (key[0] == 77) {
            throw new RocksDBException("read failed");
          }
          return null;
        };

    assertThatThrownBy(
            () -> ParallelLookup.readValues(keys, reader, threads, createTicker(300_000)))
        .hasMessage("read failed");
  }

  private static Ticker createTicker(long stepNanos) {
    return new Ticker() {
      private long nowNanos;

      @Override
      public long read() {
        nowNanos += stepNanos;
        return nowNanos;
      }
    };
  }
}
