package io.verdict.server.partition.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.verdict.protocol.transaction.TransactionId;
import io.verdict.server.partition.BrokerFixture;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Indexing entries late gives the state that indexing them at once would. */
class TailBufferTest {
  private static final int TIMEOUT_MILLIS = 60_000;

  private final TailBuffer buffer = new TailBuffer();

  private final class Follower extends TailBuffer.Tail {
    final PartitionState state = new PartitionState(new byte[0], 0, 0);
    final PartitionState expected = new PartitionState(new byte[0], 0, 0);
    final List<TransactionId> openIds = new ArrayList<>();
    int indexingCount;

    Follower() {
      super(buffer);
    }

    @Override
    protected PartitionState getIndexedState() {
      return state;
    }

    @Override
    protected void onIndexed() {
      indexingCount++;
    }

    void applyWrite(TransactionId id, long nowNanos) {
      byte[] batch = BrokerFixture.createBatch("a", "b");
      byte[] payload =
          WriteEntry.encodeWrite(
              WriteKind.NATIVE, id, id.sequence(), TIMEOUT_MILLIS, batch, getNextOffset(), 1);
      expected.applyWrite(new WriteEntry(payload), 1, nowNanos);
      assertThat(tryAddEntry(1, payload, nowNanos)).isTrue();
      openIds.add(id);
    }

    void applyMarkers(long nowNanos) {
      var markers =
          new ControlEntry.Markers(openIds.subList(1, openIds.size()), openIds.subList(0, 1));
      expected.applyControlEntry(markers, 1, nowNanos);
      assertThat(tryAddEntry(1, markers.encodeEntry(), nowNanos)).isTrue();
      openIds.clear();
    }
  }

  @Test
  void interleavedPartitionsKeepTheirOrderWhileTheBufferFillsRepeatedly() {
    Random random = new Random(1);
    List<Follower> followers = Stream.generate(Follower::new).limit(7).toList();
    for (int step = 0; step < 20_000; step++) {
      Follower follower = followers.get(random.nextInt(followers.size()));
      if (!follower.openIds.isEmpty() && random.nextInt(5) == 0) {
        follower.applyMarkers(step);
      } else {
        follower.applyWrite(new TransactionId(random.nextInt(50), 0, 0, step), step);
      }
      if (random.nextInt(500) == 0) {
        followers.get(0).indexEntries();
      }
      assertThat(follower.getNextOffset()).isEqualTo(follower.expected.getNextOffset());
      assertThat(follower.getMaxTimestamp()).isEqualTo(follower.expected.getMaxTimestamp());
    }
    assertThat(followers.get(1).indexingCount).as("passes for a full buffer").isBetween(3, 5);

    buffer.indexTails();

    for (Follower follower : followers) {
      assertThat(follower.state.createSnapshot()).isEqualTo(follower.expected.createSnapshot());
    }
  }

  @Test
  void timeoutCountsFromTheTimeAtWhichTheWriteWasApplied() {
    Follower follower = new Follower();
    TransactionId id = new TransactionId(7, 0, 0, 0);
    follower.applyWrite(id, /* nowNanos= */ 5);
    assertThat(follower.state.findTransaction(id)).isNull();

    follower.indexEntries();

    assertThat(follower.state.findTransaction(id).deadlineNanos)
        .isEqualTo(5 + TimeUnit.MILLISECONDS.toNanos(TIMEOUT_MILLIS));
  }
}
