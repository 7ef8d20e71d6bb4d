package io.verdict.bench;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.verdict.bench.workload.Workload;
import io.verdict.protocol.ErrorCode;
import io.verdict.protocol.message.FaultMessage;
import io.verdict.protocol.message.Message;
import io.verdict.protocol.message.TraceMessage;
import io.verdict.protocol.message.TraceMessage.TraceEvent;
import io.verdict.protocol.net.Address;
import io.verdict.protocol.net.Connection;
import io.verdict.protocol.net.ConnectionHandler;
import io.verdict.protocol.net.ConnectionHandler.CloseReason;
import io.verdict.protocol.net.EventLoop;
import io.verdict.protocol.netty.NettyLoop;
import io.verdict.protocol.netty.NettyNetwork;
import io.verdict.protocol.security.Credentials;
import io.verdict.testkit.history.ClockMapping;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Polls every node for its trace events. The polls also relate the node's clock to this one. */
final class TraceCollector implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(TraceCollector.class);
  private static final long POLL_INTERVAL_NANOS = MILLISECONDS.toNanos(500);

  /** A new connection polls this often without a delay, for an accurate clock sample. */
  private static final int INITIAL_POLL_COUNT = 20;

  private final int samplingPeriod;
  private final NettyNetwork network;
  private final EventLoop loop;

  // Confined to the loop.
  private final List<Session> sessions = new ArrayList<>();
  private final Map<Address, Session> openSessions = new HashMap<>();

  TraceCollector(Workload workload, String bootstrapServers, Set<Address> addresses) {
    samplingPeriod = workload.timelinePeriod();
    network =
        new NettyNetwork(
            "trace", 1, Duration.ZERO, failure -> LOG.error("Tracing failed", failure));
    loop =
        ((NettyLoop) network.getLoops().get(0))
            .withCredentials(Credentials.parse(workload.createClientConfig(bootstrapServers)));
    loop.execute(() -> loop.scheduleRepeating(POLL_INTERVAL_NANOS, () -> pollNodes(addresses)));
  }

  /** Returns the events so far, in the time of a run that started at {@code originNanos}. */
  List<TraceEvent> getEvents(long originNanos) {
    return CompletableFuture.supplyAsync(
            () ->
                sessions.stream()
                    .flatMap(
                        session ->
                            convertTimes(session.events, session.clock.createMapping(originNanos))
                                .stream())
                    .toList(),
            loop)
        .join();
  }

  static List<TraceEvent> convertTimes(List<TraceEvent> events, ClockMapping mapping) {
    return events.stream()
        .map(event -> event.withTime(mapping.toRunNanos(event.timeNanos())))
        .toList();
  }

  @Override
  public void close() {
    loop.execute(() -> openSessions.values().forEach(session -> session.sendRequest(0)));
    network.close();
  }

  private void pollNodes(Set<Address> addresses) {
    for (Address address : addresses) {
      Session session = openSessions.computeIfAbsent(address, Session::new);
      // A burst of requests would lengthen the round trips in one direction.
      loop.schedule(loop.getRandom().nextLong(POLL_INTERVAL_NANOS), session::pollNode);
    }
  }

  /** One connection, and so one process with one clock. */
  private final class Session implements ConnectionHandler {
    final List<TraceEvent> events = new ArrayList<>();
    final ClockSynchronizer clock = new ClockSynchronizer();
    private final Address address;
    private final Connection connection;
    private boolean isPolling;
    private long requestNanos;
    private int responseCount;

    Session(Address address) {
      this.address = address;
      connection = loop.connect(address, FaultMessage.CONTROL_GROUP_ID, this);
    }

    void pollNode() {
      if (!isPolling) {
        sendRequest(samplingPeriod);
      }
    }

    void sendRequest(int period) {
      if (connection.isOpen()) {
        isPolling = true;
        requestNanos = System.nanoTime();
        connection.send(new TraceMessage.TakeTrace(period));
      }
    }

    @Override
    public void onMessage(Connection source, Message message) {
      if (message instanceof TraceMessage.Trace trace && trace.error() == ErrorCode.NONE) {
        clock.addSample(requestNanos, trace.timeNanos(), System.nanoTime());
        events.addAll(trace.events());
        isPolling = false;
        if (++responseCount < INITIAL_POLL_COUNT) {
          pollNode();
        } else if (responseCount == INITIAL_POLL_COUNT) {
          sessions.add(this);
        }
      }
    }

    @Override
    public void onClose(Connection source, CloseReason reason, String detail) {
      openSessions.remove(address);
    }
  }
}
