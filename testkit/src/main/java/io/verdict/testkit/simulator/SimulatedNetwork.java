package io.verdict.testkit.simulator;

import io.verdict.protocol.message.Message;
import io.verdict.protocol.message.MessageBatch;
import io.verdict.protocol.net.Address;
import io.verdict.protocol.net.ConnectionHandler;
import java.io.Closeable;
import java.net.BindException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The links between hosts, and their faults. As with TCP, a blocked link closes nothing: it holds
 * the messages back, and delivers them in order once it is unblocked.
 */
public final class SimulatedNetwork {
  /** Sees each message when it is sent, and in place of a {@link MessageBatch} its parts. */
  @FunctionalInterface
  public interface Interceptor {
    /** Discards the message; only for one that its sender itself may drop. */
    long DROP = -1;

    /** Returns extra nanoseconds of delay, which also hold back the connection's later messages. */
    long interceptMessage(String sourceHost, String targetHost, Message message);
  }

  record Listener(SimulatedProcess process, IntFunction<ConnectionHandler> handlerForLoop) {}

  record InterceptedMessage(Message message, long delayNanos) {}

  private record Link(String sourceHost, String targetHost) {}

  private record DelayRange(long minimumNanos, long maximumNanos) {}

  final Set<SimulatedSocket> sockets = new LinkedHashSet<>();
  final Map<Address, SimulatedSocket.Acceptor> socketAcceptors = new HashMap<>();
  private final Simulator simulator;
  private final Map<Address, Listener> listeners = new HashMap<>();
  private final Map<Address, String> hostsByAddress = new HashMap<>();
  private final Map<Link, DelayRange> linkDelays = new HashMap<>();
  private final Map<String, Long> sendDelayNanosByHost = new HashMap<>();
  private final Map<String, SimulatedUplink> uplinksByHost = new HashMap<>();
  private final Set<Link> blockedLinks = new HashSet<>();
  private final Set<String> isolatedHosts = new HashSet<>();
  private final Set<String> unpoweredHosts = new HashSet<>();
  private final Set<SimulatedConnection> connections = new LinkedHashSet<>();
  private DelayRange defaultDelay = new DelayRange(50_000, 500_000);
  private Predicate<Message> isSplit = message -> false;
  private Interceptor interceptor = (sourceHost, targetHost, message) -> 0;
  private int createdConnectionCount;

  SimulatedNetwork(Simulator simulator) {
    this.simulator = simulator;
  }

  /** Sets the one-way delay of every link that has none of its own. */
  public void setDelay(Duration minimum, Duration maximum) {
    defaultDelay = new DelayRange(minimum.toNanos(), maximum.toNanos());
  }

  public void setLinkDelay(
      String sourceHost, String targetHost, Duration minimum, Duration maximum) {
    linkDelays.put(
        new Link(sourceHost, targetHost), new DelayRange(minimum.toNanos(), maximum.toNanos()));
  }

  /** Adds {@code delay} to every packet that {@code host} sends. */
  public void setSendDelay(String host, Duration delay) {
    sendDelayNanosByHost.put(host, delay.toNanos());
  }

  /** Makes the large messages of all connections of {@code host} share a slow link. */
  public void setUplinkRate(String host, long bytesPerSecond) {
    uplinksByHost.put(host, new SimulatedUplink(simulator, bytesPerSecond));
  }

  /** Sends the matching batches as their parts, so that each part has the cost of a message. */
  public void splitBatches(Predicate<Message> isSplit) {
    this.isSplit = isSplit;
  }

  public void setInterceptor(Interceptor interceptor) {
    this.interceptor = interceptor;
  }

  /** Makes the process that listens at {@code address} accept a {@link SimulatedSocket} too. */
  public void setSocketAcceptor(Address address, SimulatedSocket.Acceptor acceptor) {
    socketAcceptors.put(address, acceptor);
  }

  /** Blocks one direction. */
  public void blockLink(String sourceHost, String targetHost) {
    blockedLinks.add(new Link(sourceHost, targetHost));
  }

  /** Blocks both directions between the two groups. Other hosts still reach both. */
  public void partitionHosts(Collection<String> firstHosts, Collection<String> secondHosts) {
    for (String firstHost : firstHosts) {
      for (String secondHost : secondHosts) {
        blockLink(firstHost, secondHost);
        blockLink(secondHost, firstHost);
      }
    }
  }

  /** Blocks all links between {@code host} and other hosts. */
  public void isolateHost(String host) {
    isolatedHosts.add(host);
  }

  /** Ends every block, partition and isolation, and removes the link and send delays. */
  public void healLinks() {
    blockedLinks.clear();
    isolatedHosts.clear();
    linkDelays.clear();
    sendDelayNanosByHost.clear();
  }

  /** Resets the connections of {@code host}; a suffix of the messages in flight is lost. */
  public void resetConnections(String host) {
    resetSockets(process -> process.getHost().equals(host));
    resetMatchingConnections(connection -> connection.getLocalHost().equals(host));
  }

  /** Resets the ends that {@code host} has of its connections with {@code remoteHost}. */
  public void resetConnections(String host, String remoteHost) {
    resetMatchingConnections(
        connection ->
            connection.getLocalHost().equals(host)
                && connection.getRemoteHost().equals(remoteHost));
  }

  Closeable addListener(
      Address address, SimulatedProcess process, IntFunction<ConnectionHandler> handlerForLoop)
      throws BindException {
    Listener listener = new Listener(process, handlerForLoop);
    if (listeners.putIfAbsent(address, listener) != null) {
      throw new BindException("Address " + address + " is already in use");
    }
    hostsByAddress.put(address, process.getHost());
    return () -> listeners.remove(address, listener);
  }

  @Nullable Listener findListener(Address address) {
    return listeners.get(address);
  }

  @Nullable SimulatedUplink findUplink(String host) {
    return uplinksByHost.get(host);
  }

  String getHost(Address address) {
    return hostsByAddress.getOrDefault(address, address.host());
  }

  void disconnectProcess(SimulatedProcess process) {
    listeners.values().removeIf(listener -> listener.process == process);
    resetSockets(process::equals);
    resetMatchingConnections(connection -> connection.getProcess() == process);
  }

  void setPowered(String host, boolean powered) {
    if (powered) {
      unpoweredHosts.remove(host);
    } else {
      unpoweredHosts.add(host);
    }
  }

  boolean isBlocked(String sourceHost, String targetHost) {
    if (unpoweredHosts.contains(sourceHost) || unpoweredHosts.contains(targetHost)) {
      return true;
    }
    return !sourceHost.equals(targetHost)
        && (isolatedHosts.contains(sourceHost)
            || isolatedHosts.contains(targetHost)
            || blockedLinks.contains(new Link(sourceHost, targetHost)));
  }

  long drawDelayNanos(String sourceHost, String targetHost) {
    DelayRange range = linkDelays.getOrDefault(new Link(sourceHost, targetHost), defaultDelay);
    return simulator.drawNanos(range.minimumNanos, range.maximumNanos)
        + sendDelayNanosByHost.getOrDefault(sourceHost, 0L);
  }

  /**
   * Calls the interceptor, whose instructions are not the sender's. A batch stays whole unless one
   * of its parts is dropped.
   */
  List<InterceptedMessage> interceptMessage(String sourceHost, String targetHost, Message message) {
    long startCount = InstructionCounter.count;
    List<InterceptedMessage> parts = new ArrayList<>();
    long maxDelayNanos = 0;
    boolean dropsPart = false;
    for (Message part :
        message instanceof MessageBatch batch ? batch.listMessages() : List.of(message)) {
      long delayNanos = interceptor.interceptMessage(sourceHost, targetHost, part);
      parts.add(new InterceptedMessage(part, delayNanos));
      maxDelayNanos = Math.max(maxDelayNanos, delayNanos);
      dropsPart |= delayNanos == Interceptor.DROP;
    }
    if (simulator.currentThread != null) {
      simulator.currentThread.exemptInstructions(InstructionCounter.count - startCount);
    }
    return dropsPart || isSplit.test(message)
        ? parts
        : List.of(new InterceptedMessage(message, maxDelayNanos));
  }

  void collectHandlers(SimulatedProcess process, List<Object> handlers) {
    for (SimulatedConnection connection : connections) {
      if (connection.getProcess() == process && connection.handler != null) {
        handlers.add(connection.handler);
      }
    }
    for (SimulatedSocket socket : sockets) {
      if (socket.loop.process == process && socket.handler != null) {
        handlers.add(socket.handler);
      }
    }
  }

  int allocateConnectionId() {
    return createdConnectionCount++;
  }

  void addConnection(SimulatedConnection connection) {
    connections.add(connection);
  }

  void removeConnection(SimulatedConnection connection) {
    connections.remove(connection);
  }

  private void resetSockets(Predicate<SimulatedProcess> filter) {
    sockets.stream()
        .filter(socket -> filter.test(socket.loop.process))
        .toList()
        .forEach(SimulatedSocket::reset);
  }

  private void resetMatchingConnections(Predicate<SimulatedConnection> filter) {
    connections.stream().filter(filter).toList().forEach(SimulatedConnection::reset);
  }
}
