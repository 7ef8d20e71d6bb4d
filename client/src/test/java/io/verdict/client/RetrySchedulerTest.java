package io.verdict.client;

import static java.time.Duration.ofMillis;
import static org.assertj.core.api.Assertions.assertThat;

import io.verdict.protocol.cluster.RetryScheduler;
import io.verdict.protocol.net.Address;
import io.verdict.protocol.net.Connection;
import io.verdict.protocol.net.ConnectionHandler;
import io.verdict.protocol.net.EventLoop;
import io.verdict.protocol.net.ForwardingLoop;
import io.verdict.protocol.timing.Timing;
import io.verdict.testkit.simulator.Simulator;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A stall has left 1,000 requests unanswered, which were sent 2 ms apart. */
class RetrySchedulerTest {
  private final Simulator simulator = new Simulator(1);
  private int scanCount;

  private final EventLoop loop =
      new ForwardingLoop<>(simulator.startProcess("client", 1).getLoops().get(0)) {
        @Override
        public Timer schedule(long delayNanos, Runnable task) {
          return super.schedule(
              delayNanos,
              () -> {
                scanCount++;
                task.run();
              });
        }

        @Override
        public Connection connect(Address address, int groupId, ConnectionHandler handler) {
          throw new UnsupportedOperationException();
        }
      };

  private final RetryScheduler scheduler =
      new RetryScheduler(loop, () -> Timing.DEFAULT, RetryScheduler.Backoff.DEFAULT);

  private static final class CountedRequest extends RetryScheduler.Request {
    int sendCount;

    @Override
    public int getGroupId() {
      return 1;
    }

    @Override
    protected boolean sendRequest(RetryScheduler.Cause cause) {
      sendCount++;
      return true;
    }
  }

  @BeforeEach
  void createBacklog() {
    for (int index = 0; index < 1_000; index++) {
      startRequest();
      simulator.runFor(ofMillis(2));
    }
  }

  @Test
  void scansABacklogTenTimesASecondAndStillResends() {
    CountedRequest request = startRequest();
    scanCount = 0;

    simulator.runFor(ofMillis(1_110));

    assertThat(scanCount).isLessThanOrEqualTo(12);
    assertThat(request.sendCount).isEqualTo(2);
  }

  @Test
  void endsBackoffsOnTimeBesideABacklog() {
    CountedRequest first = startRequest();
    CountedRequest second = startRequest();
    loop.execute(() -> scheduler.resendAfterBackoff(first));
    simulator.runFor(ofMillis(7));
    loop.execute(() -> scheduler.resendAfterBackoff(second));

    simulator.runFor(ofMillis(16));

    assertThat(first.sendCount).isEqualTo(2);
    assertThat(second.sendCount).isEqualTo(2);
  }

  private CountedRequest startRequest() {
    CountedRequest request = new CountedRequest();
    loop.execute(() -> scheduler.startRequest(request));
    return request;
  }
}
