package io.verdict.server.raft.transfer;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import io.verdict.protocol.log.GroupIds;
import io.verdict.protocol.log.ReplicaId;
import io.verdict.protocol.net.EventLoop;
import io.verdict.server.raft.context.HostContext;
import io.verdict.server.raft.context.ReplicaContext;
import io.verdict.server.runtime.BackgroundQueue;
import io.verdict.server.runtime.LoopLoad;
import io.verdict.testkit.simulator.Simulator;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A voter of a partition reads 1 MiB at a time. All times are simulated. */
final class CatchUpThrottleTest {
  private static final int MIB = 1 << 20;
  private static final int VOTER_ID = 2;

  private final Simulator simulator = new Simulator(1);
  private final EventLoop loop = simulator.startProcess("broker", 1).getLoops().get(0);
  private long diskDelayNanos;
  private boolean isQuorumWaiting;
  private int appendsPerSecond;
  private int readCount;

  private final CatchUpThrottle throttle =
      new CatchUpThrottle(
          loop,
          new BackgroundQueue(loop, new LoopLoad(loop, () -> 0, () -> 0)),
          () -> diskDelayNanos,
          64 * MIB);

  private final ReplicaContext replica =
      Reflection.newProxy(
          ReplicaContext.class,
          (proxy, method, arguments) ->
              switch (method.getName()) {
                case "getGroupId" -> GroupIds.FIRST_PARTITION;
                case "getVoters" ->
                    List.of(new ReplicaId(VOTER_ID, 1), new ReplicaId(VOTER_ID + 1, 1));
                case "isQuorumWaitingFor" -> isQuorumWaiting;
                default -> throw new UnsupportedOperationException(method.getName());
              });

  @Test
  void yieldsToCommitsThatWaitForTheDiskAndStillGainsOnTheLog() {
    startCatchUp(/* initialAppendsPerSecond= */ 4_096);
    assertThat(measureMebibytesPerSecond(ofSeconds(3))).isBetween(62.0, 66.0);

    diskDelayNanos = ofMillis(20).toNanos();
    assertThat(measureMebibytesPerSecond(ofSeconds(1))).isBetween(5.5, 6.5);

    diskDelayNanos = 0;
    assertThat(measureMebibytesPerSecond(ofSeconds(6))).isBetween(62.0, 66.0);
  }

  @Test
  void twoReplicasOfOnePartitionBothGainOnTheLog() {
    diskDelayNanos = ofMillis(20).toNanos();
    startCatchUp(/* initialAppendsPerSecond= */ 4_096);
    loop.execute(() -> submitRead(VOTER_ID + 1));

    assertThat(measureMebibytesPerSecond(ofSeconds(1))).isBetween(11.0, 13.0);
  }

  @Test
  void ignoresTheDiskWithFewCommits() {
    diskDelayNanos = ofMillis(20).toNanos();
    startCatchUp(/* initialAppendsPerSecond= */ 50);

    assertThat(measureMebibytesPerSecond(ofSeconds(1))).isBetween(62.0, 66.0);
  }

  @Test
  void staysLimitedWhenTheBusyDiskStopsTheCommits() {
    startCatchUp(/* initialAppendsPerSecond= */ 4_096);
    simulator.runFor(ofSeconds(1));

    diskDelayNanos = ofMillis(20).toNanos();
    appendsPerSecond = 0;

    assertThat(measureMebibytesPerSecond(ofSeconds(1))).isBetween(1.5, 2.5);
  }

  @Test
  void readsThatTheQuorumWaitsForHaveNoRateLimit() {
    diskDelayNanos = ofMillis(20).toNanos();
    startCatchUp(/* initialAppendsPerSecond= */ 4_096);
    simulator.runFor(ofSeconds(1));

    isQuorumWaiting = true;

    assertThat(measureMebibytesPerSecond(ofMillis(110))).isGreaterThan(400);
  }

  /** Each append has 1 KiB. */
  private void startCatchUp(int initialAppendsPerSecond) {
    appendsPerSecond = initialAppendsPerSecond;
    loop.execute(
        () -> {
          loop.scheduleRepeating(
              HostContext.POLL_INTERVAL_NANOS,
              () -> {
                for (int count = 0; count < appendsPerSecond / 10; count++) {
                  throttle.recordAppend(1 << 10);
                }
                throttle.updateRate(loop.getMonotonicNanos());
              });
          submitRead(VOTER_ID);
        });
  }

  private void submitRead(int nodeId) {
    throttle.submitRead(
        onComplete ->
            loop.schedule(
                ofMillis(1).toNanos(),
                () -> {
                  readCount++;
                  onComplete.accept(MIB);
                  submitRead(nodeId);
                }),
        replica,
        nodeId);
  }

  private double measureMebibytesPerSecond(Duration delay) {
    simulator.runFor(delay);
    readCount = 0;
    simulator.runFor(ofSeconds(4));
    return readCount / 4.0;
  }
}
