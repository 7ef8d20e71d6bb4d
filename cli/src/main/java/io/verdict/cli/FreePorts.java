package io.verdict.cli;

import com.google.common.base.Preconditions;
import java.io.IOException;
import java.net.BindException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;

/**
 * Reserves consecutive loopback ports for a temporary cluster. A process owns a block of ports by
 * listening on its first one until it exits, so no other caller gets the port of a stopped node.
 */
final class FreePorts {
  private static final int FIRST_PORT = 20_000;

  /** Outgoing connections use the ports above, and could take that of a restarting node. */
  private static final int FIRST_EPHEMERAL_PORT = 32_768;

  private static final int BLOCK_SIZE = 25;
  private static final int BLOCK_COUNT = (FIRST_EPHEMERAL_PORT - FIRST_PORT) / BLOCK_SIZE;

  /** Keeps the sockets reachable, since garbage collection would close them. */
  private static final List<ServerSocket> RESERVATIONS = new ArrayList<>();

  private FreePorts() {}

  /** Returns the first of at least {@code portCount} free ports. */
  static synchronized int reserveRange(int portCount) throws IOException {
    Preconditions.checkArgument(
        portCount < BLOCK_SIZE, "portCount %s is not below %s", portCount, BLOCK_SIZE);
    int startIndex = ThreadLocalRandom.current().nextInt(BLOCK_COUNT);
    for (int i = 0; i < BLOCK_COUNT; i++) {
      int firstPort = FIRST_PORT + (startIndex + i) % BLOCK_COUNT * BLOCK_SIZE;
      try {
        RESERVATIONS.add(openSocket(firstPort));
      } catch (BindException reserved) {
        continue;
      }
      if (IntStream.range(firstPort + 1, firstPort + BLOCK_SIZE).allMatch(FreePorts::isFree)) {
        return firstPort + 1;
      }
    }
    throw new IOException(
        "Found no %d consecutive free ports from %d to %d"
            .formatted(BLOCK_SIZE, FIRST_PORT, FIRST_EPHEMERAL_PORT - 1));
  }

  private static boolean isFree(int port) {
    try (ServerSocket socket = openSocket(port)) {
      return socket.isBound();
    } catch (IOException inUse) {
      return false;
    }
  }

  private static ServerSocket openSocket(int port) throws IOException {
    return new ServerSocket(port, 1, InetAddress.getLoopbackAddress());
  }
}
