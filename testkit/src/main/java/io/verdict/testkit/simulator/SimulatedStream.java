package io.verdict.testkit.simulator;

import java.util.ArrayDeque;
import java.util.Deque;

/** One direction of a connection: packets arrive in order, and wait while the link is blocked. */
final class SimulatedStream {
  private static final long MIN_RETRANSMIT_NANOS = 20_000_000;
  private static final long MAX_RETRANSMIT_NANOS = 200_000_000;

  private static final int MAX_PACKET_BYTES = 60_000;

  /** While this many writes wait at the receiver's interface, later ones share a packet. */
  private static final int CONGESTION_WINDOW = 10;

  private record Packet(long arrivalNanos, Runnable onArrival) {}

  final String sourceHost;
  final String targetHost;

  private final Simulator simulator;
  private final Deque<Packet> packets = new ArrayDeque<>();
  private final Deque<Long> interfaceTimesNanos = new ArrayDeque<>(0);
  private boolean deliveryScheduled;

  SimulatedStream(Simulator simulator, String sourceHost, String targetHost) {
    this.simulator = simulator;
    this.sourceHost = sourceHost;
    this.targetHost = targetHost;
  }

  long drawDelayNanos() {
    return simulator.getNetwork().drawDelayNanos(sourceHost, targetHost);
  }

  /** Charges both ends for one socket write, and returns its delay at the receiver's interface. */
  long chargeWrite(SimulatedProcess sender, SimulatedProcess receiver, long byteCount) {
    simulator.chargeThread(0, Costs.SOCKET_WRITE_NANOS);
    ProcessResources source = sender.getResources();
    ProcessResources target = receiver.getResources();
    long nowNanos = simulator.getNowNanos();
    while (!interfaceTimesNanos.isEmpty() && interfaceTimesNanos.element() <= nowNanos) {
      interfaceTimesNanos.remove();
    }
    long packetCount =
        byteCount / MAX_PACKET_BYTES + (interfaceTimesNanos.size() < CONGESTION_WINDOW ? 1 : 0);
    boolean isLoopback = source != null && target != null && source.machine == target.machine;
    if (source != null && !isLoopback) {
      source.chargePackets(packetCount);
    }
    if (target != null) {
      target.receivedPacketCount += packetCount;
      if (!isLoopback && packetCount > 0) {
        target.chargePackets(packetCount);
        interfaceTimesNanos.add(target.machine.receivePackets(packetCount));
      }
    }
    return interfaceTimesNanos.isEmpty() ? 0 : interfaceTimesNanos.getLast() - nowNanos;
  }

  void sendPacket(Runnable onArrival) {
    sendPacket(drawDelayNanos(), onArrival);
  }

  void sendPacket(long delayNanos, Runnable onArrival) {
    packets.add(new Packet(simulator.getNowNanos() + delayNanos, onArrival));
    if (!deliveryScheduled) {
      deliveryScheduled = true;
      simulator.schedule(delayNanos, this::deliverPackets);
    }
  }

  void dropRandomSuffix() {
    int retainedCount = simulator.getRandom().nextInt(packets.size() + 1);
    while (packets.size() > retainedCount) {
      packets.removeLast();
    }
  }

  private void deliverPackets() {
    while (!packets.isEmpty()) {
      long remainingNanos = packets.element().arrivalNanos - simulator.getNowNanos();
      if (remainingNanos <= 0 && simulator.getNetwork().isBlocked(sourceHost, targetHost)) {
        remainingNanos = simulator.drawNanos(MIN_RETRANSMIT_NANOS, MAX_RETRANSMIT_NANOS);
      }
      if (remainingNanos > 0) {
        simulator.schedule(remainingNanos, this::deliverPackets);
        return;
      }
      packets.remove().onArrival.run();
    }
    deliveryScheduled = false;
  }
}
