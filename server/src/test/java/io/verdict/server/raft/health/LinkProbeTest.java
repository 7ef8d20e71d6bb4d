package io.verdict.server.raft.health;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import io.verdict.protocol.message.RaftMessage.Heartbeat;
import io.verdict.protocol.message.RaftMessage.HeartbeatResponse;
import io.verdict.protocol.net.Connection;
import io.verdict.protocol.net.EventLoop;
import io.verdict.protocol.net.Peer;
import io.verdict.protocol.net.Versions;
import io.verdict.protocol.timing.ReplicationTiming;
import io.verdict.protocol.timing.Timing;
import io.verdict.server.raft.LogStore;
import java.util.ArrayDeque;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Unlike the simulator's, these rounds are late, and the peer may be of release 0.3. */
class LinkProbeTest {
  private static final int ROUND_MILLIS = 60;

  private final ArrayDeque<Long> unansweredSendNanos = new ArrayDeque<>();
  private long nowNanos = MILLISECONDS.toNanos(1_000);
  private long lastReceiveNanos;
  private int wireVersion;

  private final Connection connection =
      Reflection.newProxy(
          Connection.class,
          (proxy, method, arguments) ->
              switch (method.getName()) {
                case "equals" -> proxy == arguments[0];
                case "getPeer" -> new Peer(null, "", 0, 1, wireVersion);
                case "supportsVersion" -> wireVersion >= (int) arguments[0];
                case "getLastReceiveNanos" -> lastReceiveNanos;
                case "send" -> unansweredSendNanos.add(((Heartbeat) arguments[0]).sendNanos());
                default -> throw new UnsupportedOperationException(method.getName());
              });

  private final LinkProbe probe =
      new LinkProbe(
          Reflection.newProxy(
              HealthContext.class,
              (proxy, method, arguments) ->
                  switch (method.getName()) {
                    case "getTiming" -> new ReplicationTiming(Timing.DEFAULT);
                    case "getAppendConnection" -> connection;
                    case "getNowNanos" -> nowNanos;
                    case "getStore" -> Reflection.newProxy(LogStore.class, (a, b, c) -> 0L);
                    case "getLoop" -> Reflection.newProxy(EventLoop.class, (a, b, c) -> null);
                    default -> throw new UnsupportedOperationException(method.getName());
                  }),
          /* nodeId= */ 1);

  @ParameterizedTest
  @ValueSource(ints = {Versions.OLDEST, Versions.V4})
  void measuresAFastPeerAfterLateResponses(int version) {
    wireVersion = version;
    runFor(100, /* roundTripMillis= */ 70);
    runFor(2_500, /* roundTripMillis= */ 2_400);

    runFor(20_000, /* roundTripMillis= */ 1);

    assertThat(NANOSECONDS.toMillis(probe.getRoundTripNanos(100))).isEqualTo(1);
  }

  @ParameterizedTest
  @ValueSource(ints = {Versions.OLDEST, Versions.V4})
  void measuresASlowPeer(int version) {
    wireVersion = version;

    runFor(20_000, /* roundTripMillis= */ 200);

    assertThat(NANOSECONDS.toMillis(probe.getRoundTripNanos(50))).isEqualTo(200);
  }

  private void runFor(int durationMillis, int roundTripMillis) {
    for (int step = 0; step < durationMillis; step++) {
      nowNanos += MILLISECONDS.toNanos(1);
      while (!unansweredSendNanos.isEmpty()
          && nowNanos - unansweredSendNanos.getFirst() >= MILLISECONDS.toNanos(roundTripMillis)) {
        long sendNanos = unansweredSendNanos.removeFirst();
        lastReceiveNanos = nowNanos;
        probe.recordResponse(
            new HeartbeatResponse(0, false, false, wireVersion >= Versions.V4 ? sendNanos : 0));
      }
      if (NANOSECONDS.toMillis(nowNanos) % ROUND_MILLIS == 0) {
        probe.runRound(nowNanos);
      }
    }
  }
}
